package integration_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestResubmissionAfterRetentionFindsItsCallWithoutTheRequest(t *testing.T) {
	t.Parallel()
	cluster := kerneltest.NewCluster(t, "booking-1", "shipping-1")
	caller, callee, ship := cluster.Nodes[0], cluster.Nodes[1], declareShip[firstShipment]()
	caller.Config.Retention = 100 * time.Millisecond
	callee.Register = func(k *callkernel.Kernel) {
		ship.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request firstShipment) (int, error) {
			return len(request.Customer), nil
		})
	}
	cluster.Start()
	for index, customer := range []string{"small", strings.Repeat("large", 100_000)} {
		key, pallets := callkernel.WithIdempotencyKey(customer[:5]), []struct{ Weight int }{{7}}
		request := firstShipment{Customer: customer, Pallets: pallets}
		first := kerneltest.Call(caller, ship, request, key)
		status := caller.WaitForState(first, callkernel.StateDone)
		kerneltest.WaitUntil(t, "the call is a summary", func() bool { return caller.QueryInt(`SELECT count(*) FROM callkernel_summaries`) > index })
		caller.Restart()
		require.Zero(t, caller.QueryInt(`SELECT count(*) FROM callkernel_payloads`))

		require.Equal(t, first, kerneltest.Call(caller, ship, request, key))
		require.Equal(t, first, kerneltest.Call(caller, declareShip[extendedShipment](), newExtendedShipment(customer), key))
		require.Equal(t, first, kerneltest.Call(caller, declareShip[renamedShipment](), renamedShipment{Account: customer, Pallets: pallets}, key))
		require.Equal(t, callkernel.CancelOutcome{State: callkernel.StateDone}, caller.WaitCancel(caller.Cancel(first)))
		require.Equal(t, status, caller.GetStatus(first))
		caller.Update(func(ctx context.Context, tx *callkernel.Tx) error {
			result, err := ship.GetResult(ctx, tx, first)
			require.Equal(t, callkernel.Result[firstShipment, int]{
				CallID: first, State: callkernel.StateDone, Response: len(customer), IsRequestExpired: true,
			}, result)
			return err
		})

		changed := newExtendedShipment(customer)
		changed.Pallets[0].Priority = new(0)
		_, err := kerneltest.TryCall(caller, declareShip[extendedShipment](), changed, key)
		require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
		_, err = kerneltest.TryCall(caller, declareShip[renamedShipment](), renamedShipment{Account: "other", Pallets: pallets}, key)
		require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
		_, err = kerneltest.TryCall(caller, ship, request, key, callkernel.WithRoutingKey("other"))
		require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
	}
}
