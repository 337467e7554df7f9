package workflow

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// memoryStorage holds the steps and signals of one run.
type memoryStorage struct {
	Storage

	steps   map[record.StepKey]record.Step
	signals []record.Signal
}

func (s *memoryStorage) LoadStep(_ base.RecordID, key record.StepKey) (record.Step, bool) {
	step, found := s.steps[key]
	return step, found
}

func (s *memoryStorage) SaveStep(_ base.RecordID, step record.Step) { s.steps[step.StepKey] = step }

func (s *memoryStorage) FindSignal(_ base.RecordID, name string) (record.Signal, bool) {
	if index := slices.IndexFunc(s.signals, func(signal record.Signal) bool { return signal.Name == name }); index >= 0 {
		return s.signals[index], true
	}
	return record.Signal{}, false
}

func (s *memoryStorage) DeleteSignal(_ base.RecordID, number uint64) {
	s.signals = slices.DeleteFunc(s.signals, func(signal record.Signal) bool { return signal.Number == number })
}

func newMemorySteps(signals ...record.Signal) (Steps, *memoryStorage) {
	storage := &memoryStorage{steps: map[record.StepKey]record.Step{}, signals: signals}
	return NewSteps(storage, 1), storage
}

func TestRepeatedErrorKeepsSequenceOfFirstError(t *testing.T) {
	steps, storage := newMemorySteps()
	var recorder Recorder
	recorder.BeginRecording([]record.Step{{Sequence: 4}}, 9)
	failure := record.Step{StepKey: record.StepKey{Kind: record.ErrorStep, Name: "charge"}, Value: []byte("declined")}
	recorder.RecordStep(steps, &record.RunRecord{Attempt: 1}, failure, 100)
	recorder.StartStep("charge", 150)
	recorder.RecordStep(steps, &record.RunRecord{Attempt: 2}, failure, 200)

	expected := failure
	expected.FirstSequence, expected.Sequence, expected.Build, expected.Attempt, expected.StartedAt, expected.SavedAt = 5, 6, 9, 2, 150, 200
	require.Equal(t, expected, storage.steps[failure.StepKey])
	require.Nil(t, recorder.GetRunningStep())
}

func TestNextAttemptContinuesInterruptedSleep(t *testing.T) {
	steps, _ := newMemorySteps()
	var first, second Recorder
	_, remaining, _ := first.BeginSleep(steps, "pause", 100, 1000, 0)
	require.Equal(t, time.Duration(100), remaining)
	first.RecordStep(steps, &record.RunRecord{}, first.BuildInterruptedSleep(1100, record.ClockOffset{}), 1010)

	step, remaining, isSaved := second.BeginSleep(steps, "pause", 100, 1070, 0)
	require.True(t, isSaved)
	require.Equal(t, time.Duration(30), remaining)
	require.Equal(t, base.WallTime(1000), step.StartedAt)
	require.False(t, steps.IsSleepOver("pause", 100, 1099, 0))
	require.True(t, steps.IsSleepOver("pause", 100, 1100, 0))
}

func TestSelectConsumesSignalOnlyIfItPrecedesTimeout(t *testing.T) {
	wait := Wait{Name: "approval", Cases: &WaitCases{Signals: []string{"approve"}, HasTimeout: true}, MayHaveSignals: true}
	for storedAt, isSignalFirst := range map[base.WallTime]bool{99: true, 100: true, 101: false} {
		steps, storage := newMemorySteps(record.Signal{Signal: wire.Signal{Name: "approve"}, Number: 1, StoredAt: storedAt})
		selection := record.Selection{TimeoutAt: 100}
		hasConsumedSignal, err := steps.Decide(&wait, &selection, 200)
		require.NoError(t, err)
		require.Equal(t, isSignalFirst, hasConsumedSignal, storedAt)
		require.Equal(t, isSignalFirst, len(storage.signals) == 0, storedAt)
		require.Equal(t, !isSignalFirst, selection.IsTimeout, storedAt)
	}
}

func TestTimeoutClosesCallbackUnlessItWasCompleted(t *testing.T) {
	digest, key := sha256.Sum256([]byte("paid")), record.StepKey{Kind: record.CallbackStep, Name: "payment"}
	wait := Wait{Name: "wait", Cases: &WaitCases{Callbacks: []CallbackCase{{StepName: key.Name}}, HasTimeout: true}}
	for _, isCompleted := range []bool{false, true} {
		steps, storage := newMemorySteps()
		callback := SavedCallback{record.Callback{Name: "webhook", Token: "token"}, record.Step{StepKey: key}}
		storage.steps[key] = record.Step{StepKey: key, Value: callback.Encode()}
		if isCompleted {
			steps.SaveCompletion(&callback, []byte("paid"), digest, 150)
		}
		selection := record.Selection{TimeoutAt: 100}
		_, err := steps.Decide(&wait, &selection, 200)
		require.NoError(t, err)
		require.Equal(t, !isCompleted, selection.IsTimeout)

		callback, err = steps.LoadCallback(key.Name)
		require.NoError(t, err)
		isRepeated, err := callback.CheckCompletion(&record.RunRecord{State: base.StateRunning}, "webhook", PayloadDigest{Sum: digest})
		require.Equal(t, isCompleted, isRepeated)
		require.Equal(t, !isCompleted, base.GetCode(err) == base.CodeCallbackClosed, err)
	}
}
