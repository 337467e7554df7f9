package apitest_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	approval  = callkernel.NewSignal[int]("approval")
	objection = callkernel.NewSignal[int]("objection")
)

func trySignal[T any](sender *kerneltest.Node, signal *callkernel.Signal[T], id callkernel.CallID, payloads ...T) error {
	return sender.Kernel.Update(sender.Cluster.Context, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for index := 0; index < len(payloads) && err == nil; index++ {
			err = signal.Send(ctx, tx, id, payloads[index])
		}
		return err
	})
}

// handleApprovals makes charge wait for as many approvals as its request says, and return the last.
func handleApprovals(k *callkernel.Kernel) {
	charge.Handle(k, func(ctx context.Context, run *callkernel.Run, count int) (_ intCommit, err error) {
		last := 0
		for index := 0; index < count && err == nil; index++ {
			previous := last
			if last, err = approval.Wait(ctx, run, fmt.Sprint("approval-", index)); err == nil && last <= previous {
				err = callkernel.Permanent(fmt.Errorf("approval %d follows %d", last, previous))
			}
		}
		return commitCharge(last), err
	})
}

func TestSignalIsSentOnlyIfItsTransactionCommits(t *testing.T) {
	ctx, caller, _ := startPair(t, handleApprovals)
	id := kerneltest.Call(caller, charge, 1)
	require.ErrorIs(t, caller.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		require.NoError(t, approval.SendWithKey(ctx, tx, id, "key", 1))
		return assert.AnError
	}), assert.AnError)
	send := func(payload int) error {
		return caller.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return approval.SendWithKey(ctx, tx, id, "key", payload)
		})
	}
	require.NoError(t, send(2))
	requireDone(t, caller, charge, id, 2)
	require.NoError(t, send(2))
	require.ErrorIs(t, send(3), callkernel.ErrIdempotencyConflict)
	require.ErrorIs(t, trySignal(caller, approval, id, 2), callkernel.ErrCallFinished)
}

func TestInvalidSignalsAreRefused(t *testing.T) {
	ctx, caller, callee := newPair(t)
	startNode(caller)
	id := kerneltest.Call(caller, charge, 3)
	var timerID callkernel.TimerID
	caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		timerID, err = callkernel.NewTimer[int]("expiry").Set(ctx, tx, time.Hour, 1)
		return err
	})
	encoded := callkernel.NewSignal[[]byte]("document", callkernel.WithCodec(callkernel.BytesCodec{}))
	require.ErrorIs(t, trySignal(caller, approval, callkernel.CallID{}, 1), callkernel.ErrUnknownCall)
	require.ErrorIs(t, trySignal(caller, approval, timerID, 1), callkernel.ErrInvalidArgument)
	require.ErrorIs(t, trySignal(caller, callkernel.NewSignal[int]("two words"), id, 1), callkernel.ErrInvalidArgument)
	require.ErrorIs(t, trySignal(caller, callkernel.NewSignal[string]("note"), id, "\xff"), callkernel.ErrInvalidPayload)
	require.ErrorIs(t, trySignal(caller, encoded, id, make([]byte, base.MaxSignalBytes+1)), callkernel.ErrPayloadTooLarge)
	require.ErrorIs(t, caller.Kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return approval.Send(ctx, tx, id, 1)
	}), callkernel.ErrStatementDenied)

	largest := make([]byte, base.MaxSignalBytes)
	require.NoError(t, trySignal(caller, encoded, id, largest, nil, largest))
	require.NoError(t, trySignal(caller, objection, id, makeRange(base.MaxCallSignals-6)...))
	require.ErrorIs(t, trySignal(caller, approval, id, 1, 2, 3, 4), callkernel.ErrTooManySignals)
	require.NoError(t, trySignal(caller, approval, id, 5, 6, 7))
	startNode(callee, handleApprovals)
	requireDone(t, caller, charge, id, 7)
	require.Zero(t, caller.QueryInt("SELECT count(*) FROM callkernel_signals")+callee.QueryInt("SELECT count(*) FROM callkernel_signals"))
}

func TestInvalidSelectFailsCall(t *testing.T) {
	invalidCases := [][]callkernel.Case{
		{}, {nil}, {(*callkernel.Child[int])(nil)}, {callkernel.After(1), callkernel.After(2)}, {callkernel.NewSignal[int]("").Receive(nil)},
	}
	_, caller, _ := startPair(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, index int) error {
		_, err := run.Select(ctx, "invalid", invalidCases[index]...)
		return err
	}))
	for index := range invalidCases {
		_, err := kerneltest.CallAndWait(caller, charge, index)
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument, index)
	}
}

func TestWaitingRunsLeaveMemoryAndSurviveRestart(t *testing.T) {
	const callCount = 20
	_, parent, callee := newPair(t)
	for _, node := range []*kerneltest.Node{parent, callee} {
		node.Environment.AdjustLimits = func(limits *base.Limits) {
			limits.MinEvictedSleep, limits.AckDelay, limits.MaxParkedAttempts = time.Millisecond, time.Millisecond, 1
		}
	}
	childIDs := make(chan callkernel.CallID, 8*callCount)
	startNode(callee, handleApprovals)
	startNode(parent, handleLong(book, func(ctx context.Context, run *callkernel.Run, _ int) error {
		child, err := charge.CallChild(ctx, run, "charge", 1)
		if err == nil {
			childIDs <- child.ID()
			_, err = child.Wait(ctx)
		}
		return err
	}))
	const countEvictedRuns = "SELECT coalesce(sum(runs), 0) FROM callkernel_evicted_counts"
	ids := callRange(parent, book, 1)
	kerneltest.WaitUntil(t, "the first parent has the only goroutine", func() bool { return callee.QueryInt(countEvictedRuns) == 1 })
	ids = append(ids, callRange(parent, book, callCount-1)...)
	kerneltest.WaitUntil(t, "the runs are on disk", func() bool {
		return callee.QueryInt(countEvictedRuns) == callCount && parent.QueryInt(countEvictedRuns) >= callCount-1
	})
	callee.Restart()
	parent.Restart()
	isApproved := map[callkernel.CallID]bool{}
	for len(isApproved) < callCount {
		if id := receiveValue(t, childIDs); !isApproved[id] {
			isApproved[id] = true
			require.NoError(t, trySignal(parent, approval, id, 1))
		}
	}
	for _, id := range ids {
		parent.WaitForState(id, callkernel.StateDone)
	}
	require.Len(t, listEffects(t, callee, "charge"), callCount)
}

func TestWaitForSignalFailsOnceCallerIsRetired(t *testing.T) {
	ctx, caller, callee := startPair(t, handleApprovals)
	caller.WaitForState(kerneltest.Call(caller, charge, 1), callkernel.StateRunning)
	caller.Stop()
	kerneltest.WaitUntil(t, "the caller is retired", func() bool {
		_, err := callee.Kernel.RetirePeer(ctx, caller.Config.Instance)
		return err == nil
	})
	kerneltest.WaitUntil(t, "the run has failed", func() bool { return getMethodStats(callee, charge.String()).RunsFinished.Failed == 1 })
}

func TestChangedSelectSuspendsRunUntilRollback(t *testing.T) {
	newSelectStep := func(name string, cases ...callkernel.Case) step {
		return func(ctx context.Context, run *callkernel.Run) error {
			_, err := run.Select(ctx, name, cases...)
			return err
		}
	}
	original := newSelectStep("decision", objection.Receive(nil), approval.Receive(new(int)))
	_, parent, callee := newPair(t)
	startNode(callee, handleCharge, handleRefund)
	open, blocker := &openRun{parent: parent, callee: callee}, newLatch()
	open.deployRelease(original, func(ctx context.Context, run *callkernel.Run) error { return blocker.blockAttempt(ctx, run, 0) })
	open.id = kerneltest.Call(parent, book, 1)
	require.NoError(t, trySignal(parent, approval, open.id, 1))
	receiveValue(t, blocker.arrivals)
	for reason, changed := range map[string]step{
		`saved step "decision"`:      newSelectStep("verdict", approval.Receive(nil)),
		"ended with signal approval": newSelectStep("decision", objection.Receive(nil), callkernel.After(0)),
		"signal approval of type":    newSelectStep("decision", callkernel.NewSignal[string]("approval").Receive(new(string))),
	} {
		open.deployRelease(changed)
		parent.WaitForStatus(open.id, func(status callkernel.Status) bool {
			return isSuspended(status) && strings.Contains(status.Err.Error(), reason)
		})
	}
	open.deployRelease(newSelectStep("decision", callkernel.After(0), approval.Receive(new(int))))
	open.requireDone(t)
}

func TestSelectReturnsEarliestCase(t *testing.T) {
	t.Parallel()
	selectAll := callkernel.NewMethod[int, []int]("booking", "select-all")
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 10}, func(t testing.TB, sim *callkerneltest.Simulation) {
		instance := sim.AddInstance("booking-1", "booking", func(_ context.Context, k *callkernel.Kernel) error {
			book.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
				return nil, run.Sleep(ctx, "work", 2*time.Hour)
			})
			selectAll.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (callkernel.CommitFunc[[]int], error) {
				child, err := book.CallChild(ctx, run, "child", 0)
				if err == nil {
					err = run.Sleep(ctx, "busy", 4*time.Hour)
				}
				cases := []callkernel.Case{callkernel.After(24 * time.Hour), approval.Receive(nil), objection.Receive(nil), child}
				indexes := make([]int, len(cases))
				for round := 0; round < len(indexes) && err == nil; round++ {
					if indexes[round], err = run.Select(ctx, fmt.Sprint("round-", round), cases...); indexes[round] == 3 {
						cases = cases[:3]
					}
				}
				return func(context.Context, *callkernel.Tx) ([]int, error) { return indexes, nil }, err
			})
			return nil
		})
		sim.Start()
		var id callkernel.CallID
		update := func(fn callkernel.TxFunc) {
			require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error { return k.Update(ctx, fn) }))
		}
		update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
			id, err = selectAll.Call(ctx, tx, 0, callkernel.WithIdempotencyKey("call"))
			return err
		})
		sim.Sleep(time.Hour)
		update(func(ctx context.Context, tx *callkernel.Tx) error {
			return objection.SendWithKey(ctx, tx, id, "key", 1)
		})
		sim.Sleep(2 * time.Hour)
		update(func(ctx context.Context, tx *callkernel.Tx) error { return approval.SendWithKey(ctx, tx, id, "key", 1) })
		var indexes []int
		require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) (err error) {
			indexes, err = selectAll.Wait(ctx, k, id)
			return err
		}))
		require.Equal(t, []int{2, 3, 1, 0}, indexes)
	})
}
