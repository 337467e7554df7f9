package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestMissingRowIsReportedAsInconsistent(t *testing.T) {
	s := openTestStore(t, nil)
	const missingID = 1000
	for _, load := range []func(){
		func() { s.LoadCall(missingID) }, func() { s.LoadRun(missingID) }, func() { s.LoadPayload(missingID, record.RequestSlot) },
	} {
		load()
		require.ErrorIs(t, s.Commit(), ErrInconsistent)
		require.Equal(t, base.CodeCorrupt, base.GetCode(s.Err()))
		require.NoError(t, s.Rollback())
	}
}

func TestHasStepsDecodesNoStep(t *testing.T) {
	s := openTestStore(t, nil)
	const runID = 7
	require.False(t, s.HasSteps(runID))
	s.SaveStep(runID, record.Step{StepKey: record.StepKey{Kind: record.ValueStep, Name: "step"}})
	s.exec(`UPDATE callkernel_steps SET details = x'ff'`)
	require.True(t, s.HasSteps(runID))
	require.False(t, s.HasSteps(runID+1))
	require.NoError(t, s.Err())
}
