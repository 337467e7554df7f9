package schedule

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A clock that was ahead leaves the cursor in the future. The instance therefore remembers the latest periods that its cursor
// has jumped over, and fires their ticks if the clock returns into one. No instance has fired those: each owner starts from the
// highest cursor, and gaps are never passed on.

// FindCursor returns the cursor of current from which ticks continue at now: Through, or that of a gap.
func FindCursor(current *record.ScheduleRecord, now base.WallTime) *base.WallTime {
	for index := range current.Gaps {
		switch gap := &current.Gaps[index]; {
		case gap.Before <= now:
		case gap.IsResumed:
			return &gap.After
		default: // The ticks before now are not owed.
			gap.After, gap.IsResumed = max(gap.After, now), true
			return &gap.After
		}
	}
	return &current.Through
}

// IsAheadOfClock reports whether ticks were handled at a time that is well after now.
func IsAheadOfClock(current *record.ScheduleRecord, now base.WallTime) bool {
	return current.Through > now.Add(MaxLateness)
}

// SkipTo moves cursor, which belongs to current, to end, and remembers that no tick before end has fired.
func SkipTo(current *record.ScheduleRecord, cursor *base.WallTime, end base.WallTime) {
	added := record.ScheduleGap{After: *cursor, Before: end}
	if *cursor = max(*cursor, end); added.After >= end {
		return
	}
	gaps := slices.Concat(current.Gaps[:], []record.ScheduleGap{added})
	slices.SortFunc(gaps, func(a, b record.ScheduleGap) int { return cmp.Compare(a.Before, b.Before) })
	// The earliest unused or short gap makes room, and otherwise the earliest one.
	index := max(slices.IndexFunc(gaps, func(gap record.ScheduleGap) bool { return gap.Before <= gap.After.Add(MaxLateness) }), 0)
	copy(current.Gaps[:], slices.Delete(gaps, index, index+1))
}

// GetNextTick returns the first tick that has not been handled and will be if the clock continues from now, or 0.
func (d *Definition) GetNextTick(current record.ScheduleRecord, now base.WallTime) base.WallTime {
	FindCursor(&current, now)
	for _, gap := range current.Gaps {
		if gap.Before <= now {
			continue
		}
		if tick := d.Ticks.GetNext(gap.After); tick != 0 && tick < gap.Before {
			return tick
		}
	}
	return d.Ticks.GetNext(current.Through)
}
