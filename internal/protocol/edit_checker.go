package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// EditChecker detects a change of a record that lacks its editCall, editRun, editChannel or editMeta. Only
// tests and the simulator use it. In each cycle it checks that:
//
//  1. Each record that the transaction has changed has an image of its value at the end of the previous
//     cycle. A rollback would otherwise keep the change.
//  2. After the commit or rollback, memory equals what a restart would load. The exceptions are lazy
//     changes of channels, released runs, and an Execution or a RunWait that was adjusted but not written.
type EditChecker struct {
	machine *Machine
	// These hold the values at the end of the previous cycle.
	calls map[*call]record.CallRecord
	runs  map[*run]runState
	// adjusted holds the records whose latest change needed no write, and nextAdjusted those of the transaction.
	adjusted, nextAdjusted map[base.RecordID]bool
}

// NewEditChecker returns a checker for m, which must not have begun a transaction.
func NewEditChecker(m *Machine) *EditChecker {
	return &EditChecker{
		machine: m, calls: map[*call]record.CallRecord{}, runs: map[*run]runState{},
		adjusted: map[base.RecordID]bool{}, nextAdjusted: map[base.RecordID]bool{},
	}
}

// CheckImages must precede Flush or Rollback.
func (k *EditChecker) CheckImages() error {
	t := &k.machine.transaction
	var errs []error
	clear(k.nextAdjusted)
	callImages, runImages := map[*call]*record.CallRecord{}, map[*run]*runState{}
	for index := range t.calls {
		image := &t.calls[index]
		callImages[image.call], k.nextAdjusted[image.call.ID.Counter] = &image.before, !image.call.dirty
	}
	for index := range t.runs {
		image := &t.runs[index]
		runImages[image.run], k.nextAdjusted[image.run.ID] = &image.before, !image.run.dirty
	}
	for _, c := range listByKey(k.machine.calls) {
		if expected, ok := k.calls[c]; ok {
			errs = append(errs, compareValues("the rollback image of call", c.ID, cmp.Or(callImages[c], &c.CallRecord), &expected))
		}
	}
	for _, r := range listByKey(k.machine.runs) {
		if expected, ok := k.runs[r]; ok {
			errs = append(errs, compareValues("the rollback image of the run of call", r.CallID, cmp.Or(runImages[r], &r.runState), &expected))
		}
	}
	return errors.Join(errs...)
}

// CheckStored must follow Commit or Rollback, and precede Release. stored is what a restart would load.
func (k *EditChecker) CheckStored(stored *record.Snapshot, isCommitted bool) error {
	if isCommitted {
		maps.Copy(k.adjusted, k.nextAdjusted)
	}
	m := k.machine
	return errors.Join(
		compareValues("the meta record of", m.self.Name, &m.meta, &stored.Meta),
		k.checkStoredChannels(stored.Channels),
		k.checkStoredCalls(stored.Calls),
		k.checkStoredRuns(stored.Runs),
		m.checkEvictedCounts(stored.Evicted),
		m.checkStoredHolds(stored.Holds),
		k.checkStoredIndexes(stored.Backlog),
	)
}

// CheckReleased must follow Release.
func (k *EditChecker) CheckReleased() error {
	clear(k.calls)
	clear(k.runs)
	for _, c := range k.machine.calls {
		k.calls[c] = c.CallRecord
	}
	for _, r := range k.machine.runs {
		k.runs[r] = r.runState
	}
	return k.machine.CheckInvariants()
}

func (k *EditChecker) checkStoredChannels(stored []record.ChannelRecord) error {
	var errs []error
	for index, ch := range k.machine.channels {
		if index >= len(stored) {
			return fmt.Errorf("the channel to %s is not stored", ch.Peer)
		}
		expected := stored[index]
		if ch.dirty {
			expected.Position, expected.UpdatedAt = ch.Position, ch.UpdatedAt
		}
		errs = append(errs, compareValues("the channel to", ch.Peer, &ch.ChannelRecord, &expected))
	}
	if len(stored) > len(k.machine.channels) {
		return fmt.Errorf("%d channels are stored, and %d are in memory", len(stored), len(k.machine.channels))
	}
	return errors.Join(errs...)
}

func (k *EditChecker) checkStoredCalls(resident []record.CallRecord) error {
	m := k.machine
	var errs []error
	stored := map[base.RecordID]record.CallRecord{}
	for _, expected := range resident {
		if stored[expected.ID.Counter] = expected; m.calls[expected.ID.Counter] == nil {
			errs = append(errs, fmt.Errorf("a restart would load call %s, which is not in memory", expected.ID))
		}
	}
	for _, c := range listByKey(m.calls) {
		expected, ok := stored[c.ID.Counter]
		if !ok && c.IsResident() {
			errs = append(errs, fmt.Errorf("a restart would not load resident call %s", c.ID))
		} else if !ok && c.State != 0 {
			var err error
			expected, err = m.storage.FindCall(c.ID)
			ok = err == nil && expected.IsSummary == c.IsSummary // GC can delete or summarize a closed call in the commit that loads it.
		}
		if k.adjusted[c.ID.Counter] {
			expected.Hook = c.Hook
		}
		if ok {
			errs = append(errs, compareValues("call", c.ID, &c.CallRecord, &expected))
		}
	}
	return errors.Join(errs...)
}

func (k *EditChecker) checkStoredRuns(resident []record.RunRecord) error {
	m := k.machine
	var errs []error
	isStored := map[base.RecordID]bool{}
	for _, expected := range resident {
		isStored[expected.ID] = true
		if r := m.runs[expected.ID]; r != nil {
			if k.adjusted[r.ID] {
				expected.Execution, expected.Wait = r.Execution, r.Wait
			}
			errs = append(errs, compareValues("the run of call", r.CallID, &r.RunRecord, &expected))
		} else if !slices.Contains(m.transaction.changes.ReleasedRuns, expected.ID) {
			errs = append(errs, fmt.Errorf("a restart would load the run of call %s, which is not in memory", expected.CallID))
		}
	}
	for _, r := range listByKey(m.runs) {
		if m.isResident(r.ID) && !isStored[r.ID] {
			errs = append(errs, fmt.Errorf("a restart would not load the run of call %s", r.CallID))
		}
	}
	return errors.Join(errs...)
}

func (k *EditChecker) checkStoredIndexes(backlog []record.BacklogCount) error {
	m := k.machine
	var counts []record.BacklogCount
	for _, q := range m.backlog.ListQueues() {
		counts = append(counts, record.BacklogCount{Key: q.Key, Count: q.CountCalls()})
	}
	if !slices.Equal(counts, backlog) {
		return fmt.Errorf("the backlog has the counts %v in memory and %v in storage", counts, backlog)
	}
	for _, first := range m.storage.ListEntries(record.TimerIndex, record.Entry{}, math.MaxInt64, 1) {
		if m.nextDueAt.Get() == 0 || int64(m.nextDueAt.Get()) > first.Key {
			return fmt.Errorf("nextDueAt is %d, but call %d is due at %d", m.nextDueAt.Get(), first.Call, first.Key)
		}
	}
	return nil
}
