package apitest_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRedriveThatExpiresBeforeItsHandlerCanBeRedriven(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		decline, executionCount := declineOnce(), 0
		instance := sim.AddInstance("payments-1", "payments", func(_ context.Context, k *callkernel.Kernel) error {
			charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
				_, err := callkernel.Do(ctx, run, "charge", func(context.Context) (bool, error) {
					executionCount++
					return true, nil
				})
				return nil, errors.Join(err, decline())
			})
			charge.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
				return nil, errors.Join(sim.SleepContext(ctx, time.Minute), callkernel.ErrEffectKept)
			})
			return nil
		})
		sim.Start()
		require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			var id callkernel.CallID
			for _, expectedErr := range []error{errDeclined, callkernel.ErrDeadlineExceeded, nil} {
				require.NoError(t, k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
					if id.IsZero() {
						id, err = charge.Call(ctx, tx, 1, callkernel.WithTimeout(10*time.Second))
					} else {
						id, err = tx.Redrive(ctx, id, callkernel.RedriveOptions{})
					}
					return err
				}))
				_, err := charge.Wait(ctx, k, id)
				require.ErrorIs(t, err, expectedErr)
				var redrivableID callkernel.CallID
				for status, err := range k.FindCalls(ctx, callkernel.CallFilter{Redrivable: true}) {
					require.NoError(t, err)
					redrivableID = status.CallID
				}
				require.Equal(t, expectedErr != nil, redrivableID == id)
				require.NoError(t, sim.SleepContext(ctx, 30*time.Second))
			}
			return nil
		}))
		require.Equal(t, 1, executionCount)
	})
}

func TestRedriveIsRefusedIfFailedCompensationOfAnotherInstanceHasExpired(t *testing.T) {
	s, submittedIDs, decline := newForwardingService(t, 3), make(chan callkernel.CallID, 16), declineOnce()
	releaseLarge := callkernel.NewMethod[[]byte, int]("payments", "release-large", callkernel.WithOptionalRoutingKey())
	service := directory.Service{Name: "payments", Instances: 3}
	for index := range s.configs {
		config := &s.configs[index]
		config.FailureRetentionBytes, config.Retention, config.IdempotencyKeyRetention = 64<<10, 100*time.Millisecond, 100*time.Millisecond
	}
	s.startNodes(allNodes, func(k *callkernel.Kernel) {
		reserve.Handle(k, func(context.Context, *callkernel.Run, int) (intCommit, error) { return nil, decline() })
		releaseLarge.HandleTx(k, func(context.Context, *callkernel.Tx, []byte) (int, error) {
			return 0, callkernel.Permanent(errDeclined)
		})
		reserve.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
			for index := 0; ; index++ { // It ends at the first key of another instance.
				key := fmt.Sprint("release-", index)
				if service.GetOwner(callkernel.GetShard(key)) != k.Instance().Name {
					id, err := releaseLarge.Submit(ctx, s.nodes[0], key, make([]byte, 64<<10))
					submittedIDs <- id
					return nil, err
				}
			}
		})
	})
	s.waitForKernelCounts(3, 1, 1, 1)
	s.waitForLatestFormat()
	id, err := reserve.Submit(s.ctx, s.nodes[0], "key", 1)
	require.NoError(t, err)
	releaseID := receiveValue(t, submittedIDs)
	s.waitUntil("the compensation has expired", func() bool {
		_, err := s.nodes[0].GetStatus(s.ctx, releaseID)
		return errors.Is(err, callkernel.ErrExpired)
	})
	_, err = reserve.WaitAt(s.ctx, s.nodes[0], s.redriveCall(id))
	require.ErrorIs(t, err, callkernel.ErrRedriveRefused)
	require.ErrorContains(t, err, releaseID.String())
}

func TestDoneCompensationsDoNotEvictFailedCall(t *testing.T) {
	_, parent, callee := newPair(t)
	parent.Config.FailureRetentionBytes, parent.Config.Retention = 32<<10, time.Millisecond
	const refundCount = 1000
	startNode(callee, handleRefund, handleLong(charge, func(context.Context, *callkernel.Run, int) error { return callkernel.Permanent(errDeclined) }))
	startNode(parent, handleLong(book, func(context.Context, *callkernel.Run, int) error { return callkernel.Permanent(errDeclined) }),
		func(k *callkernel.Kernel) {
			book.OnAbort(k, func(context.Context, *callkernel.AbortedRun, int) (callkernel.TxFunc, error) {
				return func(ctx context.Context, tx *callkernel.Tx) (err error) {
					for index := 0; index < refundCount && err == nil; index++ {
						_, err = refund.Call(ctx, tx, index, callkernel.WithIdempotencyKey(fmt.Sprint("refund-", index)))
					}
					return err
				}, nil
			})
		})
	failedID := parent.WaitForState(kerneltest.Call(parent, charge, 1), callkernel.StateFailed).CallID
	kerneltest.Call(parent, book, 1)
	kerneltest.WaitUntil(t, "all refunds are done", func() bool {
		return len(listEffects(t, callee, "refund")) == refundCount &&
			len(findCallIDs(t, parent, callkernel.CallFilter{States: []callkernel.State{callkernel.StatePending, callkernel.StateRunning}})) == 0
	})
	laterID := kerneltest.Call(parent, refund, 1)
	kerneltest.WaitUntil(t, "a later call has expired", func() bool {
		_, err := parent.Kernel.GetStatus(t.Context(), laterID)
		return errors.Is(err, callkernel.ErrExpired)
	})
	require.Equal(t, callkernel.StateFailed, parent.GetStatus(failedID).State)
}

func TestRedriveFindsDoneCompensationOfAnotherInstanceAfterRetention(t *testing.T) {
	s, submittedKeys, decline := newForwardingService(t, 3), make(chan string, 16), declineOnce()
	var attemptCount atomic.Int32
	service := directory.Service{Name: "payments", Instances: 3}
	for index := range s.configs {
		s.configs[index].Retention, s.configs[index].IdempotencyKeyRetention = 100*time.Millisecond, 100*time.Millisecond
	}
	listKeys := func(owner string, isOwned bool) (keys []string) {
		for index := 0; len(keys) < 2; index++ {
			if key := fmt.Sprint("release-", index); (service.GetOwner(callkernel.GetShard(key)) == owner) == isOwned {
				keys = append(keys, key)
			}
		}
		return keys
	}
	s.startNodes(allNodes, func(k *callkernel.Kernel) {
		reserve.Handle(k, func(context.Context, *callkernel.Run, int) (intCommit, error) {
			attemptCount.Add(1)
			return nil, decline()
		})
		release.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil })
		reserve.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
			key := listKeys(k.Instance().Name, false)[0]
			_, err := release.SubmitAndWait(ctx, s.nodes[0], key, 1)
			submittedKeys <- key
			return nil, err
		})
	})
	s.waitForKernelCounts(3, 1, 1, 1)
	s.waitForLatestFormat()
	id, err := reserve.Submit(s.ctx, s.nodes[0], "key", 1)
	require.NoError(t, err)
	owner := service.GetOwner(callkernel.GetShard(receiveValue(t, submittedKeys)))
	laterID, err := release.Submit(s.ctx, s.nodes[0], listKeys(owner, true)[1], 1)
	require.NoError(t, err)
	s.waitUntil("a later call of that instance has expired", func() bool {
		_, err := s.nodes[0].GetStatus(s.ctx, laterID)
		return errors.Is(err, callkernel.ErrExpired)
	})
	_, err = reserve.WaitAt(s.ctx, s.nodes[0], s.redriveCall(id))
	if !errors.Is(err, callkernel.ErrExpired) { // A done call can expire before the wait. FailureRetention keeps a refused one.
		require.NoError(t, err)
	}
	require.Greater(t, attemptCount.Load(), int32(1), "the handler of the re-drive must have run")
}

func TestForcedRedriveThatNeverStartedNeedsForceAgain(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		decline, executionCount := declineOnce(), 0
		instance := sim.AddInstance("payments-1", "payments", func(_ context.Context, k *callkernel.Kernel) error {
			charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
				_, err := callkernel.Do(ctx, run, "charge", func(context.Context) (bool, error) {
					executionCount++
					return true, nil
				})
				return nil, errors.Join(err, decline())
			})
			release.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
				return nil, run.Sleep(ctx, "block-ordering-key", time.Minute)
			})
			return nil
		})
		sim.Start()
		require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			orderingKey := callkernel.WithOrderingKey("customer")
			var id, blockerID callkernel.CallID
			require.NoError(t, k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
				if id, err = charge.Call(ctx, tx, 1, orderingKey, callkernel.WithTimeout(10*time.Second)); err == nil {
					blockerID, err = release.Call(ctx, tx, 1, orderingKey)
				}
				return err
			}))
			_, err := charge.Wait(ctx, k, id)
			require.ErrorIs(t, err, errDeclined)
			redriveAndWait := func(force bool) error {
				if err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					newID, err := tx.Redrive(ctx, id, callkernel.RedriveOptions{Force: force})
					id = cmp.Or(newID, id)
					return err
				}); err != nil {
					return err
				}
				_, err := charge.Wait(ctx, k, id)
				return err
			}
			for range 2 {
				require.ErrorIs(t, redriveAndWait(true), callkernel.ErrDeadlineExceeded)
			}
			_, err = release.Wait(ctx, k, blockerID)
			require.NoError(t, err)
			require.ErrorContains(t, redriveAndWait(false), "--force")
			require.Equal(t, 1, executionCount)
			return redriveAndWait(true)
		}))
		require.Equal(t, 2, executionCount)
	})
}

// The callee has no handler for refund, so only a timer of the running caller can end these calls.
func TestCompensationAndItsRedriveExpireWithoutRestart(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		const refundTimeout = 10 * time.Second
		var refundID callkernel.CallID
		sim.AddInstance("payments-1", "payments", func(_ context.Context, k *callkernel.Kernel) error {
			charge.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil })
			return nil
		})
		caller := sim.AddInstance("booking-1", "booking", func(_ context.Context, k *callkernel.Kernel) error {
			book.Handle(k, func(ctx context.Context, run *callkernel.Run, request int) (intCommit, error) {
				_, err := charge.RunChild(ctx, run, "charge", request)
				return nil, cmp.Or(err, callkernel.Permanent(errDeclined))
			})
			charge.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.Result[int, int]) (err error) {
				refundID, err = refund.Call(ctx, tx, 1, callkernel.WithTimeout(refundTimeout))
				return err
			})
			return nil
		})
		sim.Start()
		require.NoError(t, caller.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			require.NoError(t, k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := book.Call(ctx, tx, 1)
				return err
			}))
			requireExpiry := func(id *callkernel.CallID) {
				require.NoError(t, sim.SleepContext(ctx, refundTimeout/2))
				status, err := k.GetStatus(ctx, *id)
				require.NoError(t, err)
				require.Equal(t, callkernel.StatePending, status.State)
				require.NoError(t, sim.SleepContext(ctx, refundTimeout))
				status, err = k.GetStatus(ctx, *id)
				require.NoError(t, err)
				require.Equal(t, callkernel.StateCancelled, status.State)
				_, err = refund.Wait(ctx, k, *id)
				require.ErrorIs(t, err, callkernel.ErrDeadlineExceeded)
			}
			requireExpiry(&refundID)
			var redriveID callkernel.CallID
			require.NoError(t, k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
				redriveID, err = tx.Redrive(ctx, refundID, callkernel.RedriveOptions{})
				return err
			}))
			requireExpiry(&redriveID)
			return nil
		}))
	})
}
