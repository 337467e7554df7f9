package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/replay"
)

var cardKey = record.StepKey{Kind: record.ChildStep, Name: "card"}

// planFallbackTakeover describes a run without sequence numbers or step times, whose child "card" failed before a step of fallbackKind.
func planFallbackTakeover(fallbackKind record.StepKind, runMessage string) *takeover {
	card := &record.CallRecord{ID: base.CallID{Epoch: 1, Counter: 1}, State: base.StateFailed, CreatedAt: 10, FinishedAt: 20}
	card.Error = &base.Error{Message: "declined"}
	invoice := &record.CallRecord{ID: base.CallID{Epoch: 1, Counter: 2}, State: base.StateDone, CreatedAt: 30, FinishedAt: 40}
	return newTakeover(record.FailedRun{Error: &base.Error{Message: runMessage}}, []record.Step{
		{StepKey: cardKey, Value: []byte(card.ID.String())},
		{StepKey: record.StepKey{Kind: fallbackKind, Name: "invoice"}, Value: []byte(invoice.ID.String())},
	}, map[base.CallID]*record.CallRecord{card.ID: card, invoice.ID: invoice})
}

func TestTakeoverOfEarlierFormatKeepsFailureThatEffectMayHaveFollowed(t *testing.T) {
	for _, kind := range []record.StepKind{record.ChildStep, record.ValueStep} {
		plan := planFallbackTakeover(kind, "mailbox is full")
		require.True(t, plan.isReplayed(plan.stepsByKey[cardKey]), kind)
		require.Empty(t, plan.listPossibleCauses())
	}
}

func TestTakeoverOfEarlierFormatRepeatsFailureThatOnlyEarlierChildPrecedes(t *testing.T) {
	hold := &record.CallRecord{ID: base.CallID{Epoch: 1, Counter: 1}, State: base.StateDone, CreatedAt: 10, FinishedAt: 20}
	card := &record.CallRecord{ID: base.CallID{Epoch: 1, Counter: 2}, State: base.StateFailed, CreatedAt: 30, FinishedAt: 40}
	card.Error = &base.Error{Message: "declined"}
	plan := newTakeover(record.FailedRun{Error: &base.Error{Message: "mailbox is full"}}, []record.Step{
		{StepKey: record.StepKey{Kind: record.ChildStep, Name: "hold"}, Value: []byte(hold.ID.String())},
		{StepKey: cardKey, Value: []byte(card.ID.String())},
	}, map[base.CallID]*record.CallRecord{hold.ID: hold, card.ID: card})
	require.False(t, plan.isReplayed(plan.stepsByKey[cardKey]))
}

func TestTakeoverOfEarlierFormatDoesNotGuessCauseFromText(t *testing.T) {
	require.Equal(t, []string{"card"}, planFallbackTakeover(record.ChildStep, "dock: declined").listPossibleCauses())
}

func TestTakeoverOfEarlierFormatOrdersStepsOfTwoExecutables(t *testing.T) {
	hold := &record.CallRecord{ID: base.CallID{Epoch: 1, Counter: 1}, State: base.StateDone, IsCompensated: true}
	holdKey := record.StepKey{Kind: record.ChildStep, Name: "hold"}
	inheritSteps := func(steps ...record.Step) []record.Step {
		inherited := newTakeover(record.FailedRun{}, steps, map[base.CallID]*record.CallRecord{hold.ID: hold}).listInheritedSteps()
		for index := range inherited {
			inherited[index].Sequence, inherited[index].MustReplay = 0, false // As in applyTakeover.
		}
		return inherited
	}
	checkHold := func(steps []record.Step) error {
		return replay.NewHistory(steps, 9, 2, nil).CheckNewEffect(holdKey, nil)
	}
	steps := inheritSteps(
		record.Step{StepKey: holdKey, Value: []byte(hold.ID.String()), Build: 2},
		record.Step{StepKey: record.StepKey{Kind: record.ValueStep, Name: "charge"}, Build: 1})
	require.NoError(t, checkHold(steps))

	steps = append(steps, record.Step{StepKey: record.StepKey{Kind: record.ValueStep, Name: "renamed-hold"}, Build: 3})
	require.ErrorContains(t, checkHold(steps), `may repeat the saved step "renamed-hold"`)
	require.ErrorContains(t, checkHold(inheritSteps(steps...)), `may repeat the saved step "renamed-hold"`)
}
