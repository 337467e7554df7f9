package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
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

func TestTakeoverOfEarlierFormatDoesNotGuessCauseFromText(t *testing.T) {
	require.Equal(t, []string{"card"}, planFallbackTakeover(record.ChildStep, "dock: declined").listPossibleCauses())
}
