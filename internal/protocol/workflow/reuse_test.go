package workflow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

var cardKey = record.StepKey{Kind: record.ChildStep, Name: "card"}

func newTestPlan(failed record.FailedRun, steps []record.Step, children map[base.CallID]*record.CallRecord) *StepReuse {
	return (&failedSteps{failed, steps, children}).newPlan(nil)
}

// planFallbackStepReuse describes a run without sequence numbers or step times, whose child "card" failed before a step of fallbackKind.
func planFallbackStepReuse(fallbackKind record.StepKind) *StepReuse {
	card := &record.CallRecord{ID: base.CallID{Epoch: 1, Counter: 1}, State: base.StateFailed, CreatedAt: 10, FinishedAt: 20}
	card.Error = &base.Error{Message: "declined"}
	invoice := &record.CallRecord{ID: base.CallID{Epoch: 1, Counter: 2}, State: base.StateDone, CreatedAt: 30, FinishedAt: 40}
	return newTestPlan(record.FailedRun{}, []record.Step{
		{StepKey: cardKey, Value: []byte(card.ID.String())},
		{StepKey: record.StepKey{Kind: fallbackKind, Name: "invoice"}, Value: []byte(invoice.ID.String())},
	}, map[base.CallID]*record.CallRecord{card.ID: card, invoice.ID: invoice})
}

func TestStepReuseOfEarlierFormatKeepsFailureThatEffectMayHaveFollowed(t *testing.T) {
	for _, kind := range []record.StepKind{record.ChildStep, record.ValueStep} {
		plan := planFallbackStepReuse(kind)
		require.True(t, plan.isReplayed(plan.stepsByKey[cardKey]), kind)
	}
}

func TestStepReuseOfEarlierFormatRepeatsFailureThatOnlyEarlierChildPrecedes(t *testing.T) {
	hold := &record.CallRecord{ID: base.CallID{Epoch: 1, Counter: 1}, State: base.StateDone, CreatedAt: 10, FinishedAt: 20}
	card := &record.CallRecord{ID: base.CallID{Epoch: 1, Counter: 2}, State: base.StateFailed, CreatedAt: 30, FinishedAt: 40}
	card.Error = &base.Error{Message: "declined"}
	plan := newTestPlan(record.FailedRun{Error: &base.Error{Message: "mailbox is full"}}, []record.Step{
		{StepKey: record.StepKey{Kind: record.ChildStep, Name: "hold"}, Value: []byte(hold.ID.String())},
		{StepKey: cardKey, Value: []byte(card.ID.String())},
	}, map[base.CallID]*record.CallRecord{hold.ID: hold, card.ID: card})
	require.False(t, plan.isReplayed(plan.stepsByKey[cardKey]))
}

func TestStepReuseOfEarlierFormatIsNotRepeatedWhileEffectStands(t *testing.T) {
	plan := planFallbackStepReuse(record.ChildStep)
	require.NoError(t, plan.checkPrefix(false))
	require.ErrorContains(t, plan.checkPrefix(true), `the effect of step "invoice" stands`)
}

func TestStepReuseIsRefusedIfEarlierReleaseHasRepeatedStepBeforeEffect(t *testing.T) {
	hold := &record.CallRecord{ID: base.CallID{Epoch: 1, Counter: 1}, State: base.StateDone, IsCompensated: true}
	plan := newTestPlan(record.FailedRun{}, []record.Step{
		{StepKey: record.StepKey{Kind: record.ValueStep, Name: "confirm"}, Sequence: 2, MustReplay: true},
		{StepKey: record.StepKey{Kind: record.ChildStep, Name: "hold"}, Value: []byte(hold.ID.String()), Sequence: 4},
	}, map[base.CallID]*record.CallRecord{hold.ID: hold})
	require.ErrorContains(t, plan.checkPrefix(true), `the effect of step "confirm" stands`)
}
