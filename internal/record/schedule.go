package record

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// ScheduleState is what an instance knows of the schedules of its service; see package schedule.
type ScheduleState struct {
	// Records is sorted by name. A change replaces the slice.
	Records []ScheduleRecord
	// LostThrough is the time up to which ticks may have fired in commits that were lost.
	LostThrough base.WallTime
}

// ScheduleRecord is the state of one schedule.
type ScheduleRecord struct {
	wire.ScheduleCursor
	// LastTickAt and LastCall describe the latest tick that this instance has fired.
	LastTickAt base.WallTime
	LastCall   base.CallID
	Gaps       ScheduleGaps
}

// ScheduleGaps holds the latest periods before the cursor in which no tick has fired. It is sorted by Before, so zero elements are first.
type ScheduleGaps [4]ScheduleGap

// ScheduleGap is the period between After and Before, both excluded.
type ScheduleGap struct {
	After, Before base.WallTime
	// IsResumed says that the clock has returned into the gap, so that After is a cursor.
	IsResumed bool
}
