package apitest_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func redriveCall(t *testing.T, caller *kerneltest.Node, id callkernel.CallID, options callkernel.RedriveOptions) callkernel.RedriveResult {
	t.Helper()
	results, err := caller.Kernel.RedriveCalls(t.Context(), []callkernel.CallID{id}, options)
	require.NoError(t, err)
	return results[0]
}

// failCharge returns a call of charge with the request 7, once it has failed.
func failCharge(caller *kerneltest.Node, options ...callkernel.CallOption) callkernel.CallID {
	return caller.WaitForState(kerneltest.Call(caller, charge, 7, options...), callkernel.StateFailed).CallID
}

func findCallIDs(t *testing.T, node *kerneltest.Node, filter callkernel.CallFilter) (ids []callkernel.CallID) {
	t.Helper()
	for status, err := range node.Kernel.FindCalls(t.Context(), filter) {
		require.NoError(t, err)
		ids = append(ids, status.CallID)
	}
	return ids
}

// declineOnce returns a function that fails permanently the first time.
func declineOnce() func() error {
	var hasFailed atomic.Bool
	return func() error {
		if hasFailed.Swap(true) {
			return nil
		}
		return callkernel.Permanent(errDeclined)
	}
}

// refundThenDeclineOnce is a handler of charge whose first run fails after its child is done.
func refundThenDeclineOnce() registration {
	decline := declineOnce()
	return handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		_, err := refund.RunChild(ctx, run, "refund", request)
		return errors.Join(err, decline())
	})
}

func TestFailedCallIsLoggedAndOutlastsRetentionAndRestarts(t *testing.T) {
	_, caller, callee := newPair(t)
	log, messageLog := &logMatcher{text: "code=declined"}, &logMatcher{text: "the card was declined"}
	caller.Config.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(log, messageLog), nil))
	for _, node := range []*kerneltest.Node{caller, callee} {
		node.Config.Retention, node.Config.IdempotencyKeyRetention = time.Millisecond, time.Millisecond
	}
	startNode(callee, refundThenDeclineOnce(), handleRefund)
	startNode(caller, recordResults)
	id := failCharge(caller, callkernel.WithLabel("booking", "B-7"), callkernel.WithIdempotencyKey("key"), callkernel.WithTimeout(time.Hour))
	later := kerneltest.Call(caller, refund, 8)
	kerneltest.WaitUntil(t, "a later call has expired", func() bool {
		_, err := caller.Kernel.GetStatus(t.Context(), later)
		return errors.Is(err, callkernel.ErrExpired)
	})
	require.True(t, log.hasMatch.Load())
	require.False(t, messageLog.hasMatch.Load())
	for _, node := range []*kerneltest.Node{caller, callee} {
		node.Stop()
		node.Start()
	}

	require.Equal(t, []callkernel.CallID{id}, findCallIDs(t, caller, callkernel.CallFilter{Labels: map[string]string{"booking": "B-7"}}))
	require.Equal(t, []callkernel.CallID{id}, findCallIDs(t, caller, callkernel.CallFilter{Redrivable: true}))
	first, second := redriveCall(t, caller, id, callkernel.RedriveOptions{}), redriveCall(t, caller, id, callkernel.RedriveOptions{Force: true})
	require.Equal(t, callkernel.RedriveResult{CallID: id, Method: "payments.charge", NewCallID: second.NewCallID, IsNew: true}, first)
	require.False(t, second.IsNew)
	waitForEffects(t, caller, "done", 7)
	require.Equal(t, []int{7, 8}, listEffects(t, callee, "refund"))
	require.Equal(t, callkernel.StateFailed, caller.GetStatus(id).State)
	require.Empty(t, findCallIDs(t, caller, callkernel.CallFilter{Redrivable: true}))
}

func TestRedriveWithoutStepsIsRefusedUnlessForced(t *testing.T) {
	_, caller, callee := newPair(t)
	callee.Config.FailureRetentionBytes = 1
	startNode(callee, refundThenDeclineOnce(), handleRefund)
	startNode(caller)
	id := failCharge(caller)
	for range 2 {
		status := caller.WaitForState(redriveCall(t, caller, id, callkernel.RedriveOptions{}).NewCallID, callkernel.StateFailed)
		require.ErrorIs(t, status.Err, callkernel.ErrRedriveRefused)
		require.Equal(t, id, status.Redrives)
		id = status.CallID
	}
	require.Equal(t, []int{7}, listEffects(t, callee, "refund"))
	requireDone(t, caller, charge, redriveCall(t, caller, id, callkernel.RedriveOptions{Force: true}).NewCallID, 7)
	require.Equal(t, []int{7, 7}, listEffects(t, callee, "refund"))
}

func TestRedriveKeepsFallbackBranchAndUnconsumedSignal(t *testing.T) {
	approval, fallback := callkernel.NewSignal[int]("approval"), callkernel.NewMethod[int, int]("payments", "fallback")
	declineRefund, declineCharge, arrival := declineOnce(), declineOnce(), newLatch()
	_, caller, callee := startPair(t, func(k *callkernel.Kernel) {
		refund.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			return 0, errors.Join(insertEffect(ctx, tx, "refund", request), declineRefund())
		})
		fallback.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			return 0, insertEffect(ctx, tx, "fallback", request)
		})
	}, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) (err error) {
		if _, err = refund.RunChild(ctx, run, "refund", request); errors.Is(err, errDeclined) {
			_, err = fallback.RunChild(ctx, run, "fallback", request)
		}
		if err = errors.Join(err, arrival.blockAttempt(ctx, run, request)); err == nil && declineCharge() != nil {
			return callkernel.Permanent(errTransient)
		}
		_, selectErr := run.Select(ctx, "approval", approval.Receive(new(int)))
		return errors.Join(err, selectErr)
	}))
	id := kerneltest.Call(caller, charge, 7)
	caller.Update(func(ctx context.Context, tx *callkernel.Tx) error { return approval.Send(ctx, tx, id, 1) })
	kerneltest.WaitUntil(t, "the signal has arrived", func() bool { return callee.QueryInt(`SELECT count(*) FROM callkernel_signals`) == 1 })
	arrival.release()
	caller.WaitForState(id, callkernel.StateFailed)

	requireDone(t, caller, charge, redriveCall(t, caller, id, callkernel.RedriveOptions{}).NewCallID, 7)
	require.Empty(t, listEffects(t, callee, "refund"))
	require.Equal(t, []int{7}, listEffects(t, callee, "fallback"))
	children := findCallIDs(t, callee, callkernel.CallFilter{States: []callkernel.State{callkernel.StateFailed}})
	require.Len(t, children, 1)
	require.ErrorContains(t, redriveCall(t, callee, children[0], callkernel.RedriveOptions{Force: true}).Err, "re-drive its parent")
}

func TestFailedCompensationBlocksRedriveUntilItIsRedriven(t *testing.T) {
	undo, declineUndo := callkernel.NewMethod[int, int]("payments", "undo"), declineOnce()
	_, caller, callee := startPair(t, refundThenDeclineOnce(), handleRefund, func(k *callkernel.Kernel) {
		undo.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 14, declineUndo() })
		refund.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child intResult) error {
			_, err := undo.Call(ctx, tx, child.Request)
			return err
		})
	})
	refused := caller.WaitForState(redriveCall(t, caller, failCharge(caller), callkernel.RedriveOptions{}).NewCallID, callkernel.StateFailed)
	require.ErrorIs(t, refused.Err, callkernel.ErrRedriveRefused)
	compensation := findCallIDs(t, callee, callkernel.CallFilter{Method: "payments.undo", Redrivable: true})[0]
	require.ErrorContains(t, refused.Err, compensation.String())
	require.Equal(t, []int{7}, listEffects(t, callee, "refund"))

	requireDone(t, callee, undo, redriveCall(t, callee, compensation, callkernel.RedriveOptions{}).NewCallID, 7)
	requireDone(t, caller, charge, redriveCall(t, caller, refused.CallID, callkernel.RedriveOptions{}).NewCallID, 7)
	require.Equal(t, []int{7, 7}, listEffects(t, callee, "refund"))
}

func TestResultHookRedrivesItsCall(t *testing.T) {
	_, node := startSingleNode(t, refundThenDeclineOnce(), handleRefund, func(k *callkernel.Kernel) {
		charge.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result intResult) (err error) {
			for count := 0; count < 2 && result.State == callkernel.StateFailed && err == nil; count++ {
				_, err = tx.Redrive(ctx, result.CallID, callkernel.RedriveOptions{})
			}
			return err
		})
	})
	requireDone(t, node, charge, node.GetStatus(failCharge(node)).RedrivenAs, 7)
	require.Len(t, findCallIDs(t, node, callkernel.CallFilter{Method: "payments.charge"}), 2)
}

func TestFindCallsByLabelAndKey(t *testing.T) {
	const callCount = 5000
	ctx, caller, callee := newPair(t)
	require.NoError(t, caller.Cluster.Directory.Replace(callkernel.AssignShards(caller.Cluster.Directory.ListInstances()...)...))
	startNode(callee, handleCharge)
	startNode(caller)
	ids := callRange(caller, charge, callCount, callkernel.WithLabel("region", "eu"))
	keyed := completeCall(t, caller, charge, 1, callkernel.WithLabel("region", "eu"), callkernel.WithRoutingKey("a"), callkernel.WithIdempotencyKey("b"))
	requireAllDone(t, caller, charge, ids)
	for _, filter := range []callkernel.CallFilter{
		{RoutingKey: "a"}, {IdempotencyKey: "b"}, {RoutingKey: "a", Labels: map[string]string{"region": "eu"}},
	} {
		require.Equal(t, []callkernel.CallID{keyed}, findCallIDs(t, caller, filter))
	}
	for _, filter := range []callkernel.CallFilter{
		{RoutingKey: "b"}, {Labels: map[string]string{"zone": "eu"}}, {RoutingKey: "a", Method: "payments.refund"},
	} {
		require.Empty(t, findCallIDs(t, caller, filter))
	}
	require.Equal(t, append(ids, keyed), findCallIDs(t, caller, callkernel.CallFilter{Labels: map[string]string{"region": "eu"}}))
	require.Equal(t, append(ids, keyed), findCallIDs(t, caller, callkernel.CallFilter{}))

	var tooMany []callkernel.CallOption
	for index := range 9 {
		tooMany = append(tooMany, callkernel.WithLabel(strconv.Itoa(index), "x"))
	}
	for _, options := range [][]callkernel.CallOption{
		tooMany, {callkernel.WithLabel("a=b", "x")}, {callkernel.WithLabel("a", "")}, {callkernel.WithLabel("a", strings.Repeat("x", 1025))},
	} {
		require.ErrorIs(t, caller.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := charge.Call(ctx, tx, 1, options...)
			return err
		}), callkernel.ErrInvalidArgument)
	}
}
