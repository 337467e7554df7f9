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
}
