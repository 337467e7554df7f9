// Package schedule decides which ticks of a service's cron schedules fire. It has no clock and no I/O.
//
// A tick fires once per service because of three invariants (journal/schedules.md):
//
//  1. Only one instance fires ticks, and the lock of the service fixes it.
//  2. The call of a tick commits together with a cursor that is not before the tick, and no cursor moves back. A gap has its own; see gaps.go.
//  3. A database that has lost commits skips all ticks up to the present, and an empty one starts there.
package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// Shard is the shard whose owner fires all schedules of a service.
	Shard = 0
	// MaxLateness is the delay beyond which a tick counts as missed.
	MaxLateness = time.Minute
	// removedRetention is how long the cursor of a schedule outlasts its last tick if it is not declared, as on a node of
	// the previous release.
	removedRetention = 24 * time.Hour
	// undeclaredFingerprint marks such a cursor. It still prevents a second firing, but no tick after it counts as missed.
	undeclaredFingerprint = 0
)

// MissedPolicy is documented in the root package.
type MissedPolicy uint8

// The policies for missed ticks.
const (
	FireLatestMissed MissedPolicy = iota
	FireAllMissed
	SkipMissed
)

// OverlapPolicy is documented in the root package.
type OverlapPolicy uint8

// The policies for a tick whose predecessor is still open.
const (
	SkipOverlap OverlapPolicy = iota
	QueueOverlap
	AllowOverlap
)

// Definition is a declared schedule.
type Definition struct {
	Name    string
	Ticks   *Ticks
	Missed  MissedPolicy
	Overlap OverlapPolicy
}

// Validate checks the name and the policies.
func (d *Definition) Validate() error {
	switch {
	case d.Missed > SkipMissed || d.Overlap > AllowOverlap:
		return base.Errorf(base.CodeInvalidArgument, "Missed is %d and Overlap is %d; expected the constants of their types", d.Missed, d.Overlap)
	case d.Missed == FireAllMissed && d.Overlap == SkipOverlap:
		return base.Errorf(base.CodeInvalidArgument, "FireAllMissed needs QueueOverlap or AllowOverlap, since missed ticks overlap each other")
	}
	return base.ValidateName("schedule", d.Name)
}

// GetRecord returns the record from which d continues at now. A schedule that is new, or is declared again after its removal, has
// missed no tick. A changed one has missed none that only its new expression would have selected long ago.
func (d *Definition) GetRecord(state record.ScheduleState, now base.WallTime) record.ScheduleRecord {
	current := record.ScheduleRecord{ScheduleCursor: wire.ScheduleCursor{Name: d.Name}}
	if index, found := findRecord(state, d.Name); found {
		current = state.Records[index]
	}
	if fingerprint := d.Ticks.GetFingerprint(); current.Fingerprint != fingerprint {
		start := now.Add(-MaxLateness)
		if current.Fingerprint == undeclaredFingerprint {
			start = now
		}
		for index := range current.Gaps {
			current.Gaps[index].IsResumed = false
		}
		current.Fingerprint = fingerprint
		SkipTo(&current, &current.Through, start)
	}
	current.Through = max(current.Through, state.LostThrough)
	for index := range current.Gaps {
		if gap := &current.Gaps[index]; gap.Before != 0 {
			gap.After = max(gap.After, state.LostThrough)
		}
	}
	return current
}

// FindDueTick returns the tick after through that is to be handled at now, or 0. mustFire is false if the policy drops it.
// Any tick between the two is dropped as well, which hasMissed reports.
func (d *Definition) FindDueTick(through, now base.WallTime) (tick base.WallTime, mustFire, hasMissed bool) {
	first := d.Ticks.GetNext(through)
	switch {
	case first == 0 || first > now:
		return 0, false, false
	case d.Missed == FireAllMissed:
		return first, true, false
	}
	tick = d.Ticks.GetLatest(first, now)
	mustFire = d.Missed == FireLatestMissed || now <= tick.Add(MaxLateness)
	return tick, mustFire, tick != first || !mustFire
}

func findRecord(state record.ScheduleState, name string) (index int, found bool) {
	return slices.BinarySearchFunc(state.Records, name, func(stored record.ScheduleRecord, name string) int { return cmp.Compare(stored.Name, name) })
}

// SetRecord returns state with changed, and whether that differs from state.
func SetRecord(state record.ScheduleState, changed record.ScheduleRecord) (record.ScheduleState, bool) {
	index, found := findRecord(state, changed.Name)
	switch {
	case !found:
		state.Records = slices.Insert(slices.Clone(state.Records), index, changed)
	case state.Records[index] == changed:
		return state, false
	default:
		state.Records = slices.Clone(state.Records)
		state.Records[index] = changed
	}
	return state, true
}

// PruneRecords returns state with the records of schedules that are not declared marked as such, or removed if they are old. It
// reports whether that differs from state.
func PruneRecords(state record.ScheduleState, isDeclared func(name string) bool, now base.WallTime) (pruned record.ScheduleState, isChanged bool) {
	pruned = record.ScheduleState{LostThrough: state.LostThrough}
	for _, stored := range state.Records {
		if !isDeclared(stored.Name) {
			if stored.Fingerprint = undeclaredFingerprint; stored.Through.Add(removedRetention) < now {
				continue
			}
		}
		pruned.Records = append(pruned.Records, stored)
	}
	return pruned, !slices.Equal(pruned.Records, state.Records)
}
