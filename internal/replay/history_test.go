package replay

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestRenameIsSuspectedAmongStepsWithoutSequence(t *testing.T) {
	renamed := record.StepKey{Kind: record.ValueStep, Name: "charge-deposit"}
	history := NewHistory([]record.Step{
		{StepKey: record.GetErrorKey(renamed), Epoch: 1, Build: 2}, {StepKey: record.StepKey{Kind: record.ValueStep, Name: "charge"}, Epoch: 2},
	}, 3, 2, new(recordingHost))
	require.ErrorContains(t, history.CheckNewEffect(renamed, nil), `may repeat the saved step "charge"`)
}

func TestRetryKeepsEarlierErrorThatSignalFollowed(t *testing.T) {
	history, operation := NewHistory(nil, 1, 1, new(recordingHost)), record.StepKey{Kind: record.ValueStep, Name: "charge"}
	require.ErrorIs(t, history.FailOperation(operation, io.EOF), io.EOF)
	history.NoteSignal(record.StepKey{Kind: record.SelectStep, Name: "approval"})
	retries, err := history.ListRetries(history.FailOperation(operation, io.ErrClosedPipe))
	require.NoError(t, err)
	require.Equal(t, 1, retries.ListSteps()[0].CountErrors())
}
