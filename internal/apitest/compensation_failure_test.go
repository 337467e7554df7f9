package apitest_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func commitOnAbort(method intMethod, commit callkernel.TxFunc) registration {
	return func(k *callkernel.Kernel) {
		method.OnAbort(k, func(context.Context, *callkernel.AbortedRun, int) (callkernel.TxFunc, error) { return commit, nil })
	}
}

func TestCompensationInOrderingCycleOvertakes(t *testing.T) {
	ordered := callkernel.WithOrderingKey("account")
	_, node := startSingleNode(t, declineReservation, handleRefund, func(k *callkernel.Kernel) {
		release.Handle(k, func(ctx context.Context, _ *callkernel.Run, request int) (intCommit, error) {
			_, err := refund.CallAndWait(ctx, k, request, ordered)
			return nil, callkernel.Permanent(err)
		})
	}, commitOnAbort(reserve, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := release.Call(ctx, tx, 7, ordered)
		return err
	}))
	kerneltest.Call(node, reserve, 7)
	waitForEffects(t, node, "refund", 7)
	completeCall(t, node, refund, 8, ordered)
}

func TestCompensationWaitsForHigherPayloadLimit(t *testing.T) {
	_, parent, callee := newPair(t)
	undo := callkernel.NewMethod[string, int]("payments", "undo")
	callee.Config.MaxPayloadBytes = 1 << 10
	startNode(callee, func(k *callkernel.Kernel) {
		undo.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, _ string) (int, error) { return applyCharge(ctx, tx, 7) })
	})
	ids := make(chan callkernel.CallID, 1)
	startNode(parent, handleLong(book, func(context.Context, *callkernel.Run, int) error { return callkernel.Permanent(errDeclined) }),
		commitOnAbort(book, func(ctx context.Context, tx *callkernel.Tx) error {
			id, err := undo.Call(ctx, tx, strings.Repeat("x", 2<<10))
			ids <- id
			return err
		}))
	kerneltest.Call(parent, book, 7)
	status := parent.WaitForStatus(receiveValue(t, ids), hasError)
	require.ErrorIs(t, status.Err, callkernel.ErrPayloadTooLarge)
	require.Equal(t, callkernel.StatePending, status.State)
	callee.Config.MaxPayloadBytes = 0
	callee.Restart()
	waitForEffects(t, callee, "charge", 7)
}
