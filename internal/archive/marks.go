package archive

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// Only a mark shows that an instance was idle between the last commit of a chain and its end. So a node keeps the last mark of each chain for
// Limits.Retention, across its restarts too.

// superviseMark follows a pass that has archived the commits which this node knew at now. The mark gets that time only if a majority
// confirms afterwards that no successor has committed, and only from the clock that has timed the latest commit.
func (s *Shipper) superviseMark(now base.Instant, isLeader bool) {
	c := s.chain
	if c.base == nil {
		return
	}
	ctx, cancel := base.WithTimeout(s.running, s.archiver.options.Scheduler, confirmationTimeout)
	defer cancel()
	isProven := isLeader && s.source.Cursor.Confirm(ctx) == nil
	hasSameClock := c.clock.isContinuedBy(replication.GetClockOffset(now))
	if isProven && (!hasSameClock || c.keyID != s.client.getEncryptionKeyID()) {
		_ = s.source.CommitMarker(s.running) // Its segment records the change. The next pass repeats it after an error.
	}
	if isProven = isProven && hasSameClock; isProven {
		c.clock.idleUntil = now.Wall
	}
	s.updateMark(now.Wall, isProven)
}

// updateMark uses the time of the latest commit instead of now, unless isProven.
func (s *Shipper) updateMark(now base.WallTime, isProven bool) {
	a, c, state := s.archiver, s.chain, s.state
	if !isProven {
		now = c.time
	}
	a.update(func() {
		previous := state.mark
		if !isProven && previous.history == c.history && previous.index >= c.last {
			return
		}
		state.mark, state.origin, a.hasNewMarks = mark{instance: s.source.Instance, history: c.history, index: c.last, time: now}, c.origin, true
		if previous.time != 0 && state.followsMark(previous) {
			a.earlierMarks = append(a.earlierMarks, previous)
		}
	})
}

// followsMark reports whether m belongs to a chain that precedes the one of s.mark.
func (s *instanceState) followsMark(m mark) bool {
	order := m.history.compare(s.mark.history)
	return order < 0 || order == 0 && m.index < s.origin
}

func (a *Archiver) runMarkWriter() {
	defer a.ended.Notify()
	ticks := a.newTicks(markIntervalCount * a.options.Limits.Interval)
	for isLast := false; !isLast && a.lifetime.Err() == nil; {
		now := a.getTime()
		_ = base.WaitWithTimeout(a.lifetime, a.options.Scheduler, a.signal, ticks.getNext(now)-now) // The loop checks the context.
		var isDue bool
		var prefix string
		a.update(func() {
			isLast, prefix = a.isClosing && a.shipperCount == 0, a.servicePrefix
			isDue, a.hasNewMarks = a.hasNewMarks, false
		})
		if isDue {
			err := a.writeMarks(prefix)
			a.reportResult(writingMarks, err)
			a.update(func() { a.hasNewMarks = a.hasNewMarks || err != nil })
		}
	}
}

func (a *Archiver) writeMarks(servicePrefix string) error {
	name := servicePrefix + marksDirectory + a.options.Node
	if a.loadedPrefix != servicePrefix {
		var stored nodeMarks
		if err := a.client.getContent(a.lifetime, name, &stored); IsUnreadable(err) {
			stored = nodeMarks{}
		} else if err != nil {
			return err
		}
		a.update(func() { a.earlierMarks, a.loadedPrefix = append(stored.marks, a.earlierMarks...), servicePrefix })
	}
	content := nodeMarks{writtenAt: a.options.Scheduler.Now().Wall, instances: a.options.ListInstances()}
	a.update(func() {
		a.earlierMarks = slices.DeleteFunc(a.earlierMarks, func(m mark) bool {
			state := a.instances[m.instance]
			return m.time < content.writtenAt.Add(-a.options.Limits.Retention) || state != nil && state.mark.time != 0 && !state.followsMark(m)
		})
		content.marks = slices.Clone(a.earlierMarks)
		for _, instance := range slices.Sorted(maps.Keys(a.instances)) {
			if latest := a.instances[instance].mark; latest.time != 0 {
				content.marks = append(content.marks, latest)
			}
		}
	})
	_, err := a.client.putContent(a.lifetime, name, &content)
	return err
}
