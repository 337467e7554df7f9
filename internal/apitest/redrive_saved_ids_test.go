package apitest_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// callChildAndSaveID returns a child of charge, and the id that it had in the first run.
func callChildAndSaveID(ctx context.Context, run *callkernel.Run) (*callkernel.Child[int], callkernel.CallID, error) {
	child, err := charge.CallChild(ctx, run, "card", 1)
	if err != nil {
		return nil, callkernel.CallID{}, err
	}
	id, err := callkernel.Do(ctx, run, "card-id", func(context.Context) (callkernel.CallID, error) { return child.ID(), nil })
	return child, id, err
}

func commitCancel(ctx context.Context, k *callkernel.Kernel, id callkernel.CallID) error {
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.Cancel(ctx, id)
		return err
	})
}

func TestCancelBySavedIDKeepsDeferredChild(t *testing.T) {
	waitErrors := make(chan error, 2)
	_, parent, callee := newPair(t)
	startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
		card, id, err := callChildAndSaveID(ctx, run)
		if err == nil {
			err = deferChild(ctx, run, card)
		}
		if err == nil {
			err = commitCancel(ctx, parent.Kernel, id)
		}
		if err != nil {
			return err
		}
		if _, err = card.Wait(ctx); !errors.Is(err, callkernel.ErrAttemptEnded) {
			waitErrors <- err
		}
		return nil
	}))
	redriveFailedBooking(t, parent)
	startNode(callee, handleCharge)
	require.ErrorIs(t, receiveValue(t, waitErrors), callkernel.ErrCancelled)
	require.Empty(t, listEffects(t, callee, "charge"))
}

func TestRedriveThatUsesSavedIDOfRepeatedChildIsSuspended(t *testing.T) {
	t.Parallel()
	for _, use := range []string{"cancel", "wait", "status", "view"} {
		t.Run(use, func(t *testing.T) {
			_, parent, _ := newPair(t)
			startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
				_, id, err := callChildAndSaveID(ctx, run)
				if err = errors.Join(err, failFirstRunAfterEffect(ctx, run)); err != nil {
					return err
				}
				switch k := parent.Kernel; use {
				case "cancel":
					_ = commitCancel(ctx, k, id)
				case "wait":
					_, _ = charge.Wait(ctx, k, id)
				case "status":
					_, _ = k.GetStatus(ctx, id)
				default:
					_ = k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
						_, err := charge.GetResult(ctx, tx, id)
						return err
					})
				}
				_, err = refund.CallChild(ctx, run, "fallback", 2)
				return err
			}))
			id := redriveFailedBooking(t, parent)
			status := parent.WaitForStatus(id, func(status callkernel.Status) bool {
				return status.State.IsFinal() || status.Attempt > 0 && status.Err != nil
			})
			require.ErrorIs(t, status.Err, callkernel.ErrSuspended)
			require.ErrorContains(t, status.Err, "takes the id from Child.ID")
			require.Empty(t, findCallIDs(t, parent, callkernel.CallFilter{Method: refund.String()}))
		})
	}
}

func TestRedriveThatUsesSavedIDOfCompensatedChildIsSuspended(t *testing.T) {
	t.Parallel()
	for _, use := range []string{"cancel", "wait", "view"} {
		t.Run(use, func(t *testing.T) {
			_, parent, callee := newPair(t)
			startNode(callee, handleCharge)
			var firstID atomic.Pointer[callkernel.CallID] // It stands for a row. A Do that saved the id would make the kernel refuse the re-drive.
			startNode(parent, func(k *callkernel.Kernel) {
				charge.OnCompensate(k, func(context.Context, *callkernel.Tx, intResult) error { return nil })
			}, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
				card, err := charge.CallChild(ctx, run, "card", 1)
				if err == nil {
					_, err = card.Wait(ctx)
				}
				if err != nil {
					return err
				}
				if firstID.CompareAndSwap(nil, new(card.ID())) {
					return callkernel.Permanent(errDeclined)
				}
				switch k, id := parent.Kernel, *firstID.Load(); use {
				case "cancel":
					_ = commitCancel(ctx, k, id)
				case "wait":
					_, _ = charge.Wait(ctx, k, id)
				default:
					_ = k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
						_, err := charge.GetResult(ctx, tx, id)
						return err
					})
				}
				return nil
			}))
			status := parent.WaitForStatus(redriveFailedBooking(t, parent), func(status callkernel.Status) bool {
				return status.State.IsFinal() || status.Attempt > 0 && status.Err != nil
			})
			require.ErrorIs(t, status.Err, callkernel.ErrSuspended)
			require.ErrorContains(t, status.Err, "which was compensated")
		})
	}
}

func TestCallOfTransactionKeepsOrderOfDeferredChild(t *testing.T) {
	_, parent, callee := newPair(t)
	startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
		first, err := charge.CallChild(ctx, run, "first", 1, callkernel.WithOrderingKey("account"))
		if err == nil {
			err = deferChild(ctx, run, first)
		}
		if err == nil {
			err = updateInStep(ctx, run, parent.Kernel, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := charge.Call(ctx, tx, 2, callkernel.WithOrderingKey("account"))
				return err
			})
		}
		if err == nil {
			_, err = first.Wait(ctx)
		}
		return err
	}))
	id := redriveFailedBooking(t, parent)
	startNode(callee, handleCharge)
	requireDone(t, parent, book, id, 1)
	waitForEffects(t, callee, "charge", 1, 2)
	require.Equal(t, []int{1, 2}, listEffects(t, callee, "charge"))
}
