package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/replay"
)

// redriveChainStorage has the steps of a run and its re-drives, whose ids start at 1.
type redriveChainStorage struct {
	record.Storage

	runs [][]record.Step
}

func (s redriveChainStorage) ListSteps(id base.RecordID) []record.Step { return s.runs[id-1] }

func (redriveChainStorage) FindLastSupersededRun(_ string, id base.RecordID) base.RecordID {
	return id - 1
}

func TestSupersededRunOrdersStepsOfUnrankedTakeover(t *testing.T) {
	newChildStep := func(name string, epoch base.Epoch) record.Step {
		return record.Step{StepKey: record.StepKey{Kind: record.ChildStep, Name: name}, Epoch: epoch, Build: uint64(epoch)}
	}
	hold, charge, renamedHold := newChildStep("hold", 1), newChildStep("charge", 2), newChildStep("renamed-hold", 3)
	retry := record.Step{StepKey: record.GetErrorKey(hold.StepKey), Epoch: hold.Epoch} // As release 0579392 writes it.
	for name, test := range map[string]struct {
		runs          [][]record.Step
		suspectedStep string
	}{
		"one takeover":               {[][]record.Step{{hold, charge}, {retry, charge}}, ""},
		"two takeovers":              {[][]record.Step{{hold, charge}, {retry, charge}, {retry, charge}}, ""},
		"rename after the takeover":  {[][]record.Step{{hold, charge}, {retry, charge, renamedHold}}, "renamed-hold"},
		"rename between takeovers":   {[][]record.Step{{hold, charge}, {retry, charge, renamedHold}, {retry, charge, renamedHold}}, "renamed-hold"},
		"step that was saved again":  {[][]record.Step{{hold, charge}, {retry, newChildStep("charge", 3)}}, "charge"},
		"superseded run has expired": {[][]record.Step{{retry, charge}}, "charge"},
	} {
		t.Run(name, func(t *testing.T) {
			machine := &Machine{storage: redriveChainStorage{runs: test.runs}}
			redrive := &run{channel: &channel{}}
			redrive.ID, redrive.HasSteps, redrive.Redrive = base.RecordID(len(test.runs)), true, &record.RunRedrive{}
			steps, _ := machine.ListSteps(&Attempt{run: redrive}, 9)
			if err := replay.NewHistory(steps, 9, 9, nil).CheckNewEffect(hold.StepKey, nil); test.suspectedStep == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, `may repeat the saved step "`+test.suspectedStep+`"`)
			}
		})
	}
}
