package supervisor

import (
	"context"
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

// waitForDrain prints the progress until the run is over.
func (s *supervisor) waitForDrain(ctx context.Context) error {
	loadEnd := s.StartAt.Add(s.Plan.Duration)
	lastBusy, lastAdvance, previous := loadEnd, loadEnd, s.getStatus()
	for {
		interval := progressInterval
		if len(s.Hosts) > 1 && time.Until(loadEnd) > multiHostProgressInterval && s.Plan.Duration > time.Minute {
			interval = multiHostProgressInterval
		}
		offset := max(time.Since(s.StartAt), 0).Truncate(progressInterval) + interval
		now := s.StartAt.Add(offset)
		if err := errors.Join(process.SleepUntil(ctx, now), s.saveLedger()); err != nil {
			return err
		}
		current := s.getStatus()
		finishedCount := current.counters[instance.CounterFinished] - previous.counters[instance.CounterFinished]
		s.printProgress(offset, current, finishedCount/int64(interval/time.Second))
		s.recordStatus(offset, current)
		s.scanDisks()
		previous = current
		if current.inDoubtCalls > 0 && current.haveFaultsEnded {
			if err := s.writeResolutions(ctx); err != nil {
				// The history is read while it is written, so the next round can succeed.
				s.printLine("resolve the calls in doubt: %v", err)
			}
		}
		if now.After(loadEnd) && !current.isIdle {
			lastBusy = now
		}
		if now.After(loadEnd) && finishedCount > 0 && len(s.Hosts) == 0 {
			lastAdvance = now
		}
		isDrained := len(s.Hosts) == 0 && now.Sub(lastBusy) >= idleConfirmation
		if isDrained || now.Sub(lastAdvance) >= s.Plan.DrainTimeout || s.SkipsDrain && !now.Before(loadEnd) {
			return nil
		}
	}
}

func (s *supervisor) recordStatus(offset time.Duration, current status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ledger.MissingCopies = current.missingCopies
	if offset <= s.Plan.Duration {
		s.ledger.Connections = ConnectionCount{current.connectionCount, current.servingCount}
	}
	if len(s.Hosts) > 1 || !current.isRebuilding {
		return
	}
	if last := len(s.ledger.Rebuilds) - 1; last >= 0 && s.ledger.Rebuilds[last].End == offset-progressInterval {
		s.ledger.Rebuilds[last].End = offset
	} else {
		s.ledger.Rebuilds = append(s.ledger.Rebuilds, Rebuild{offset - progressInterval, offset})
	}
}

// countMissingCopies sets the fields of total that describe replicas. It leaves out a service that has lost too many
// nodes for good.
func (s *supervisor) countMissingCopies(total *status) {
	nodeCounts := make(map[string]int)
	for _, node := range s.Plan.Nodes {
		nodeCounts[node.Service]++
	}
	for _, event := range s.Plan.Events {
		if offset := s.getOffset(); event.IsPermanent() && offset >= event.Start || event.Kind.DelaysStart() && offset < event.End {
			for _, name := range event.Nodes {
				node, _ := s.Plan.GetNode(name)
				nodeCounts[node.Service]--
			}
		}
	}
	areAllUp := true
	for _, member := range s.members {
		areAllUp = areAllUp && (member.process != nil || member.isAbsent)
		if nodeCounts[member.service.Name] >= member.service.GetReplicaCount() {
			total.missingCopies += member.sample.MissingCopies
		}
	}
	total.isRebuilding, total.isIdle = areAllUp && total.missingCopies > 0, total.isIdle && total.missingCopies == 0
}

// status sums the latest samples.
type status struct {
	// startingCount includes the movable instances that no node runs.
	servingCount, startingCount           int
	killCount, missingCopies              int
	connectionCount                       int
	openCalls, inDoubtCalls               int64
	counters                              instance.Counters
	haveFaultsEnded, isIdle, isRebuilding bool
}

func (s *supervisor) getStatus() status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total := status{counters: s.ledger.SumCounters(), killCount: s.ledger.Kills, haveFaultsEnded: true, isIdle: true}
	isRunning := make(map[string]bool)
	for _, member := range s.members {
		sample := member.sample
		for _, name := range sample.Instances {
			isRunning[name] = true
		}
		switch {
		case sample.StartedAfter > 0:
			total.servingCount++
			total.connectionCount += sample.Connections
			total.inDoubtCalls += sample.InDoubtCalls
			total.openCalls += sample.OpenCalls
		case !member.isAbsent:
			total.startingCount++
		}
		isIdle := member.isAbsent || sample.HasLoadEnded && sample.OpenCalls+sample.OtherWork == 0
		total.haveFaultsEnded = total.haveFaultsEnded && member.hasTimelineEnded
		total.isIdle = total.isIdle && isIdle && member.hasTimelineEnded && member.haveSideFaultsEnded
	}
	for _, planned := range s.Plan.Instances {
		if !isRunning[planned.Name] && s.Plan.GetService(planned.Service).HasMovableInstances() {
			total.startingCount, total.isIdle = total.startingCount+1, false
		}
	}
	s.countMissingCopies(&total)
	return total
}

func (s *supervisor) printProgress(offset time.Duration, current status, callRate int64) {
	phase := "load"
	if offset > s.Plan.Duration {
		phase = "drain"
	}
	s.printLine("%4.0fs %-5s  up %d/%d  %6d calls/s  finished %d  open %d  cancels %d  kills %d  dropped %d  missing copies %d",
		offset.Seconds(), phase, current.servingCount, len(s.members), callRate, current.counters[instance.CounterFinished],
		current.openCalls, current.counters[instance.CounterCancels], current.killCount, current.counters[instance.CounterDropped], current.missingCopies)
}
