package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRedriveWaitsForCompensationOfAnotherInstance(t *testing.T) {
	checkRedriveWaitsForRemoteRelease(t, release)
}

func TestRedriveWaitsForCallOfResultHookAtAnotherInstance(t *testing.T) {
	checkRedriveWaitsForRemoteRelease(t, voidReservation)
}

// voidReservation has an OnResult hook that calls release.
var voidReservation = callkernel.NewMethod[int, int]("payments", "void", callkernel.WithOptionalRoutingKey())

func handleVoid(k *callkernel.Kernel, abortedKernel *atomic.Pointer[callkernel.Kernel], releaseIDs chan<- callkernel.CallID) {
	voidReservation.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil })
	voidReservation.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, _ intResult) error {
		if abortedKernel.Load() == k {
			return nil
		}
		id, err := release.Call(ctx, tx, 1, callkernel.WithAnyInstance())
		releaseIDs <- id
		return err
	})
}

func (s *forwardingService) redriveCall(id callkernel.CallID) (newID callkernel.CallID) {
	s.waitUntil("the instance of the call re-drives it", func() bool {
		for _, node := range s.nodes {
			for _, k := range node.ListKernels() {
				if results, err := k.RedriveCalls(s.ctx, []callkernel.CallID{id}, callkernel.RedriveOptions{}); err == nil && !results[0].NewCallID.IsZero() {
					newID = results[0].NewCallID
				}
			}
		}
		return !newID.IsZero()
	})
	return newID
}

// checkRedriveWaitsForRemoteRelease lets OnAbort submit compensation to another instance.
func checkRedriveWaitsForRemoteRelease(t *testing.T, compensation intMethod) {
	s, releaseIDs, blocker := newForwardingService(t, 3), make(chan callkernel.CallID, 16), newLatch()
	submittedIDs := make(chan callkernel.CallID, 16)
	if compensation == release {
		releaseIDs = submittedIDs
	}
	var abortedKernel atomic.Pointer[callkernel.Kernel]
	declineReserve, declineRelease := declineOnce(), declineOnce()
	for index := range s.configs {
		s.configs[index].ResultHooks = []callkernel.AnyMethod{voidReservation}
	}
	s.startNodes(allNodes, func(k *callkernel.Kernel) {
		reserve.Handle(k, func(context.Context, *callkernel.Run, int) (intCommit, error) { return nil, declineReserve() })
		release.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
			if run.Info().Caller == run.Info().Metadata["hook"] {
				return nil, nil
			}
			return nil, errors.Join(blocker.blockAttempt(ctx, run, 0), declineRelease())
		})
		handleVoid(k, &abortedKernel, releaseIDs)
		reserve.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
			abortedKernel.Store(k)
			for index := 0; ; index++ { // It ends at the first key of another instance.
				id, err := compensation.Submit(ctx, s.nodes[0], fmt.Sprint("release-", index), 1, callkernel.WithMetadata("hook", k.Instance().Name))
				if err != nil {
					return nil, err
				}
				if _, err := k.GetStatus(ctx, id); errors.Is(err, callkernel.ErrUnknownCall) {
					submittedIDs <- id
					return nil, nil
				}
			}
		})
	})
	s.waitForKernelCounts(3, 1, 1, 1)
	s.waitForLatestFormat()
	waitForStatus := func(id callkernel.CallID, acceptsError bool) (status callkernel.Status) {
		s.waitUntil("the call ends or has an error", func() bool {
			status, _ = s.nodes[0].GetStatus(s.ctx, id)
			return status.State.IsFinal() || acceptsError && status.Err != nil
		})
		return status
	}
	redriveFailedCall := func(id callkernel.CallID) callkernel.CallID {
		require.Equal(t, callkernel.StateFailed, waitForStatus(id, false).State)
		return s.redriveCall(id)
	}
	id, err := reserve.Submit(s.ctx, s.nodes[0], "key", 1)
	require.NoError(t, err)
	releaseID := receiveValue(t, releaseIDs)
	id = redriveFailedCall(id)
	require.ErrorContains(t, waitForStatus(id, true).Err, "the re-drive waits")
	blocker.release()
	refusal := waitForStatus(id, false).Err
	require.ErrorIs(t, refusal, callkernel.ErrRedriveRefused)
	require.ErrorContains(t, refusal, releaseID.String())
	redriveFailedCall(releaseID)
	require.Equal(t, callkernel.StateDone, waitForStatus(redriveFailedCall(id), false).State)
}

func TestRedriveRepeatsCompensatedChildAtInstanceOfItsFollower(t *testing.T) {
	var hasOutageEnded atomic.Bool
	caller, _ := startShardedService(t, handleRefund, handleLong(charge, func(context.Context, *callkernel.Run, int) error {
		if hasOutageEnded.Load() {
			return nil
		}
		return callkernel.Permanent(errDeclined)
	}))
	caller.Stop()
	startNode(caller, handleLong(book, func(ctx context.Context, run *callkernel.Run, request int) error {
		hold, err := refund.CallChild(ctx, run, "hold", request, callkernel.WithAnyInstance())
		if err == nil {
			_, err = hold.Wait(ctx)
		}
		if err == nil {
			_, err = charge.RunChild(ctx, run, "confirm", request, callkernel.WithSameInstanceAs(hold.ID()))
		}
		return err
	}), func(k *callkernel.Kernel) {
		refund.OnCompensate(k, func(context.Context, *callkernel.Tx, intResult) error { return nil })
	})
	ids := make([]callkernel.CallID, 21) // Each repeated hold could choose either instance.
	for index := range ids {
		ids[index] = caller.WaitForState(kerneltest.Call(caller, book, index), callkernel.StateFailed).CallID
	}
	hasOutageEnded.Store(true)
	for index, id := range ids {
		requireDone(t, caller, book, redriveCall(t, caller, id, callkernel.RedriveOptions{}).NewCallID, index)
	}
}

func TestRedriveOfKeyedCallOutlastsRetention(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		decline := declineOnce()
		instance := sim.AddInstance("payments-1", "payments", func(_ context.Context, k *callkernel.Kernel) error {
			charge.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, decline() })
			return nil
		})
		sim.Start()
		var id callkernel.CallID
		for range 2 {
			require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
					if id.IsZero() {
						id, err = charge.Call(ctx, tx, 1, callkernel.WithIdempotencyKey("key"))
					} else {
						id, err = tx.Redrive(ctx, id, callkernel.RedriveOptions{})
					}
					return err
				})
			}))
			sim.Sleep(3 * time.Hour)
		}
		require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			_, err := charge.Wait(ctx, k, id)
			return err
		}))
	})
}
