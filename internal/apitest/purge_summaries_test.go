package apitest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

func TestPurgeFindsSummariesOfSubmittedCallAndCompensation(t *testing.T) {
	var ids []callkernel.CallID
	runSingleInstance(t, shortenRetentions, func(_ *callkerneltest.Simulation, k *callkernel.Kernel) {
		callRefund := func(ctx context.Context, key string) error {
			return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				id, err := refund.Call(ctx, tx, 1, callkernel.WithIdempotencyKey(key))
				ids = append(ids, id)
				return err
			})
		}
		refund.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 7, nil })
		charge.Handle(k, func(ctx context.Context, _ *callkernel.Run, _ int) (intCommit, error) {
			if err := callRefund(ctx, "submitted"); err != nil {
				return nil, err
			}
			return nil, callkernel.Permanent(errDeclined)
		})
		charge.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
			return nil, callRefund(ctx, "compensation")
		})
	}, func(c *virtualClient) {
		id := c.callCharge()
		require.ErrorIs(c.t, c.waitForCharge(id), errDeclined)
		c.sim.Sleep(shortFailureRetention / 2)
		require.Len(c.t, ids, 2)
		require.NoError(c.t, c.instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			for request := (callkernel.PurgeRequest{CallIDs: []callkernel.CallID{id}}); request.Validate() == nil; {
				report, err := k.Purge(ctx, request)
				require.NoError(c.t, err)
				request = callkernel.PurgeRequest{Calls: report.Calls}
			}
			for _, summaryID := range ids {
				_, err := refund.Wait(ctx, k, summaryID)
				require.ErrorIs(c.t, err, callkernel.ErrExpired)
			}
			return nil
		}))
	})
}
