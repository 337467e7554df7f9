package apitest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func failFirstCharge() registration {
	failures := make(chan error, 1)
	failures <- callkernel.Permanent(errTransient)
	close(failures)
	return handleLong(charge, func(context.Context, *callkernel.Run, int) error { return <-failures })
}

func TestCallThatOnAbortWaitsForOvertakesRedrive(t *testing.T) {
	orderingKey, blocker := callkernel.WithOrderingKey("booking"), newLatch()
	_, node := startSingleNode(t, failFirstCharge(), handleRefund, func(k *callkernel.Kernel) {
		charge.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, request int) (callkernel.TxFunc, error) {
			err := blocker.blockAttempt(ctx, nil, 0)
			if err == nil {
				_, err = refund.CallAndWait(ctx, k, request, orderingKey)
			}
			return nil, err
		})
	})
	id := redriveCall(t, node, failCharge(node, orderingKey), callkernel.RedriveOptions{}).NewCallID
	blocker.release()
	requireDone(t, node, charge, id, 7)
	require.Equal(t, []int{7}, listEffects(t, node, "refund"))
}
