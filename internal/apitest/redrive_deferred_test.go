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

func TestRedriveRepeatsDeferredChildOnlyIfHandlerWaitsForIt(t *testing.T) {
	t.Parallel()
	for wait, expectedCharges := range map[string][]int{"none": {2, 3}, "Child.Wait": {1, 2, 3}, "Select": {1, 2, 3}} {
		t.Run(wait, func(t *testing.T) {
			startFailingBooking(t, func(ctx context.Context, run *callkernel.Run) error {
				var options []callkernel.CallOption
				if run.IdempotencyKey() == run.Info().CallID.String() {
					options = append(options, callkernel.WithDelay(time.Hour))
				}
				card, err := charge.CallChild(ctx, run, "card", 1, options...)
				if err == nil {
					_, err = run.Select(ctx, "card-or-timeout", card, callkernel.After(0))
				}
				err = errors.Join(err, newChildStep(charge, "account", 2)(ctx, run), newChildStep(chargeUnreliably, "dock", 3)(ctx, run))
				if err == nil && wait == "Select" {
					_, err = run.Select(ctx, "card-ended", card)
				} else if err == nil && wait == "Child.Wait" {
					_, err = card.Wait(ctx)
				}
				return err
			}).redriveAfterOutage(t).requireDone(t, expectedCharges...)
		})
	}
}

func TestRedriveRepeatsNoEffectThatHookHasKept(t *testing.T) {
	var executionCount atomic.Int32
	decline := declineOnce()
	_, parent, callee := newPair(t)
	startNode(callee, handleCharge)
	startNode(parent, handleSteps(
		newChildStep(charge, "charge", 1), newValueStep("mail", 0, &executionCount), func(context.Context, *callkernel.Run) error { return decline() },
	), func(k *callkernel.Kernel) {
		charge.OnCompensate(k, func(context.Context, *callkernel.Tx, intResult) error { return callkernel.ErrEffectKept })
		book.OnAbort(k, func(context.Context, *callkernel.AbortedRun, int) (callkernel.TxFunc, error) {
			return nil, callkernel.ErrEffectKept
		})
	})
	id := parent.WaitForState(kerneltest.Call(parent, book, 1), callkernel.StateFailed).CallID
	requireDone(t, parent, book, redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID, 1)
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
	require.EqualValues(t, 1, executionCount.Load())
}

func TestRedriveKeepsErrorBeforeUnfinishedChildThatIsDeclared(t *testing.T) {
	declaration := newDeclaration(func(run *callkernel.Run) { run.DeclareRemovedStep("alert") })
	pay := newStepWithFallback(newChildStep(chargeUnreliably, "card", 1), newChildStep(chargeAndMail, "alert", 2), selectPrimaryError)
	startFailingBooking(t, declaration, pay).redriveAfterOutage(t).requireDeclined(t, 2)
}
