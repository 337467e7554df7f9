package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// maxClockOffsetChange is the change of replication.GetClockOffset above which the wall clock counts as stepped.
const maxClockOffsetChange = time.Second

// discontinuity says that the times of a history jump from before to after, between the commit that ends at index and the next one. The
// cause is a step of a clock, a leader whose clock is behind its predecessor's, or commits without a time.
type discontinuity struct {
	index         uint64
	before, after base.WallTime
}

func (d discontinuity) getAdvance() time.Duration { return time.Duration(d.after - d.before) }

// splitByStep divides the pause of a takeover whose leader's clock has since gone back by step. That clock can have skipped only the last
// part. A further step can show that it has skipped some of the remainder too.
func (d discontinuity) splitByStep(step time.Duration) (remainder, skipped discontinuity) {
	remainder, skipped = d, d
	remainder.after = max(d.before, d.after.Add(-step))
	skipped.before = max(d.before, remainder.after.Add(-maxClockOffsetChange))
	return remainder, skipped
}

// chainClock is what a Shipper knows of the clock that has timed the latest commit of its chain.
type chainClock struct {
	// offset is valid only if isLocal.
	isLocal bool
	offset  time.Duration
	// idleUntil is the time of the latest confirmed mark after that commit, or 0.
	idleUntil base.WallTime
}

// isContinuedBy reports whether this process has timed the commit, and has had no step until its clock had offset.
func (c chainClock) isContinuedBy(offset time.Duration) bool {
	return c.isLocal && (offset-c.offset).Abs() <= maxClockOffsetChange
}

// discontinuityDetector finds the discontinuities of one segment.
type discontinuityDetector struct {
	// state precedes the commit that is being added.
	state    *chainState
	clock    chainClock
	detected []discontinuity
	// followsUpperBound says that the latest commit of the segment has no exact time.
	followsUpperBound bool
}

// addCommit takes the first slice of a commit, and the time of the commit before it.
func (d *discontinuityDetector) addCommit(commit replication.TimedChange, previousTime base.WallTime) {
	next := discontinuity{index: d.state.completeIndex, before: max(previousTime, d.clock.idleUntil), after: commit.Time.Wall}
	isStep := commit.IsLocal && d.clock.isLocal && !d.clock.isContinuedBy(commit.ClockOffset)
	switch takeover := d.state.takeover; {
	case commit.IsUpperBound && d.followsUpperBound:
		latest := &d.detected[len(d.detected)-1]
		latest.after = max(latest.after, next.after)
	case commit.IsUpperBound || isStep || next.after < previousTime:
		d.state.takeover = discontinuity{}
		// If the time has advanced as far at the latest takeover as it now goes back, that leader's clock can have been ahead from the start.
		if regression := -next.getAdvance() - maxClockOffsetChange; regression > 0 && takeover.getAdvance() >= regression {
			if step := d.clock.offset - commit.ClockOffset; isStep && step > 0 {
				d.state.takeover, takeover = takeover.splitByStep(step)
			}
			d.detected = append(d.detected, takeover)
		}
		d.detected = append(d.detected, next)
	case commit.Term != d.state.term, !d.clock.isLocal && next.getAdvance() > takeover.getAdvance(): // No step of another process is known.
		d.state.takeover = next
	}
	d.state.term, d.clock, d.followsUpperBound = commit.Term, chainClock{isLocal: commit.IsLocal, offset: commit.ClockOffset}, commit.IsUpperBound
}

func (c instanceClient) formatDiscontinuityName(h history, d discontinuity) string {
	return fmt.Sprintf("%s%s%v-%016x-%016x-%016x", c.prefix, timesDirectory, h, d.index, uint64(d.before), uint64(d.after))
}

// putDiscontinuities must precede the segment with the commits that follow them.
func (c instanceClient) putDiscontinuities(ctx context.Context, h history, discontinuities []discontinuity) error {
	for _, d := range discontinuities {
		if _, err := c.putObject(ctx, c.formatDiscontinuityName(h, d), nil); err != nil {
			return err
		}
	}
	return nil
}

// listDiscontinuities returns those of each history in order of their indexes. Two leaders can have stored one for the same index.
func (c instanceClient) listDiscontinuities(ctx context.Context) (map[history][]discontinuity, error) {
	listed := map[history][]discontinuity{}
	for object, err := range c.listObjects(ctx, c.prefix+timesDirectory, "") {
		if err != nil {
			return nil, err
		}
		var h history
		var index, before, after uint64
		isValid := parseNumbers(strings.TrimPrefix(object.Name, c.prefix+timesDirectory), &h.ordinal, &h.lineage, &index, &before, &after)
		if d := (discontinuity{index, base.WallTime(before), base.WallTime(after)}); isValid && c.formatDiscontinuityName(h, d) == object.Name {
			listed[h] = append(listed[h], d)
		}
	}
	return listed, nil
}

// deleteDiscontinuitiesBefore deletes those that precede the start of first.
func (c instanceClient) deleteDiscontinuitiesBefore(ctx context.Context, first baseName) error {
	listed, err := c.listDiscontinuities(ctx)
	if err != nil {
		return err
	}
	for _, h := range slices.SortedFunc(maps.Keys(listed), history.compare) {
		for _, d := range listed[h] {
			if order := h.compare(first.history); order > 0 || order == 0 && d.index >= first.start {
				return nil
			}
			if err := c.deleteObject(ctx, c.formatDiscontinuityName(h, d)); err != nil {
				return err
			}
		}
	}
	return nil
}
