package record

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// DeadlineClock is the stored state of the clock on which an instance measures deadlines; see package deadlineclock. An offset is
// the time of that clock minus the wall time. It needs Format8.
type DeadlineClock struct {
	// Origins defines the clock by the latest processes that have run the instance, newest first. It is empty before Format8.
	Origins []ClockOrigin
	// Offset is the current one.
	Offset time.Duration
	// SettledOffset is the latest offset that has lasted. SteppedAt is when, on this clock, Offset took its different value, or 0.
	SettledOffset time.Duration
	SteppedAt     base.WallTime
	// IndexedOffset is at most the ClockOffset of every record that has an index entry for its deadline.
	IndexedOffset time.Duration
	// ContinuousAfter is the last record id from before the clock was last set from a wall clock.
	ContinuousAfter base.RecordID
}

// ClockOrigin says that the deadline clock showed Time when the monotonic clock of a process showed 0.
type ClockOrigin struct {
	ProcessID uint64
	Time      base.WallTime
}

// HasDeadline reports whether the call has a deadline, or gets one when its timeout starts.
func (o CallOptions) HasDeadline() bool { return o.Deadline != 0 || o.Timeout != 0 }

// GetTimeout returns the time that the call was given, or 0 without a deadline.
func (c *CallRecord) GetTimeout() time.Duration {
	options := c.GetOptions()
	if options.Timeout != 0 || options.Deadline == 0 {
		return options.Timeout
	}
	return max(time.Duration(options.Deadline-c.CreatedAt), time.Nanosecond)
}
