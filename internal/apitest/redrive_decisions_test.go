package apitest_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	// chargeUnreliably is charge, but is declined during the outage of a failedBooking.
	chargeUnreliably = callkernel.NewMethod[int, int]("payments", "charge-unreliably")
	// chargeAndMail charges through a child, and is then declined during the outage.
	chargeAndMail = callkernel.NewMethod[int, int]("payments", "charge-and-mail")
	// holdTruck has a compensation. With a negative request, it is declined after the outage.
	holdTruck = callkernel.NewMethod[int, int]("payments", "hold-truck")
)

// failedBooking is a call of book that fails during an outage.
type failedBooking struct {
	openRun

	hasOutageEnded atomic.Bool
}

func startFailingBooking(t *testing.T, steps ...step) *failedBooking {
	booking := new(failedBooking)
	_, booking.parent, booking.callee = newPair(t)
	declineUnless := func(isAccepted bool) error {
		if isAccepted {
			return nil
		}
		return callkernel.Permanent(errDeclined)
	}
	startNode(booking.callee, handleCharge, handleRefund, func(k *callkernel.Kernel) {
		chargeUnreliably.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			return 0, errors.Join(insertEffect(ctx, tx, "charge", request), declineUnless(booking.hasOutageEnded.Load()))
		})
		holdTruck.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request int) (int, error) {
			return 0, declineUnless(request >= 0 || !booking.hasOutageEnded.Load())
		})
	}, func(k *callkernel.Kernel) {
		chargeAndMail.Handle(k, func(ctx context.Context, run *callkernel.Run, request int) (intCommit, error) {
			return nil, errors.Join(newChildStep(charge, "charge", request)(ctx, run), declineUnless(booking.hasOutageEnded.Load()))
		})
	})
	startNode(booking.parent, handleSteps(steps...), func(k *callkernel.Kernel) {
		holdTruck.OnCompensate(k, func(context.Context, *callkernel.Tx, intResult) error { return nil })
	})
	booking.id = kerneltest.Call(booking.parent, book, 1)
	return booking
}

func (b *failedBooking) redriveAfterOutage(t *testing.T) *failedBooking {
	t.Helper()
	b.parent.WaitForState(b.id, callkernel.StateFailed)
	b.hasOutageEnded.Store(true)
	b.id = redriveCall(t, b.parent, b.id, callkernel.RedriveOptions{}).NewCallID
	return b
}

func (b *failedBooking) requireRefused(t *testing.T, reason string) {
	t.Helper()
	status := b.parent.WaitForState(b.id, callkernel.StateFailed)
	require.ErrorIs(t, status.Err, callkernel.ErrRedriveRefused)
	require.ErrorContains(t, status.Err, reason)
	require.Zero(t, status.Attempt)
}

// requireDeclined waits until the re-drive has failed with a replayed error.
func (b *failedBooking) requireDeclined(t *testing.T, expectedCharges ...int) {
	t.Helper()
	require.ErrorIs(t, b.parent.WaitForState(b.id, callkernel.StateFailed).Err, errDeclined)
	require.ElementsMatch(t, expectedCharges, listEffects(t, b.callee, "charge"))
}

// newStepWithFallback runs fallback if primary fails, and returns the result of combine.
func newStepWithFallback(primary, fallback step, combine func(primaryErr, fallbackErr error) error) step {
	return func(ctx context.Context, run *callkernel.Run) error {
		if err := primary(ctx, run); err != nil {
			return combine(err, fallback(ctx, run))
		}
		return nil
	}
}

func selectPrimaryError(primaryErr, _ error) error { return primaryErr }

func selectFallbackError(_, fallbackErr error) error { return fallbackErr }

func TestRedriveKeepsToleratedFailureWithTextOfCause(t *testing.T) {
	pay := newStepWithFallback(newChildStep(chargeUnreliably, "card", 1), newChildStep(charge, "account", 2), selectFallbackError)
	startFailingBooking(t, pay, newChildStep(chargeUnreliably, "dock", 3)).redriveAfterOutage(t).requireDone(t, 2, 3)
}

func TestRedriveKeepsReturnedFailureThatEffectFollowed(t *testing.T) {
	pay := newStepWithFallback(newChildStep(chargeUnreliably, "card", 1), newChildStep(refund, "notify", 2), selectPrimaryError)
	startFailingBooking(t, pay, newChildStep(charge, "fee", 3)).redriveAfterOutage(t).requireDeclined(t)
}

func TestRedriveRepeatsFailureWhoseFallbackHadNoEffect(t *testing.T) {
	pay := newStepWithFallback(newChildStep(chargeUnreliably, "card", 1), newChildStep(chargeUnreliably, "account", 2), selectFallbackError)
	startFailingBooking(t, pay).redriveAfterOutage(t).requireDone(t, 1)
}

func TestRedriveContinuesFallbackThatFailedAfterItsEffect(t *testing.T) {
	t.Parallel()
	for name, combine := range map[string]func(error, error) error{
		"fallback error": selectFallbackError, "primary error": selectPrimaryError,
		"both errors": func(primaryErr, fallbackErr error) error { return errors.Join(primaryErr, fallbackErr) },
	} {
		t.Run(name, func(t *testing.T) {
			pay := newStepWithFallback(newChildStep(chargeUnreliably, "card", 1), newChildStep(chargeAndMail, "account", 2),
				func(primaryErr, fallbackErr error) error {
					if fallbackErr == nil {
						return nil
					}
					return combine(primaryErr, fallbackErr)
				})
			startFailingBooking(t, pay).redriveAfterOutage(t).requireDone(t, 2)
		})
	}
}

func TestRedriveIsRefusedIfWinnerOfSelectWasCompensated(t *testing.T) {
	startFailingBooking(t, func(ctx context.Context, run *callkernel.Run) error {
		var cases []callkernel.Case
		for _, method := range []intMethod{holdTruck, refund} {
			child, err := method.CallChild(ctx, run, method.String(), 0)
			if err == nil && run.IdempotencyKey() == run.Info().CallID.String() { // Only the first run lets the truck finish first.
				_, err = child.Wait(ctx)
			}
			if cases = append(cases, child); err != nil {
				return err
			}
		}
		index, err := run.Select(ctx, "carrier", cases...)
		if err != nil {
			return err
		}
		return newChildStep(charge, []string{"truck", "partner"}[index], index)(ctx, run)
	}, newChildStep(chargeUnreliably, "dock", 3)).redriveAfterOutage(t).requireRefused(t, `undone step "payments.hold-truck"`)
}

func TestRedriveIsRefusedIfRepeatedChildCouldSelectAnotherBranch(t *testing.T) {
	booking := startFailingBooking(t, func(ctx context.Context, run *callkernel.Run) error {
		if newChildStep(holdTruck, "hold", -1)(ctx, run) != nil {
			return newChildStep(charge, "partner", 2)(ctx, run)
		}
		return newChildStep(charge, "truck", 1)(ctx, run)
	}, newChildStep(chargeUnreliably, "dock", 3)).redriveAfterOutage(t)
	booking.requireRefused(t, `undone step "hold"`)
	require.Equal(t, []int{1}, listEffects(t, booking.callee, "charge"))
}

func TestRedriveAfterDeployKnowsFailedChild(t *testing.T) {
	pay, deposit := newChildStep(chargeAndMail, "pay", 1), newChildStep(chargeAndMail, "deposit", 2)
	booking := startFailingBooking(t, pay)
	booking.parent.WaitForState(booking.id, callkernel.StateFailed)
	booking.deployRelease(deposit)
	booking.redriveAfterOutage(t).requireSuspended(t, `saved step "pay"`)
	booking.deployRelease(func(ctx context.Context, run *callkernel.Run) error {
		if isOld, _ := run.Predates(ctx, "split-payment"); isOld {
			return pay(ctx, run)
		}
		return deposit(ctx, run)
	})
	booking.requireDone(t, 1)
}

func TestRedriveKeepsTimeoutThatPrecedesSignal(t *testing.T) {
	stop, indexes := callkernel.NewSignal[int]("stop"), make(chan int, 2)
	booking := startFailingBooking(t, func(ctx context.Context, run *callkernel.Run) error {
		index, firstErr := run.Select(ctx, "first", stop.Receive(new(int)), callkernel.After(0))
		indexes <- index
		_, err := stop.Wait(ctx, run, "second")
		return errors.Join(firstErr, err)
	}, newChildStep(chargeUnreliably, "dock", 3))
	require.Equal(t, 1, receiveValue(t, indexes))
	booking.parent.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		return errors.Join(stop.Send(ctx, tx, booking.id, 1), stop.Send(ctx, tx, booking.id, 2))
	})
	booking.redriveAfterOutage(t).requireDone(t, 3)
	require.Equal(t, 1, receiveValue(t, indexes))
}

func TestSleepKeepsItsEndAcrossRedrives(t *testing.T) {
	const duration = time.Second
	var runCount atomic.Int32
	_, node := startSingleNode(t, handleLong(refund, func(ctx context.Context, run *callkernel.Run, _ int) error {
		return run.Sleep(ctx, "pickup", map[int32]time.Duration{1: duration, 2: duration / 2, 3: duration}[runCount.Load()])
	}), func(k *callkernel.Kernel) {
		handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
			runNumber := runCount.Add(1)
			child, err := refund.CallChild(ctx, run, "pickup", 1)
			if err == nil && runNumber == 3 {
				_, err = child.Wait(ctx)
				return err
			}
			for sleepCount := int32(0); err == nil && sleepCount < runNumber; time.Sleep(20 * time.Millisecond) {
				err = k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					return tx.QueryRowContext(ctx, `SELECT count(*) FROM callkernel_steps WHERE CAST(name AS TEXT) = 'sleep:pickup'`).Scan(&sleepCount)
				})
			}
			return callkernel.Permanent(errors.Join(err, errDeclined))
		})(k)
	})
	startedAt, id := time.Now(), failCharge(node)
	for range 2 {
		id = redriveCall(t, node, node.WaitForState(id, callkernel.StateFailed).CallID, callkernel.RedriveOptions{}).NewCallID
	}
	requireDone(t, node, charge, id, 7)
	require.GreaterOrEqual(t, time.Since(startedAt), duration)
}

func TestRedriveRefusesStepsOfEarlierRunFromBackup(t *testing.T) {
	t.Parallel()
	for name, isBackupStale := range map[string]bool{"stale backup": true, "current backup": false} {
		t.Run(name, func(t *testing.T) {
			declineBefore, declineAfter := declineOnce(), declineOnce()
			_, caller, callee := startPair(t, handleRefund, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
				if err := declineBefore(); err != nil {
					return err
				}
				return errors.Join(newChildStep(refund, "deposit", 1)(ctx, run), declineAfter())
			}))
			id := failCharge(caller)
			var restore func()
			if isBackupStale {
				restore = backUpDatabase(t, callee)
			}
			id = caller.WaitForState(redriveCall(t, caller, id, callkernel.RedriveOptions{}).NewCallID, callkernel.StateFailed).CallID
			if !isBackupStale {
				restore = backUpDatabase(t, callee)
			}
			restore()
			recoverNode(t, callee)
			callee.Start()
			_, err := charge.Wait(t.Context(), caller.Kernel, redriveCall(t, caller, id, callkernel.RedriveOptions{}).NewCallID)
			if isBackupStale {
				require.ErrorIs(t, err, callkernel.ErrRedriveRefused)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestRedriveKeepsEndOfChildThatHandlerLearnedWithoutChildWait(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"cancel", "select", "method wait"} {
		t.Run(way, func(t *testing.T) {
			var booking atomic.Pointer[failedBooking]
			blocker := newLatch()
			booking.Store(startFailingBooking(t, newBlockingStep(blocker), func(ctx context.Context, run *callkernel.Run) error {
				k, isRedrive := booking.Load().parent.Kernel, booking.Load().hasOutageEnded.Load()
				var options []callkernel.CallOption
				if way == "cancel" && !isRedrive {
					options = append(options, callkernel.WithDelay(time.Hour))
				}
				card, err := chargeUnreliably.CallChild(ctx, run, "card", 1, options...)
				switch {
				case err != nil:
				case way == "select":
					_, err = run.Select(ctx, "card-ended", card)
				case way == "cancel" && !isRedrive:
					err = k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
						_, err := tx.Cancel(ctx, card.ID())
						return err
					})
				default:
					_, _ = chargeUnreliably.Wait(ctx, k, card.ID())
				}
				return err
			}, newChildStep(charge, "account", 2), newChildStep(chargeUnreliably, "dock", 3)))
			blocker.release()
			booking.Load().redriveAfterOutage(t).requireDone(t, 2, 3)
		})
	}
}
