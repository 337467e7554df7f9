package apitest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

type (
	centsRequest struct {
		Cents int `json:"cents"`
	}
	amountRequest struct {
		AmountCents int `json:"amount_cents"`
	}
)

func TestCallThatDoesNotFitShortHandlerWaitsForUpgrade(t *testing.T) {
	ctx, caller, callee := newPair(t)
	startNode(callee, handleCharge)
	startNode(caller)
	floatCharge := callkernel.NewMethod[float64, float64]("payments", "charge")
	id := kerneltest.Call(caller, floatCharge, 1.5)
	require.Equal(t, callkernel.StatePending, caller.WaitForStatus(id, hasError).State)

	callee.Stop()
	startNode(callee, func(k *callkernel.Kernel) {
		floatCharge.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request float64) (float64, error) { return 2 * request, nil })
	})
	response, err := floatCharge.Wait(ctx, caller.Kernel, id)
	require.NoError(t, err)
	require.InDelta(t, 3, response, 0)
}

// handleTypedCharge registers a long handler of payments.charge, and an abort hook, for the request type Req.
func handleTypedCharge[Req any](getCents func(Req) int, work func(context.Context, *callkernel.Run, int) error) registration {
	return func(k *callkernel.Kernel) {
		method := callkernel.NewMethod[Req, int]("payments", "charge")
		method.Handle(k, func(ctx context.Context, run *callkernel.Run, request Req) (intCommit, error) {
			return commitCharge(getCents(request)), work(ctx, run, getCents(request))
		}, quickRetries)
		method.OnAbort(k, func(_ context.Context, _ *callkernel.AbortedRun, request Req) (callkernel.TxFunc, error) {
			return func(ctx context.Context, tx *callkernel.Tx) error {
				return insertEffect(ctx, tx, "aborted", getCents(request))
			}, nil
		})
	}
}

func TestChangedRequestTypeSuspendsOpenRunsAndHooksUntilRollback(t *testing.T) {
	t.Parallel()
	for name, changed := range map[string]registration{
		"renamed field": handleTypedCharge(func(request amountRequest) int { return request.AmountCents }, workBriefly),
		"changed type":  handleTypedCharge(func(request struct{ Cents string }) int { return len(request.Cents) }, workBriefly),
	} {
		t.Run(name, func(t *testing.T) {
			const runCount = 8
			ctx, caller, callee := newPair(t)
			method, blocker := callkernel.NewMethod[centsRequest, int]("payments", "charge"), newLatch()
			original := handleTypedCharge(func(request centsRequest) int { return request.Cents }, blocker.blockAttempt)
			startNode(callee, original)
			startNode(caller)
			var ids []callkernel.CallID
			for cents := range runCount {
				ids = append(ids, kerneltest.Call(caller, method, centsRequest{cents + 1}))
				receiveValue(t, blocker.arrivals)
			}
			callee.Stop()
			startNode(callee, changed)
			unstartedID := kerneltest.Call(caller, method, centsRequest{100})
			for _, id := range append(ids, unstartedID) {
				caller.WaitForStatus(id, isSuspended)
			}
			require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(unstartedID)))
			require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(ids[0])))
			kerneltest.WaitUntil(t, "a suspended hook", func() bool { return getMethodStats(callee, "payments.charge").SuspendedHooks == 1 })
			require.Equal(t, runCount-1, getMethodStats(callee, "payments.charge").SuspendedRuns)

			callee.Stop()
			blocker.release()
			startNode(callee, original)
			require.NoError(t, callee.Kernel.Drain(ctx))
			require.ElementsMatch(t, []int{2, 3, 4, 5, 6, 7, 8}, listEffects(t, callee, "charge"))
			require.Equal(t, []int{1}, listEffects(t, callee, "aborted"), "no handler saw the unstarted call")
		})
	}
}

func TestChangedResponseTypeSuspendsParentUntilRollback(t *testing.T) {
	t.Parallel()
	textCharge := callkernel.NewMethod[int, string]("payments", "charge")
	for name, wait := range map[string]func(context.Context, *callkernel.Kernel, *callkernel.Child[string]){
		"Child.Wait": func(ctx context.Context, _ *callkernel.Kernel, child *callkernel.Child[string]) {
			_, _ = child.Wait(ctx)
		},
		"Method.Wait": func(ctx context.Context, k *callkernel.Kernel, child *callkernel.Child[string]) {
			_, _ = textCharge.Wait(ctx, k, child.ID())
		},
	} {
		t.Run(name, func(t *testing.T) {
			original := newChildStep(charge, "charge", 1500)
			open := startOpenRun(t, original)
			open.deployRelease(func(ctx context.Context, run *callkernel.Run) error {
				child, err := textCharge.CallChild(ctx, run, "charge", 1500)
				if err == nil {
					wait(ctx, open.parent.Kernel, child)
				}
				return err
			})
			open.requireSuspended(t, "response")
			open.deployRelease(original)
			open.requireDone(t, 1500)
			require.Empty(t, listEffects(t, open.callee, "refund"))
		})
	}
}

func TestChangedResponseTypeSuspendsHookUntilRollback(t *testing.T) {
	_, caller, callee := newPair(t)
	startNode(callee, handleCharge)
	startNode(caller, func(k *callkernel.Kernel) {
		callkernel.NewMethod[int, string]("payments", "charge", slowRetries).OnResult(k,
			func(context.Context, *callkernel.Tx, callkernel.Result[int, string]) error { return nil })
	})
	completeCall(t, caller, charge, 1)
	require.Equal(t, 1, getMethodStats(caller, "payments.charge").FailingHooks)
	require.Equal(t, 1, getMethodStats(caller, "payments.charge").SuspendedHooks)
	caller.Stop()
	startNode(caller, recordResults)
	waitForEffects(t, caller, "done", 1)
}
