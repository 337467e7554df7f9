// Package deadlineclock is the clock on which an instance measures deadlines (journal/deadline-clock.md). It has no I/O.
//
// The clock is an origin plus the monotonic time of the process that runs the instance. The next leader continues it from its own
// reading of that monotonic clock, so downtime counts, and no step or difference of wall clocks does. Only a process without such
// a reading sets it from its wall clock, and never to before a stored time.
//
// Records keep wall times, each with the offset that this clock had then. Convert gives the wall time that corresponds to one now.
package deadlineclock

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const (
	// SettleTime is how long a step of the wall clock must last before GetSettledTime follows it.
	SettleTime = 10 * time.Minute
	// StepTolerance is the largest change of the offset that does not count as a step.
	StepTolerance = time.Second
	// offsetResolution keeps the offset constant although the two clocks are not read at the same moment.
	offsetResolution = time.Millisecond
	// maxOriginCount covers leaders that stop before another node has read their clocks.
	maxOriginCount = 4
)

// ReadFunc returns the monotonic time of a process of the service, even if that has ended.
type ReadFunc func(processID uint64) (monotonic time.Duration, isKnown bool)

// Clock is the clock in one process. Its state is to be stored with each commit.
type Clock struct{ record.DeadlineClock }

// Continue returns the successor of stored in the process processID. lastID is the last record id of the instance, and read may be nil.
func Continue(stored record.DeadlineClock, processID uint64, read ReadFunc, now base.Instant, lastID base.RecordID) Clock {
	c, current := Clock{stored}, estimateTime(&stored, now.Wall)
	isContinued := read != nil && slices.ContainsFunc(stored.Origins, func(origin record.ClockOrigin) bool {
		monotonic, isKnown := read(origin.ProcessID)
		if isKnown {
			current = origin.Time.Add(monotonic)
		}
		return isKnown
	})
	c.Origins = []record.ClockOrigin{{ProcessID: processID, Time: current.Add(-now.Monotonic)}}
	if !isContinued {
		c.ContinuousAfter = lastID
	}
	for _, origin := range stored.Origins {
		if isContinued && origin.ProcessID != processID && len(c.Origins) < maxOriginCount {
			c.Origins = append(c.Origins, origin)
		}
	}
	return c
}

// estimateTime returns the time of the clock for a process that has only its wall clock. If that is behind a time that the clock has
// reached, it has stepped back. The step may have corrected an earlier one, so an earlier offset applies if it is the closer fit.
func estimateTime(stored *record.DeadlineClock, wall base.WallTime) base.WallTime {
	estimate, reached := wall.Add(stored.Offset), max(stored.ReachedTime, stored.SteppedAt)
	if estimate >= reached {
		return estimate
	}
	for _, offset := range []time.Duration{stored.SettledOffset, 0} {
		if corrected := wall.Add(offset); corrected >= reached && corrected-reached < reached-estimate {
			return corrected
		}
	}
	return reached
}

// Reset sets the clock to the wall clock, with which b445def9 compares the stored times.
func (c *Clock) Reset(now base.Instant, lastID base.RecordID) {
	c.Origins[0].Time = now.Wall.Add(-now.Monotonic)
	c.DeadlineClock = record.DeadlineClock{Origins: c.Origins[:1], ContinuousAfter: lastID}
}

// Advance measures the offset at now.
func (c *Clock) Advance(now base.Instant) {
	current := c.Origins[0].Time.Add(now.Monotonic)
	if change := time.Duration(current-now.Wall) - c.Offset; change.Abs() >= offsetResolution {
		if c.Offset += change.Round(offsetResolution); change.Abs() > StepTolerance {
			c.SteppedAt = current
		}
		c.IndexedOffset = min(c.IndexedOffset, c.Offset)
	}
	if (c.Offset-c.SettledOffset).Abs() <= StepTolerance || current >= c.SteppedAt.Add(SettleTime) {
		c.SettledOffset, c.SteppedAt = c.Offset, 0
	}
}

// Convert returns the wall time that now corresponds to wall, which was stored with offset. It keeps 0 and record.Never.
func (c *Clock) Convert(wall base.WallTime, offset time.Duration) base.WallTime {
	return record.ClockOffset{Value: offset, IsSet: true}.Convert(wall, c.Offset)
}

// GetSettledTime returns the current time wall without a forward step that has lasted for less than SettleTime.
func (c *Clock) GetSettledTime(wall base.WallTime) base.WallTime {
	return wall.Add(min(c.Offset-c.SettledOffset, 0))
}

// IsSavedIn reports whether stored has the state of the clock.
func (c *Clock) IsSavedIn(stored *record.DeadlineClock) bool {
	return slices.Equal(c.Origins, stored.Origins) && c.Offset == stored.Offset && c.SettledOffset == stored.SettledOffset &&
		c.SteppedAt == stored.SteppedAt && c.IndexedOffset == stored.IndexedOffset && c.ContinuousAfter == stored.ContinuousAfter
}
