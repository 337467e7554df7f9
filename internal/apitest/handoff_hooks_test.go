package apitest_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func waitForRelease(t *testing.T, oldOwner *kerneltest.Node) {
	kerneltest.WaitUntil(t, "the shards are released", func() bool { return oldOwner.GetStats().OwnedShards == "" })
}

// handleChargeWithCall registers a short handler of charge that calls method, and sends the id of that call to ids.
func handleChargeWithCall(method *callkernel.Method[int, int], ids chan<- callkernel.CallID, options ...callkernel.CallOption) registration {
	return func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			id, err := method.Call(ctx, tx, request, options...)
			ids <- id
			return 2 * request, err
		})
	}
}

func registerEmptyResultHook(method *callkernel.Method[int, int]) registration {
	return func(k *callkernel.Kernel) {
		method.OnResult(k, func(context.Context, *callkernel.Tx, callkernel.Result[int, int]) error { return nil })
	}
}

func TestOldOwnerKeepsShardForResultHookAndItsTimer(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		blocker, expiry := newLatch(), callkernel.NewTimer[int]("expiry")
		callIDs, timerIDs := make(chan callkernel.CallID, 1), make(chan callkernel.TimerID, 1)
		startNode(caller, handleLong(book, blocker.blockAttempt))
		startNode(newOwner)
		startNode(oldOwner, handleChargeWithCall(book, callIDs), func(k *callkernel.Kernel) {
			book.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.Result[int, int]) error {
				id, err := expiry.Set(ctx, tx, time.Hour, 1)
				timerIDs <- id
				return err
			})
		})
		completeCall(t, caller, charge, 1, findRoutingKey(5))
		oldOwner.Restart()
		moveAllShards(t, oldOwner, newOwner)
		waitForProblem(t, oldOwner, receiveValue(t, callIDs).String())

		blocker.release()
		timerID := receiveValue(t, timerIDs)
		waitForProblem(t, oldOwner, timerID.String())
		require.NoError(t, oldOwner.Kernel.Update(t.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := expiry.Cancel(ctx, tx, timerID)
			return err
		}))
		waitForRelease(t, oldOwner)
	})
}

func TestOldOwnerKeepsShardForCompensationOfDetachedChild(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		blocker, compensations := newLatch(), make(chan struct{}, 1)
		startNode(caller, handleLong(book, blocker.blockAttempt))
		startNode(newOwner)
		startNode(oldOwner, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
			if _, err := book.CallChild(ctx, run, "book", request, callkernel.WithDetached()); err != nil {
				return err
			}
			return callkernel.Permanent(errTransient)
		}), func(k *callkernel.Kernel) {
			book.OnCompensate(k, func(context.Context, *callkernel.Tx, callkernel.Result[int, int]) error {
				compensations <- struct{}{}
				return nil
			})
		})
		failCharge(caller, findRoutingKey(5))
		moveAllShards(t, oldOwner, newOwner)
		blocker.release()
		waitForRelease(t, oldOwner)
		require.Len(t, compensations, 1)
	})
}

func TestOldOwnerRunsCallWhoseHookKeepsItsShard(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		ids := make(chan callkernel.CallID, 1)
		startNode(caller)
		startNode(newOwner, handleRefund)
		startNode(oldOwner, handleChargeWithCall(refund, ids, findRoutingKey(5)), registerEmptyResultHook(refund)) // It rejects refund.
		completeCall(t, caller, charge, 1, findRoutingKey(5))
		moveAllShards(t, oldOwner, newOwner)
		oldOwner.Stop()
		startNode(oldOwner, handleRefund, registerEmptyResultHook(refund))
		waitForRelease(t, oldOwner)
		require.Equal(t, []int{1}, listEffects(t, oldOwner, "refund"))
	})
}

func TestCallWithoutHookDelaysNoRelease(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		startNode(caller)
		startNode(newOwner, handleRefund)
		startNode(oldOwner, handleChargeWithCall(refund, make(chan callkernel.CallID, 1), findRoutingKey(5), callkernel.WithDelay(time.Hour)))
		completeCall(t, caller, charge, 1, findRoutingKey(5))
		assignAllShards(t, oldOwner, newOwner)
		waitForRelease(t, oldOwner)
	})
}

func TestRedriveIsRefusedAfterReleaseOfShardThatItsHookWrites(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		ids := make(chan callkernel.CallID, 1)
		startNode(caller, handleLong(book, func(context.Context, *callkernel.Run, int) error { return callkernel.Permanent(errTransient) }))
		startNode(newOwner)
		startNode(oldOwner, handleChargeWithCall(book, ids), registerEmptyResultHook(book))
		completeCall(t, caller, charge, 1, findRoutingKey(5))
		failed := oldOwner.WaitForState(receiveValue(t, ids), callkernel.StateFailed).CallID
		assignAllShards(t, oldOwner, newOwner)
		waitForRelease(t, oldOwner)
		require.ErrorContains(t, redriveCall(t, oldOwner, failed, callkernel.RedriveOptions{}).Err, "has released that shard")
	})
}

func TestOldOwnerAcceptsEachCallThatCancelsTimerAndLeavesHook(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		const timerCount = 3
		expiry := callkernel.NewTimer[int]("expiry")
		oldOwner.Config.RejectionTimeout = 24 * time.Hour // No generation begins.
		caller.Config.RejectionTimeout = 30 * time.Second
		startNode(caller, handleLong(book, func(context.Context, *callkernel.Run, int) error { return nil }))
		startNode(newOwner, handleRefund)
		startNode(oldOwner, registerEmptyResultHook(book), func(k *callkernel.Kernel) {
			charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
				_, err := expiry.Set(ctx, tx, time.Hour, request, callkernel.WithUniqueKey(strconv.Itoa(request)))
				return 2 * request, err
			})
			refund.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
				if _, err := expiry.CancelByKey(ctx, tx, strconv.Itoa(request)); err != nil {
					return 0, err
				}
				_, err := book.Call(ctx, tx, request)
				return 2 * request, err
			})
		})
		for index := range timerCount {
			completeCall(t, caller, charge, index, findRoutingKey(5))
		}
		moveAllShards(t, oldOwner, newOwner)
		for index := range timerCount {
			completeCall(t, caller, refund, index, findRoutingKey(5))
		}
		waitForRelease(t, oldOwner)
	})
}

func TestUnchangedDirectoryKeepsOldOwnerRejectingMethodThatSetsTimers(t *testing.T) {
	_, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	caller, oldOwner, newOwner := nodes[0], nodes[1], nodes[2]
	// Only oldOwner gets the new directory, so the caller offers each call to it.
	shared := oldOwner.Config.Directory
	separate, err := callkernel.NewDirectoryWithServices(shared.ListServices(), shared.ListInstances()...)
	require.NoError(t, err)
	oldOwner.Config.Directory = separate
	expiry := callkernel.NewTimer[int]("expiry")
	oldOwner.Config.RejectionTimeout = 24 * time.Hour // No generation begins.
	startNode(caller)
	startNode(newOwner)
	startNode(oldOwner, handleRefund, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			_, err := expiry.Set(ctx, tx, time.Hour, request)
			return 2 * request, err
		})
	})
	completeCall(t, caller, charge, 1, findRoutingKey(5))
	moveAllShards(t, oldOwner, newOwner)
	completeCall(t, caller, charge, 2, findRoutingKey(5))

	require.NoError(t, separate.Replace(separate.ListInstances()...))
	completeCall(t, caller, refund, 1, findRoutingKey(5)) // The old owner has scanned its timers again.
	id := kerneltest.Call(caller, charge, 3, findRoutingKey(5))
	var status callkernel.Status
	kerneltest.WaitUntil(t, "the call has finished or was rejected", func() bool {
		status = caller.GetStatus(id)
		return status.State == callkernel.StateDone || status.Err != nil
	})
	require.Equal(t, callkernel.CodeWrongShard, callkernel.GetCode(status.Err))
}
