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
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestChildIDRepeatsNoChildThatFallbackReplaced(t *testing.T) {
	_, parent, _ := newPair(t)
	startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
		card, err := charge.CallChild(ctx, run, "card", 1)
		if err == nil {
			_, err = parent.Kernel.GetStatus(ctx, card.ID())
		}
		if err == nil {
			err = deferChild(ctx, run, card)
		}
		if err != nil {
			return err
		}
		return run.ReportProgress(ctx, "replaced "+card.ID().String())
	}))
	requireDone(t, parent, book, redriveFailedBooking(t, parent), 1)
	require.Len(t, findCallIDs(t, parent, callkernel.CallFilter{Method: charge.String()}), 1)
}

func receiveThreeApprovals(payloads chan<- []int) registration {
	return handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) (err error) {
		received := make([]int, 3)
		for index := 0; index < len(received) && err == nil; index++ {
			if received[index], err = approval.Wait(ctx, run, fmt.Sprint("approval-", index)); err == nil {
				err = run.ReportProgress(ctx, "approved")
			}
		}
		if err == nil {
			payloads <- received
		}
		return err
	})
}

func TestRepeatedChildReceivesEachSignalOnce(t *testing.T) {
	t.Parallel()
	for name, hasStarted := range map[string]bool{"child had started": true, "child was never sent": false} {
		t.Run(name, func(t *testing.T) {
			_, parent, callee := newPair(t)
			blocker, payloads := newLatch(), make(chan []int, 1)
			startNode(callee, receiveThreeApprovals(payloads))
			startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
				var delay time.Duration
				if !hasStarted && run.IdempotencyKey() == run.Info().CallID.String() {
					delay = time.Hour
				}
				child, err := charge.CallChild(ctx, run, "card", 1, callkernel.WithDelay(delay))
				sendSignal := func(payload int) step {
					return func(ctx context.Context, run *callkernel.Run) error {
						_, err := callkernel.Do(ctx, run, fmt.Sprint("signal-", payload), func(ctx context.Context) (bool, error) {
							return true, parent.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
								return approval.Send(ctx, tx, child.ID(), payload)
							})
						})
						return err
					}
				}
				for _, next := range []step{sendSignal(1), newBlockingStep(blocker), sendSignal(2), failFirstRunAfterEffect, sendSignal(3)} {
					if err == nil {
						err = next(ctx, run)
					}
				}
				if err == nil {
					_, err = child.Wait(ctx)
				}
				return err
			}))
			id := kerneltest.Call(parent, book, 1)
			receiveValue(t, blocker.arrivals)
			if hasStarted {
				parent.WaitForStatus(findCallIDs(t, parent, callkernel.CallFilter{Method: charge.String()})[0], hasProgress)
			}
			callee.Stop()
			blocker.release()
			parent.WaitForState(id, callkernel.StateFailed)
			callee.Start()
			redriveCall(t, parent, id, callkernel.RedriveOptions{})
			require.Equal(t, []int{1, 2, 3}, receiveValue(t, payloads))
		})
	}
}

// selectRunKey returns a routing key whose shard differs between the first run and its re-drive.
func selectRunKey(run *callkernel.Run) callkernel.CallOption {
	return callkernel.WithRoutingKey(fmt.Sprint("is-first-run-", run.IdempotencyKey() == run.Info().CallID.String()))
}

func TestRepeatedChildKeepsItsEffectsUnderAnotherShard(t *testing.T) {
	startFailingBooking(t, func(ctx context.Context, run *callkernel.Run) error {
		_, err := chargeAndMail.RunChild(ctx, run, "pay", 1, selectRunKey(run))
		return err
	}).redriveAfterOutage(t).requireDone(t, 1)
}

func TestDetachedChildOfFailedRunDoesNotBecomeRedrivable(t *testing.T) {
	t.Parallel()
	for name, isReplaced := range map[string]bool{"replaced": true, "omitted": false} {
		t.Run(name, func(t *testing.T) {
			booking := startFailingBooking(t, func(ctx context.Context, run *callkernel.Run) (err error) {
				if isReplaced || run.IdempotencyKey() == run.Info().CallID.String() {
					_, err = chargeUnreliably.RunChild(ctx, run, "pay", 1, selectRunKey(run), callkernel.WithDetached())
				}
				return err
			}).redriveAfterOutage(t)
			requireDone(t, booking.parent, book, booking.id, 1)
			require.Empty(t, findCallIDs(t, booking.parent, callkernel.CallFilter{Redrivable: true}))
		})
	}
}

func TestRepeatedChildInheritsResubmissionMark(t *testing.T) {
	const markKey = "callkernel-resubmitted"
	marks, decline := make(chan string, 2), declineOnce()
	_, parent, callee := newPair(t)
	startNode(callee, handleLong(charge, func(_ context.Context, run *callkernel.Run, _ int) error {
		marks <- run.Info().Metadata[markKey]
		return decline()
	}))
	startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
		var options []callkernel.CallOption
		if run.IdempotencyKey() == run.Info().CallID.String() { // ResolveCall adds this to a call that is sent again.
			options = append(options, callkernel.WithMetadata(markKey, "1"))
		}
		_, err := charge.RunChild(ctx, run, "reserve", 1, options...)
		return err
	}))
	redriveFailedBooking(t, parent)
	require.Equal(t, []string{"1", "1"}, []string{receiveValue(t, marks), receiveValue(t, marks)})
}

func TestSecondWaitForChildIgnoresEndedContext(t *testing.T) {
	waitErrors := make(chan error, 1)
	_, parent, callee := newPair(t)
	startNode(callee, handleCharge)
	startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
		child, err := charge.CallChild(ctx, run, "card", 1)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(ctx)
		_, firstErr := child.Wait(ctx)
		cancel()
		_, secondErr := child.Wait(ctx)
		waitErrors <- errors.Join(firstErr, secondErr)
		return nil
	}))
	kerneltest.Call(parent, book, 1)
	require.NoError(t, receiveValue(t, waitErrors))
}

func TestSecondRedriveKeepsChildThatFirstKept(t *testing.T) {
	var hasFailed atomic.Bool
	decline, declineRedrive := declineOnce(), declineOnce()
	_, parent, callee := newPair(t)
	startNode(callee, handleLong(charge, func(context.Context, *callkernel.Run, int) error { return decline() }))
	startNode(parent, func(k *callkernel.Kernel) {
		charge.OnResult(k, func(context.Context, *callkernel.Tx, intResult) error {
			hasFailed.Store(true)
			return nil
		})
	}, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
		card, err := charge.CallChild(ctx, run, "card", 1)
		kerneltest.WaitUntil(t, "the child has failed", hasFailed.Load)
		if err = errors.Join(err, failFirstRunAfterEffect(ctx, run)); err != nil {
			return err
		}
		err = updateInStep(ctx, run, parent.Kernel, func(ctx context.Context, tx *callkernel.Tx) error { // A fallback for the failure that it reads.
			_, err := tx.GetStatus(ctx, card.ID())
			return err
		})
		if err = errors.Join(err, declineRedrive()); err == nil {
			_, _ = card.Wait(ctx)
		}
		return err
	}))
	id := parent.WaitForState(redriveFailedBooking(t, parent), callkernel.StateFailed).CallID
	requireDone(t, parent, book, redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID, 1)
	require.Len(t, findCallIDs(t, parent, callkernel.CallFilter{Method: charge.String()}), 1)
}

func TestRedriveIsSuspendedIfFailedChildWithEffectsChangesItsMethod(t *testing.T) {
	booking := startFailingBooking(t, newChildStep(chargeAndMail, "pay", 1))
	booking.parent.WaitForState(booking.id, callkernel.StateFailed)
	booking.deployRelease(newChildStep(charge, "pay", 2))
	status := booking.parent.WaitForStatus(booking.redriveAfterOutage(t).id, func(status callkernel.Status) bool {
		return status.State.IsFinal() || status.Attempt > 0 && status.Err != nil
	})
	require.ErrorIs(t, status.Err, callkernel.ErrSuspended)
	require.Equal(t, []int{1}, listEffects(t, booking.callee, "charge"))
}

// requireSignalsInEachRun re-drives a booking. Unless isUndone, the Do that has signalled the compensated child stands, so that is refused.
func requireSignalsInEachRun(t *testing.T, parent *kerneltest.Node, payloads chan []int, isUndone bool) {
	t.Helper()
	id := kerneltest.Call(parent, book, 1)
	for runIndex := range cap(payloads) {
		if runIndex > 0 {
			id = redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID
		}
		if status := parent.WaitForState(id, callkernel.StateFailed); runIndex == 0 || isUndone {
			require.Equal(t, []int{1, 2, 3}, receiveValue(t, payloads))
		} else {
			require.ErrorIs(t, status.Err, callkernel.ErrRedriveRefused)
		}
	}
}

func TestCompensatedChildReceivesEachSignalOnceInEachRedrive(t *testing.T) {
	t.Parallel()
	for name, hasAbortHook := range map[string]bool{"steps that stand": false, "steps that OnAbort undoes": true} {
		t.Run(name, func(t *testing.T) {
			_, parent, callee := newPair(t)
			payloads := make(chan []int, 3)
			startNode(callee, receiveThreeApprovals(payloads))
			startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
				child, err := charge.CallChild(ctx, run, "card", 1)
				if err != nil {
					return err
				}
				sendSignal := func(ctx context.Context, payload int) error {
					return parent.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
						return approval.SendWithKey(ctx, tx, child.ID(), fmt.Sprint(payload), payload)
					})
				}
				if err := sendSignal(ctx, 1); err != nil {
					return err
				}
				if _, err := callkernel.Do(ctx, run, "approve", func(ctx context.Context) (bool, error) {
					return true, errors.Join(sendSignal(ctx, 2), sendSignal(ctx, 3))
				}); err != nil {
					return err
				}
				if _, err := child.Wait(ctx); err != nil {
					return err
				}
				return callkernel.Permanent(errDeclined)
			}), func(k *callkernel.Kernel) {
				charge.OnCompensate(k, func(context.Context, *callkernel.Tx, callkernel.Result[int, int]) error { return nil })
				if hasAbortHook {
					book.OnAbort(k, func(context.Context, *callkernel.AbortedRun, int) (callkernel.TxFunc, error) { return nil, nil })
				}
			})
			requireSignalsInEachRun(t, parent, payloads, hasAbortHook)
		})
	}
}

type childWait func(ctx context.Context, k *callkernel.Kernel, run *callkernel.Run, request int) error

func TestRefusedChildFailsParentWithoutFallback(t *testing.T) {
	runChild := func(ctx context.Context, _ *callkernel.Kernel, run *callkernel.Run, request int) error {
		_, err := charge.RunChild(ctx, run, "charge", request)
		return err
	}
	t.Run("plain error", func(t *testing.T) { checkRefusedChildFailsParent(t, runChild, func(err error) error { return err }) })
	for name, waitForChild := range map[string]childWait{
		"RunChild": runChild,
		"goroutine": func(ctx context.Context, k *callkernel.Kernel, run *callkernel.Run, request int) error {
			child, err := charge.CallChild(ctx, run, "charge", request)
			if err != nil {
				return err
			}
			result := make(chan error)
			go func() {
				_, err := charge.Wait(ctx, k, child.ID())
				result <- err
			}()
			return <-result
		},
		"goroutine during a sleep": func(ctx context.Context, k *callkernel.Kernel, run *callkernel.Run, request int) error {
			child, err := charge.CallChild(ctx, run, "charge", request)
			if err != nil {
				return err
			}
			sleepContext, cancelSleep := context.WithCancel(ctx)
			result := make(chan error, 1)
			go func() {
				defer cancelSleep()
				_, err := charge.Wait(ctx, k, child.ID())
				result <- err
			}()
			_ = run.Sleep(sleepContext, "sleep", time.Hour)
			return <-result
		},
		"step": func(ctx context.Context, k *callkernel.Kernel, run *callkernel.Run, request int) error {
			child, err := charge.CallChild(ctx, run, "charge", request)
			if err != nil {
				return err
			}
			_, err = callkernel.Do(ctx, run, "wait", func(ctx context.Context) (int, error) {
				response, err := charge.Wait(ctx, k, child.ID())
				return response, callkernel.Permanent(err)
			})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) { checkRefusedChildFailsParent(t, waitForChild, callkernel.Permanent) })
	}
}

func checkRefusedChildFailsParent(t *testing.T, waitForChild childWait, wrapError func(error) error) {
	t.Helper()
	undo, declineUndo := callkernel.NewMethod[int, int]("payments", "undo"), declineOnce()
	var fallbackCount, activeCount atomic.Int32
	_, caller, callee := newPair(t)
	startNode(callee, refundThenDeclineOnce(), handleRefund, func(k *callkernel.Kernel) {
		undo.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 14, declineUndo() })
		refund.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child intResult) error {
			_, err := undo.Call(ctx, tx, child.Request)
			return err
		})
	})
	startNode(caller, func(k *callkernel.Kernel) {
		handleLong(book, func(ctx context.Context, run *callkernel.Run, request int) error {
			activeCount.Add(1)
			defer activeCount.Add(-1)
			err := waitForChild(ctx, k, run, request)
			if err == nil || ctx.Err() != nil || errors.Is(err, errDeclined) {
				return wrapError(err)
			}
			fallbackCount.Add(1)
			return nil
		})(k)
	})
	id := caller.WaitForState(kerneltest.Call(caller, book, 7), callkernel.StateFailed).CallID
	id = redriveCall(t, caller, id, callkernel.RedriveOptions{}).NewCallID
	_, err := book.Wait(t.Context(), caller.Kernel, id)
	require.ErrorIs(t, err, callkernel.ErrRedriveRefused)
	compensationID := findCallIDs(t, callee, callkernel.CallFilter{Method: "payments.undo", Redrivable: true})[0]
	require.ErrorContains(t, err, compensationID.String())
	require.Eventually(t, func() bool { return activeCount.Load() == 0 }, time.Minute, time.Millisecond, "the handler must return")

	requireDone(t, callee, undo, redriveCall(t, callee, compensationID, callkernel.RedriveOptions{}).NewCallID, 7)
	caller.WaitForState(redriveCall(t, caller, id, callkernel.RedriveOptions{}).NewCallID, callkernel.StateDone)
	require.Equal(t, []int{7, 7}, listEffects(t, callee, "refund"))
	require.Zero(t, fallbackCount.Load())
}
