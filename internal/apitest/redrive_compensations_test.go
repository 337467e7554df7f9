package apitest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestRedriveWaitsForCallThatResultHookOfCompensationMakes(t *testing.T) {
	notify, release := callkernel.NewMethod[int, int]("payments", "notify"), callkernel.NewMethod[int, int]("payments", "release")
	blocker := newLatch()
	_, node := startSingleNode(t, refundThenDeclineOnce(), handleRefund, handleLong(release, blocker.blockAttempt), func(k *callkernel.Kernel) {
		newCallingHook := func(method intMethod) func(context.Context, *callkernel.Tx, intResult) error {
			return func(ctx context.Context, tx *callkernel.Tx, _ intResult) error {
				_, err := method.Call(ctx, tx, 1)
				return err
			}
		}
		notify.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil })
		refund.OnCompensate(k, newCallingHook(notify))
		notify.OnResult(k, newCallingHook(release))
	})
	id := failCharge(node)
	receiveValue(t, blocker.arrivals)
	id = redriveCall(t, node, id, callkernel.RedriveOptions{}).NewCallID
	status := node.WaitForStatus(id, func(status callkernel.Status) bool { return status.State.IsFinal() || hasError(status) })
	require.ErrorContains(t, status.Err, "waits for the compensation")
	blocker.release()
	requireDone(t, node, charge, id, 7)
	require.Equal(t, []int{1, 7}, listEffects(t, node, "charge"))
}

func TestCompensationsOvertakeRedriveThatHoldsTheirOrderingKey(t *testing.T) {
	orderingKey, blocker := callkernel.WithOrderingKey("booking"), newLatch()
	_, node := startSingleNode(t, refundThenDeclineOnce(), handleRefund, func(k *callkernel.Kernel) {
		charge.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
			return func(ctx context.Context, tx *callkernel.Tx) (err error) {
				for request := 1; request <= 2 && err == nil; request++ {
					_, err = refund.Call(ctx, tx, request, orderingKey)
				}
				return err
			}, blocker.blockAttempt(ctx, nil, 0)
		})
	})
	id := redriveCall(t, node, failCharge(node, orderingKey), callkernel.RedriveOptions{}).NewCallID
	blocker.release()
	requireDone(t, node, charge, id, 7)
	require.Equal(t, []int{7, 1, 2}, listEffects(t, node, "refund"))
}
