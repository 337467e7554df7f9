package apitest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestDrainFailsWhileFailedCallCanBeRedriven(t *testing.T) {
	ctx, caller, _ := startPair(t, refundThenDeclineOnce(), handleRefund)
	id := failCharge(caller)
	err := caller.Kernel.Drain(ctx)
	require.ErrorIs(t, err, callkernel.ErrDraining)
	require.ErrorContains(t, err, id.String())
	require.NoError(t, caller.Kernel.DrainAndAbandonFailedCalls(ctx))
}
