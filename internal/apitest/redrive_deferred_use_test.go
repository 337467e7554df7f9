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

// deferChild lets child lose a Select, saves an effect, and fails the first run.
func deferChild(ctx context.Context, run *callkernel.Run, child *callkernel.Child[int]) error {
	_, err := run.Select(ctx, "timeout", callkernel.After(0), child)
	return errors.Join(err, failFirstRunAfterEffect(ctx, run))
}

func failFirstRunAfterEffect(ctx context.Context, run *callkernel.Run) error {
	err := newValueStep("notify", 0, new(atomic.Int32))(ctx, run)
	if err == nil && run.IdempotencyKey() == run.Info().CallID.String() {
		return callkernel.Permanent(errDeclined)
	}
	return err
}

// updateInStep saves the step even if update fails, as a handler does that leaves the outcome to Child.Wait.
func updateInStep(ctx context.Context, run *callkernel.Run, k *callkernel.Kernel, update callkernel.TxFunc) error {
	_, err := callkernel.Do(ctx, run, "update", func(ctx context.Context) (bool, error) { return k.Update(ctx, update) == nil, nil })
	return err
}

func redriveFailedBooking(t *testing.T, parent *kerneltest.Node) callkernel.CallID {
	t.Helper()
	id := parent.WaitForState(kerneltest.Call(parent, book, 1), callkernel.StateFailed).CallID
	return redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID
}

func TestCancelAndSignalReachRepetitionOfDeferredChild(t *testing.T) {
	t.Parallel()
	for use, expectedErr := range map[string]error{"cancel": callkernel.ErrCancelled, "signal": nil} {
		t.Run(use, func(t *testing.T) {
			waitErrors := make(chan error, 1)
			_, parent, callee := newPair(t)
			startNode(callee, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
				_, err := approval.Wait(ctx, run, "approval")
				return err
			}))
			startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
				card, err := charge.CallChild(ctx, run, "card", 1)
				if err == nil {
					err = deferChild(ctx, run, card)
				}
				if err != nil {
					return err
				}
				if err := updateInStep(ctx, run, parent.Kernel, func(ctx context.Context, tx *callkernel.Tx) error {
					if use == "signal" {
						return approval.Send(ctx, tx, card.ID(), 1)
					}
					_, err := tx.Cancel(ctx, card.ID())
					return err
				}); err != nil {
					return err
				}
				_, err = card.Wait(ctx)
				waitErrors <- err
				return nil
			}))
			id := redriveFailedBooking(t, parent)
			require.ErrorIs(t, receiveValue(t, waitErrors), expectedErr)
			requireDone(t, parent, book, id, 1)
		})
	}
}

func TestCommitFuncCanReadIDOfDeferredChild(t *testing.T) {
	_, parent, _ := newPair(t)
	startNode(parent, func(k *callkernel.Kernel) {
		book.Handle(k, func(ctx context.Context, run *callkernel.Run, request int) (intCommit, error) {
			card, err := charge.CallChild(ctx, run, "card", 1)
			if err != nil {
				return nil, err
			}
			return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
				return 2 * request, insertEffect(ctx, tx, card.ID().String(), request)
			}, deferChild(ctx, run, card)
		})
	})
	requireDone(t, parent, book, redriveFailedBooking(t, parent), 1)
}

func TestRedriveKeepsFailureOfDeferredChildWhoseIDWasRead(t *testing.T) {
	var hasRetried atomic.Bool
	decline := declineOnce()
	_, parent, callee := newPair(t)
	startNode(callee, handleLong(charge, func(context.Context, *callkernel.Run, int) error { return decline() }))
	cardFailures := make(chan struct{}, 2)
	startNode(parent, func(k *callkernel.Kernel) {
		charge.OnResult(k, func(context.Context, *callkernel.Tx, intResult) error {
			cardFailures <- struct{}{}
			return nil
		})
	}, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
		card, err := charge.CallChild(ctx, run, "card", 1)
		if err == nil && run.IdempotencyKey() == run.Info().CallID.String() {
			<-cardFailures
		}
		if err = errors.Join(err, failFirstRunAfterEffect(ctx, run)); err != nil {
			return err
		}
		if err := updateInStep(ctx, run, parent.Kernel, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.Cancel(ctx, card.ID())
			return err
		}); err != nil || !hasRetried.Swap(true) { // The next attempt replays the step, and does not read the id.
			return errors.Join(err, errDeclined)
		}
		_, err = card.Wait(ctx)
		return err
	}))
	id := redriveFailedBooking(t, parent)
	_, err := book.Wait(t.Context(), parent.Kernel, id)
	require.ErrorContains(t, err, errDeclined.Error())
	_, err = book.Wait(t.Context(), parent.Kernel, redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID)
	require.ErrorIs(t, err, errDeclined, "a step that stands has followed the failure")
	require.Empty(t, listEffects(t, callee, "charge"))
}

func TestRedriveKeepsOrderOfDeferredChild(t *testing.T) {
	_, parent, callee := newPair(t)
	var hasOutageEnded atomic.Bool
	startNode(callee, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			if !hasOutageEnded.Load() {
				return 0, errDeclined
			}
			return 0, insertEffect(ctx, tx, "charge", request)
		})
	})
	startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
		hasOutageEnded.Store(run.IdempotencyKey() != run.Info().CallID.String())
		first, firstErr := charge.CallChild(ctx, run, "first", 1, callkernel.WithOrderingKey("account"))
		second, secondErr := charge.CallChild(ctx, run, "second", 2, callkernel.WithOrderingKey("account"))
		if err := errors.Join(firstErr, secondErr); err != nil {
			return err
		}
		if err := deferChild(ctx, run, first); err != nil {
			return err
		}
		_, firstErr = first.Wait(ctx)
		_, secondErr = second.Wait(ctx)
		return errors.Join(firstErr, secondErr)
	}))
	requireDone(t, parent, book, redriveFailedBooking(t, parent), 1)
	require.Equal(t, []int{1, 2}, listEffects(t, callee, "charge"))
}
