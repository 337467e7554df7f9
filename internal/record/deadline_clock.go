package record

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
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
	// IndexedOffset is at most the ClockOffset of every record that has an index entry for a time on this clock.
	IndexedOffset time.Duration
	// ContinuousAfter is the last record id from before the clock was last set from a wall clock.
	ContinuousAfter base.RecordID
	// ReachedTime is a recent time of this clock, before which no process continues it. It needs Format9.
	ReachedTime base.WallTime
	// UpgradeOffset is the last Offset that was stored before Format9. The event clock, which orders the cases of a Select, is this
	// clock minus UpgradeOffset, so it continues the wall times that earlier formats have stored. It needs Format9.
	UpgradeOffset time.Duration
}

// ClockOffset is the offset that the DeadlineClock had when a wall time was stored. Without IsSet, that time follows the wall clock.
// It needs Format9.
type ClockOffset struct {
	Value time.Duration
	IsSet bool
}

// Convert returns the wall time that corresponds to wall under currentOffset. It keeps 0 and Never.
func (o ClockOffset) Convert(wall base.WallTime, currentOffset time.Duration) base.WallTime {
	if !o.IsSet || wall == 0 || wall == Never {
		return wall
	}
	return max(wall.Add(o.Value-currentOffset), 1)
}

// IsStale reports whether the wall clock has stepped since o was stored.
func (o ClockOffset) IsStale(currentOffset time.Duration) bool {
	return o.IsSet && o.Value != currentOffset
}

// Update converts wall, and o with it, to currentOffset.
func (o *ClockOffset) Update(wall *base.WallTime, currentOffset time.Duration) {
	if o.IsSet {
		*wall, o.Value = o.Convert(*wall, currentOffset), currentOffset
	}
}

// CodeTrailingField codes o as the last field of a value, which is omitted without IsSet.
func (o *ClockOffset) CodeTrailingField(c *binenc.Coder) {
	if c.IsDecoding() {
		o.IsSet = len(c.Buffer()) > 0
	}
	if o.IsSet {
		binenc.Int(c, &o.Value)
	}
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
