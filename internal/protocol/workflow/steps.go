// Package workflow decides what the steps of a long handler store: their order, the outcome of a Select, the state of a callback,
// and which steps of a failed run its re-drive reuses.
//
// It writes only through [Storage], so a rollback of the transaction undoes its writes. The machine edits the run's record, and
// schedules, parks and ends attempts.
package workflow

import (
	"encoding/binary"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Storage is the part of record.Storage that holds what belongs to the steps of a run.
type Storage interface {
	record.CallbackStorage

	ListSteps(run base.RecordID) []record.Step
	LoadStep(run base.RecordID, key record.StepKey) (record.Step, bool)
	SaveStep(run base.RecordID, step record.Step)
	DeleteStep(run base.RecordID, key record.StepKey)
	FindSignal(owner base.RecordID, name string) (record.Signal, bool)
	DeleteSignal(owner base.RecordID, number uint64)
	LoadKey(key string) (record.KeyRecord, bool)
	SaveKey(key string, record record.KeyRecord, now base.WallTime)
}

// Steps reads and writes the stored steps of one run, in the current transaction.
type Steps struct {
	storage Storage
	runID   base.RecordID
}

// NewSteps returns the steps of the run runID.
func NewSteps(storage Storage, runID base.RecordID) Steps { return Steps{storage, runID} }

func (s Steps) loadStep(kind record.StepKind, name string) (record.Step, bool) {
	return s.storage.LoadStep(s.runID, record.StepKey{Kind: kind, Name: name})
}

func (s Steps) saveStep(step record.Step) { s.storage.SaveStep(s.runID, step) }

// IsSleepOver reports whether the sleep step name, of duration, has nothing left to wait for.
func (s Steps) IsSleepOver(name string, duration time.Duration, now base.WallTime, clockOffset time.Duration) bool {
	saved, isSaved := s.loadStep(record.SleepStep, name)
	return duration <= 0 || isSaved && getRemainingSleep(&saved, now, clockOffset) <= 0
}

func getRemainingSleep(saved *record.Step, now base.WallTime, clockOffset time.Duration) time.Duration {
	wakeAt, byteCount := binary.Varint(saved.Value) // It is 0 for a complete step.
	offset, offsetBytes := binary.Varint(saved.Value[max(byteCount, 0):])
	wakeOffset := record.ClockOffset{Value: time.Duration(offset), IsSet: offsetBytes > 0}
	return time.Duration(wakeOffset.Convert(base.WallTime(wakeAt), clockOffset) - now)
}

func findLastSequence(steps []record.Step) (last uint64) {
	for index := range steps {
		last = max(last, steps[index].Sequence)
	}
	return last
}
