package apitest_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// assignAllShards gives every shard to newOwner in the directory that oldOwner uses.
func assignAllShards(t *testing.T, oldOwner, newOwner *kerneltest.Node) {
	kerneltest.WaitUntil(t, "the first claim of the new owner has ended", func() bool { return newOwner.GetStats().OwnedShards != "" })
	entries := oldOwner.Config.Directory.ListInstances()
	entries[1].Shards, entries[2].Shards = "", "0-1023"
	require.NoError(t, oldOwner.Config.Directory.Replace(entries...))
}

// moveAllShards is assignAllShards for an oldOwner that has to delay the release.
func moveAllShards(t *testing.T, oldOwner, newOwner *kerneltest.Node) {
	assignAllShards(t, oldOwner, newOwner)
	waitForProblem(t, oldOwner, "are released when their open runs have finished")
}

// runWithEachRollout runs test once with a directory that all instances share, and once with a separate one for oldOwner.
func runWithEachRollout(t *testing.T, test func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node)) {
	t.Parallel()
	for _, isShared := range []bool{true, false} {
		t.Run(fmt.Sprint("shared directory=", isShared), func(t *testing.T) {
			_, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
			if shared := nodes[1].Config.Directory; !isShared {
				var err error
				nodes[1].Config.Directory, err = callkernel.NewDirectoryWithServices(shared.ListServices(), shared.ListInstances()...)
				require.NoError(t, err)
			}
			test(t, nodes[0], nodes[1], nodes[2])
		})
	}
}

func TestRunInMovingShardQueriesAndCallsMovingShards(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		blocker := newLatch()
		handleEcho := func(k *callkernel.Kernel) {
			echoText.Handle(k, func(_ context.Context, _ *callkernel.Tx, text string) (string, error) { return text, nil })
		}
		startNode(caller)
		startNode(newOwner, handleEcho, handleRefund)
		startNode(oldOwner, handleEcho, handleRefund, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
			err := blocker.blockAttempt(ctx, run, request)
			for _, shard := range []int{5, 6} {
				if err == nil {
					_, err = echoText.Run(ctx, oldOwner.Kernel, findPrefixedKey("key", shard), "text")
				}
				if err == nil {
					_, err = refund.RunChild(ctx, run, fmt.Sprint("refund-", shard), request, findRoutingKey(shard))
				}
			}
			return err
		}))
		id := kerneltest.Call(caller, charge, 1, findRoutingKey(5))
		receiveValue(t, blocker.arrivals)
		moveAllShards(t, oldOwner, newOwner)
		blocker.release()
		requireDone(t, caller, charge, id, 1)
	})
}

func TestOldOwnerAcceptsCallThatMaySendAwaitedSignal(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		approval, ids := callkernel.NewSignal[int]("approval"), make(chan callkernel.CallID, 1)
		caller.Config.RejectionTimeout = 30 * time.Second
		startNode(caller)
		startNode(newOwner, handleCharge, handleRefund)
		startNode(oldOwner, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
			_, err := approval.Wait(ctx, run, "approval")
			return err
		}), func(k *callkernel.Kernel) {
			refund.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
				id := <-ids
				ids <- id
				return request, approval.Send(ctx, tx, id, request)
			})
		})
		id := kerneltest.Call(oldOwner, charge, 1, findRoutingKey(5))
		ids <- id
		oldOwner.WaitForStatus(id, func(status callkernel.Status) bool { return status.State == callkernel.StateRunning })
		moveAllShards(t, oldOwner, newOwner)
		later := kerneltest.Call(caller, charge, 2, findRoutingKey(5))
		require.ErrorIs(t, caller.WaitForStatus(later, hasError).Err, callkernel.ErrWrongShard)
		kerneltest.Call(caller, refund, 1, findRoutingKey(5))
		requireDone(t, oldOwner, charge, id, 1)
		kerneltest.WaitUntil(t, "the shard is released", func() bool { return oldOwner.GetStats().OwnedShards == "" })
	})
}

func TestOldOwnerAcceptsCompensationThatRedriveWaitsFor(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		blocker := newLatch()
		startNode(caller, handleWithChild(book, refund, blocker, findRoutingKey(5)))
		startNode(newOwner, handleRefund)
		startNode(oldOwner, handleRefund, failFirstCharge(), func(k *callkernel.Kernel) {
			charge.OnAbort(k, func(_ context.Context, _ *callkernel.AbortedRun, request int) (callkernel.TxFunc, error) {
				return func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := book.Call(ctx, tx, request)
					return err
				}, nil
			})
		})
		id := redriveCall(t, caller, failCharge(caller, findRoutingKey(5)), callkernel.RedriveOptions{}).NewCallID
		receiveValue(t, blocker.arrivals)
		caller.WaitForStatus(id, isSuspended)
		moveAllShards(t, oldOwner, newOwner)
		blocker.release()
		requireDone(t, caller, charge, id, 7)
	})
}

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

func TestOldOwnerRejectsNewParentOfRunThatWaitsForSignal(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		approval, childIDs := callkernel.NewSignal[int]("approval"), make(chan callkernel.CallID, 16)
		startNode(caller)
		startNode(newOwner, handleCharge, handleRefund)
		startNode(oldOwner, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
			if request != 1 {
				return nil
			}
			_, err := refund.RunChild(ctx, run, "refund", request, findRoutingKey(5))
			return err
		}), handleLong(refund, func(ctx context.Context, run *callkernel.Run, _ int) error {
			childIDs <- run.Info().CallID
			_, err := approval.Wait(ctx, run, "approval")
			return err
		}))
		kerneltest.Call(caller, charge, 1, findRoutingKey(5))
		oldOwner.WaitForState(receiveValue(t, childIDs), callkernel.StateRunning)
		moveAllShards(t, oldOwner, newOwner)
		later := kerneltest.Call(caller, charge, 2, findRoutingKey(5))
		status := caller.WaitForStatus(later, func(status callkernel.Status) bool { return hasError(status) || status.State.IsFinal() })
		require.ErrorIs(t, status.Err, callkernel.ErrWrongShard)
	})
}

func TestOldOwnerAcceptsSenderOfSignalForRemoteChild(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		approval, childIDs := callkernel.NewSignal[int]("approval"), make(chan callkernel.CallID, 16)
		oldOwner.Config.RejectionTimeout = time.Hour
		caller.Config.RejectionTimeout = 30 * time.Second
		startNode(caller, handleLong(book, func(ctx context.Context, run *callkernel.Run, _ int) error {
			childIDs <- run.Info().CallID
			_, err := approval.Wait(ctx, run, "approval")
			return err
		}))
		startNode(newOwner, handleRefund)
		var childID atomic.Pointer[callkernel.CallID]
		startNode(oldOwner, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
			_, err := book.RunChild(ctx, run, "book", request)
			return err
		}), func(k *callkernel.Kernel) {
			refund.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
				return request, approval.Send(ctx, tx, *childID.Load(), request)
			})
		})
		id := kerneltest.Call(caller, charge, 1, findRoutingKey(5))
		received := receiveValue(t, childIDs)
		childID.Store(&received)
		moveAllShards(t, oldOwner, newOwner)
		kerneltest.Call(caller, refund, 1, findRoutingKey(5))
		requireDone(t, caller, charge, id, 1)
		waitForRelease(t, oldOwner)
	})
}

func TestOldOwnerAcceptsSenderOfSameMethodAfterStall(t *testing.T) {
	runWithEachRollout(t, func(t *testing.T, caller, oldOwner, newOwner *kerneltest.Node) {
		approval := callkernel.NewSignal[int]("approval")
		oldOwner.Config.RejectionTimeout, caller.Config.RejectionTimeout = time.Minute, time.Minute
		var waiterID atomic.Pointer[callkernel.CallID]
		startNode(caller)
		startNode(newOwner, handleCharge)
		startNode(oldOwner, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
			if request == 1 {
				_, err := approval.Wait(ctx, run, "approval")
				return err
			}
			return oldOwner.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				return approval.Send(ctx, tx, *waiterID.Load(), request)
			})
		}))
		id := kerneltest.Call(oldOwner, charge, 1, findRoutingKey(5))
		waiterID.Store(&id)
		oldOwner.WaitForState(id, callkernel.StateRunning)
		moveAllShards(t, oldOwner, newOwner)
		kerneltest.Call(caller, charge, 2, findRoutingKey(5))
		requireDone(t, oldOwner, charge, id, 1)
		waitForRelease(t, oldOwner)
	})
}
