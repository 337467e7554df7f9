package workflow

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// stepMap stores the steps of one run. Its other methods panic.
type stepMap struct {
	Storage

	steps map[record.StepKey]record.Step
}

func (m stepMap) ListSteps(base.RecordID) []record.Step { return slices.Collect(maps.Values(m.steps)) }

func (m stepMap) LoadStep(_ base.RecordID, key record.StepKey) (record.Step, bool) {
	step, found := m.steps[key]
	return step, found
}

func (m stepMap) SaveStep(_ base.RecordID, step record.Step) { m.steps[step.StepKey] = step }

func newStoredSteps(steps ...record.Step) Steps {
	stored := NewSteps(stepMap{steps: map[record.StepKey]record.Step{}}, 1)
	for _, step := range steps {
		stored.saveStep(step)
	}
	return stored
}

func newErrorStep(name string, sequence uint64) record.Step {
	key := record.GetErrorKey(record.StepKey{Kind: record.ValueStep, Name: name})
	return record.Step{StepKey: key, Value: []byte(`{"count":1}`), Sequence: sequence, FirstSequence: sequence, Attempt: 2}
}

// settledCalls has no unsettled compensation. Its other methods panic.
type settledCalls struct{ Calls }

func (settledCalls) FindCompensation(base.CallID) (base.CallID, base.State) {
	return base.CallID{}, base.StateDone
}

func TestInterruptedStepsOfEarlierReleaseBecomeStartedSteps(t *testing.T) {
	steps := newStoredSteps(record.Step{StepKey: record.StepKey{Kind: record.ValueStep, Name: "hold"}, Sequence: 1}, newErrorStep("card", 2))
	require.True(t, steps.SaveStartedSteps([]record.OutsideStep{{Name: "hold", Attempt: 1}, {Name: "card", Attempt: 1}, {Name: "transfer", Attempt: 2}}))
	require.Equal(t, []record.OutsideStep{{Name: "hold"}, {Name: "transfer", Attempt: 2}}, steps.ListOutsideSteps())
}

func TestRedriveOfEarlierReleaseKeepsErrorBeforeUnrecordedWork(t *testing.T) {
	card := newErrorStep("card", 1)
	for name, test := range map[string]struct {
		code  base.Code
		steps []record.Step
	}{
		"termination":      {base.CodeTerminated, []record.Step{card}},
		"later step error": {base.CodeHandlerFailed, []record.Step{card, newErrorStep("transfer", 2)}},
	} {
		for _, recordsStarts := range []bool{false, true} {
			id := base.CallID{Epoch: 1, Counter: 1}
			runErr := &base.Error{Code: test.code, Message: "call " + id.String() + " was terminated"}
			failed := record.FailedRun{CallID: id, Error: runErr, RecordsStarts: recordsStarts}
			steps := slices.Clone(test.steps)
			if recordsStarts {
				steps[len(steps)-1].CommitOrder = 1
			}
			plan, err := newStoredSteps(steps...).PlanReuse(settledCalls{}, failed, &record.RunRedrive{Origin: id})
			require.NoError(t, err)
			require.Equal(t, !recordsStarts, plan.isReplayed(plan.stepsByKey[card.StepKey]), name)
			for _, step := range test.steps[1:] {
				require.False(t, plan.isReplayed(plan.stepsByKey[step.StepKey]), name)
			}
		}
	}
}

func TestRedriveKeepsErrorBeforeFailedChildOfEarlierRelease(t *testing.T) {
	card := newErrorStep("card", 1)
	for _, recordsStarts := range []bool{false, true} {
		child := &record.CallRecord{
			ID: base.CallID{Epoch: 1, Counter: 1}, State: base.StateFailed, Attempt: 1, HasNoEffect: true, RecordsStarts: recordsStarts,
		}
		childStep := record.Step{StepKey: record.StepKey{Kind: record.ChildStep, Name: "account"}, Value: []byte(child.ID.String()), Sequence: 2}
		plan := newTestPlan(record.FailedRun{RecordsStarts: true}, []record.Step{card, childStep}, map[base.CallID]*record.CallRecord{child.ID: child})
		require.Equal(t, !recordsStarts, plan.isReplayed(plan.stepsByKey[card.StepKey]))
		require.False(t, plan.isReplayed(plan.stepsByKey[childStep.StepKey]))
	}
}

// childCalls has one child, whose callee reports state.
type childCalls struct {
	settledCalls

	child          record.CallRecord
	state          wire.EffectState
	hasMaxAttempts bool
}

func (c childCalls) ReadCall(base.CallID) (record.CallRecord, error) { return c.child, nil }
func (c childCalls) QueryEffect(*record.CallRecord) wire.EffectState { return c.state }
func (childCalls) LacksFailedSteps(*record.CallRecord) bool          { return false }
func (c childCalls) HasMaxAttempts() bool                            { return c.hasMaxAttempts }

func newFailedChildSteps(id base.CallID, sequence uint64) []record.Step {
	return []record.Step{
		{StepKey: cardKey, Value: []byte(id.String()), Sequence: sequence},
		{StepKey: record.StepKey{Kind: record.FailureStep, Name: cardKey.Name}, Sequence: sequence + 1, FirstSequence: sequence + 1},
	}
}

func TestRedriveOfEarlierReleaseRepeatsChildWhoseErrorItsHandlerReturned(t *testing.T) {
	id := base.CallID{Epoch: 1, Counter: 2}
	for _, code := range []base.Code{base.CodeAttemptTimeout, base.CodeTerminated, base.CodeDeadlineExceeded} {
		for _, hasMaxAttempts := range []bool{false, true} {
			childErr := &base.Error{Code: code, Message: "call " + id.String() + " has ended"}
			calls := childCalls{child: record.CallRecord{ID: id, State: base.StateFailed, Attempt: 1, Error: childErr}, hasMaxAttempts: hasMaxAttempts}
			plan, err := newStoredSteps(newFailedChildSteps(id, 1)...).PlanReuse(calls, record.FailedRun{Error: childErr}, &record.RunRedrive{})
			require.NoError(t, err)
			require.Equal(t, hasMaxAttempts && code == base.CodeAttemptTimeout, plan.isReplayed(plan.stepsByKey[cardKey]), code)
		}
	}
}

func TestExpiredChildOfEarlierReleaseHasNoEffectIfItsHandlerIsShort(t *testing.T) {
	id := base.CallID{Epoch: 1, Counter: 2}
	steps := append(newFailedChildSteps(id, 2), record.Step{StepKey: record.StepKey{Kind: record.ValueStep, Name: "hold"}, Sequence: 1})
	for _, hasNoEffect := range []bool{false, true} {
		for _, state := range []wire.EffectState{wire.EffectUnknown, wire.EffectTransactional} {
			calls := childCalls{child: record.CallRecord{ID: id, State: base.StateCancelled, Attempt: 1, HasNoEffect: hasNoEffect}, state: state}
			_, err := newStoredSteps(steps...).PlanReuse(calls, record.FailedRun{IsAborted: true}, &record.RunRedrive{})
			require.Equal(t, hasNoEffect && state == wire.EffectTransactional, err == nil, err)
		}
	}
}

func TestErrorOfEarlierReleaseKeepsDecisionsInRunThatOutlastsUpgrade(t *testing.T) {
	card := newErrorStep("card", 1)
	steps := []record.Step{card, newErrorStep("transfer", 2)}
	for range 2 { // The first re-drive ends before it reaches the transfer.
		plan := newTestPlan(record.FailedRun{RecordsStarts: true}, steps, nil)
		require.True(t, plan.isReplayed(plan.stepsByKey[card.StepKey]))
		steps = plan.listInheritedSteps()
	}
}
