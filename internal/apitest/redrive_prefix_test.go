package apitest_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRedriveIsRefusedIfEffectFollowsUndoneStep(t *testing.T) {
	t.Parallel()
	var executionCount atomic.Int32
	for name, confirm := range map[string]step{
		"child": newChildStep(charge, "confirm", 1),
		"Do":    newValueStep("confirm", 1, &executionCount),
	} {
		t.Run(name, func(t *testing.T) {
			booking := startFailingBooking(t, newChildStep(holdTruck, "hold", 0), confirm, newChildStep(chargeUnreliably, "dock", 2))
			booking.redriveAfterOutage(t).requireRefused(t, `a hook has undone step "hold", while the later effect of step "confirm" stands`)
		})
	}
}

func TestRedriveRepeatsUndoneStepsAfterLastEffect(t *testing.T) {
	startFailingBooking(t, newChildStep(charge, "fee", 1), newChildStep(holdTruck, "hold", 0), newChildStep(chargeUnreliably, "dock", 2)).
		redriveAfterOutage(t).requireDone(t, 1, 2)
}

func TestRedriveReplaysDecisionThatCallOutsideStepsFollowed(t *testing.T) {
	t.Parallel()
	for name, payByCard := range map[string]func(ctx context.Context, run *callkernel.Run, isFirstRun bool) error{
		"error": func(ctx context.Context, run *callkernel.Run, isFirstRun bool) error {
			_, err := callkernel.Do(ctx, run, "card", func(context.Context) (bool, error) {
				if isFirstRun {
					return false, callkernel.Permanent(errDeclined)
				}
				return true, nil
			})
			return err
		},
		"timeout": func(ctx context.Context, run *callkernel.Run, isFirstRun bool) error {
			timeout := callkernel.After(0)
			if !isFirstRun {
				timeout = callkernel.After(kerneltest.Timeout)
			}
			_, err := run.Select(ctx, "card", callkernel.NewSignal[int]("paid").Receive(nil), timeout)
			return errors.Join(err, errDeclined)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var fallbackCount atomic.Int32
			_, parent, callee := newPair(t)
			startNode(callee, handleCharge)
			decline := declineOnce()
			startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
				if payByCard(ctx, run, fallbackCount.Load() == 0) == nil {
					return nil
				}
				fallbackCount.Add(1)
				return errors.Join(decline(), parent.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := charge.Call(ctx, tx, 2, callkernel.WithIdempotencyKey(run.IdempotencyKey()))
					return err
				}))
			}))
			id := parent.WaitForState(kerneltest.Call(parent, book, 1), callkernel.StateFailed).CallID
			requireDone(t, parent, book, redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID, 1)
			require.EqualValues(t, 2, fallbackCount.Load())
			waitForEffects(t, callee, "charge", 2)
		})
	}
}

func TestOneRedriveRepeatsAllFailuresAfterLastEffect(t *testing.T) {
	startFailingBooking(t, newChildStep(charge, "fee", 1), newChildStep(holdTruck, "hold", 0), func(ctx context.Context, run *callkernel.Run) error {
		return errors.Join(newChildStep(chargeUnreliably, "card", 2)(ctx, run), newChildStep(chargeUnreliably, "dock", 3)(ctx, run))
	}).redriveAfterOutage(t).requireDone(t, 1, 2, 3)
}

func TestRedriveAfterOnAbortOmitsErrorPath(t *testing.T) {
	var reserveCount, alertCount atomic.Int32
	_, parent, callee := newPair(t)
	decline := declineOnce()
	startNode(callee, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, decline() })
	})
	startNode(parent, handleSteps(newValueStep("reserve", 0, &reserveCount),
		newStepWithFallback(newChildStep(charge, "card", 1), newValueStep("alert", 0, &alertCount), selectPrimaryError),
	), func(k *callkernel.Kernel) {
		book.OnAbort(k, func(context.Context, *callkernel.AbortedRun, int) (callkernel.TxFunc, error) { return nil, nil })
	})
	id := parent.WaitForState(kerneltest.Call(parent, book, 1), callkernel.StateFailed).CallID
	requireDone(t, parent, book, redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID, 1)
	require.Equal(t, []int32{2, 1}, []int32{reserveCount.Load(), alertCount.Load()})
}
