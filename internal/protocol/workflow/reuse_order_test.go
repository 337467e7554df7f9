package workflow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestDeferralOfFailedChildIgnoresWallTimes(t *testing.T) {
	for name, test := range map[string]struct {
		finishOrder, effectOrder base.RecordID
		cancelCode               base.Code
		isDeferred               bool
	}{
		"effect in a later commit":         {finishOrder: 7, effectOrder: 8, isDeferred: true},
		"effect in an earlier commit":      {finishOrder: 8, effectOrder: 7},
		"format 8":                         {isDeferred: true},
		"format 8, cancel by parent's end": {cancelCode: base.CodeCancelled},
	} {
		for _, savedAt := range []base.WallTime{10, 30} {
			card := &record.CallRecord{
				ID: base.CallID{Epoch: 1, Counter: 1}, State: base.StateFailed, FinishedAt: 20, FinishOrder: test.finishOrder, CancelCode: test.cancelCode,
			}
			plan := newTestPlan(record.FailedRun{}, []record.Step{
				{StepKey: cardKey, Value: []byte(card.ID.String()), Sequence: 1, SavedAt: 15},
				{StepKey: record.StepKey{Kind: record.ValueStep, Name: "invoice"}, Sequence: 2, SavedAt: savedAt, CommitOrder: test.effectOrder},
			}, map[base.CallID]*record.CallRecord{card.ID: card})
			require.Equal(t, test.isDeferred, plan.isDeferred(plan.stepsByKey[cardKey]), "%s, saved at %d", name, savedAt)
		}
	}
}
