package apitest_test

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// step is one step of a handler of book.
type step func(ctx context.Context, run *callkernel.Run) error

func newChildStep(method intMethod, name string, request int) step {
	return func(ctx context.Context, run *callkernel.Run) error {
		_, err := method.RunChild(ctx, run, name, request)
		return err
	}
}

func newValueStep[T any](name string, result T, executionCount *atomic.Int32) step {
	return func(ctx context.Context, run *callkernel.Run) error {
		_, err := callkernel.Do(ctx, run, name, func(context.Context) (T, error) {
			executionCount.Add(1)
			return result, nil
		})
		return err
	}
}

func newSleepStep(name string, duration time.Duration) step {
	return func(ctx context.Context, run *callkernel.Run) error { return run.Sleep(ctx, name, duration) }
}

// handleSteps registers a handler of book that runs steps in order.
func handleSteps(steps ...step) registration {
	return handleLong(book, func(ctx context.Context, run *callkernel.Run, _ int) (err error) {
		for index := 0; index < len(steps) && err == nil; index++ {
			err = steps[index](ctx, run)
		}
		return err
	}, quickRetries)
}

// openRun is a run of book whose handler has completed some steps.
type openRun struct {
	parent, callee *kerneltest.Node
	id             callkernel.CallID
	build          uint64
}

func startOpenRun(t *testing.T, steps ...step) *openRun {
	_, parent, callee := newPair(t)
	blocker := newLatch()
	startNode(callee, handleCharge, handleRefund)
	open := &openRun{parent: parent, callee: callee}
	open.deployRelease(append(steps, func(ctx context.Context, run *callkernel.Run) error { return blocker.blockAttempt(ctx, run, 0) })...)
	open.id = kerneltest.Call(parent, book, 1)
	receiveValue(t, blocker.arrivals)
	return open
}

// deployRelease restarts the parent as another executable.
func (r *openRun) deployRelease(steps ...step) {
	r.build++
	r.parent.Environment.Build = r.build
	r.restartWith(steps...)
}

func (r *openRun) restartWith(steps ...step) {
	r.parent.Stop()
	startNode(r.parent, handleSteps(steps...), refundCharges)
}

func (r *openRun) requireSuspended(t *testing.T, reason string) {
	t.Helper()
	require.ErrorContains(t, r.parent.WaitForStatus(r.id, isSuspended).Err, reason)
	require.Equal(t, 1, getMethodStats(r.parent, "booking.book").SuspendedRuns)
}

func (r *openRun) requireDone(t *testing.T, expectedCharges ...int) {
	t.Helper()
	requireDone(t, r.parent, book, r.id, 1)
	require.ElementsMatch(t, expectedCharges, listEffects(t, r.callee, "charge"))
	require.Zero(t, getMethodStats(r.parent, "booking.book").SuspendedRuns)
}

func TestChangedStepSuspendsRunUntilRollback(t *testing.T) {
	type quote struct{ Cents, Days int }
	type renamedQuote struct{ AmountCents, Days int }
	t.Parallel()
	var repeatCount atomic.Int32
	t.Cleanup(func() { assert.Zero(t, repeatCount.Load()) })
	for name, test := range map[string]struct {
		index   int
		changed step
		reason  string
	}{
		"renamed child":                   {0, newChildStep(charge, "charge-deposit", 1500), `saved step "charge"`},
		"renamed child, new amount":       {0, newChildStep(charge, "charge-deposit", 1600), `saved step "charge"`},
		"child of another method":         {0, newChildStep(refund, "charge", 1500), "payments.refund"},
		"child becomes value":             {0, newValueStep("charge", 1, &repeatCount), "saved as a child step"},
		"renamed value":                   {1, newValueStep("price", quote{}, &repeatCount), `saved step "quote"`},
		"renamed child of another method": {0, newChildStep(refund, "credit", 1500), `the saved step "charge"`},
		"renamed child becomes value":     {0, newValueStep("pay", 1, &repeatCount), `the saved step "charge"`},
		"renamed value of another type":   {1, newValueStep("price", "text", &repeatCount), `the saved step "quote"`},
		"renamed value without result":    {1, newValueStep("price", struct{}{}, &repeatCount), `the saved step "quote"`},
		"renamed value becomes child":     {1, newChildStep(refund, "price", 1), `the saved step "quote"`},
		"value of another type":           {1, newValueStep("quote", "text", &repeatCount), `step "quote"`},
		"value with renamed field":        {1, newValueStep("quote", renamedQuote{}, &repeatCount), `step "quote"`},
		"renamed sleep":                   {2, newSleepStep("pause", time.Millisecond), `saved step "wait"`},
		"sleep becomes child":             {2, newChildStep(charge, "wait", 1), "saved as a sleep step"},
	} {
		t.Run(name, func(t *testing.T) {
			var executionCount atomic.Int32
			original := []step{
				newChildStep(charge, "charge", 1500), newValueStep("quote", quote{1, 2}, &executionCount), newSleepStep("wait", time.Millisecond),
			}
			open := startOpenRun(t, original...)
			changed := append([]step(nil), original...)
			changed[test.index] = func(ctx context.Context, run *callkernel.Run) error {
				_ = test.changed(ctx, run) // A handler that ignores the error must not get past it either.
				return nil
			}
			open.deployRelease(changed...)
			open.requireSuspended(t, test.reason)

			open.deployRelease(original...)
			open.requireDone(t, 1500)
			require.EqualValues(t, 1, executionCount.Load())
			require.Empty(t, listEffects(t, open.callee, "refund"))
		})
	}
}

func TestRemovedOrShortHandlerSuspendsStartedRun(t *testing.T) {
	t.Parallel()
	for reason, changed := range map[string]registration{
		"has no handler":          recordResults,
		"now has a short handler": func(k *callkernel.Kernel) { book.HandleTx(k, applyCharge) },
	} {
		t.Run(reason, func(t *testing.T) {
			original := newChildStep(charge, "charge", 1500)
			open := startOpenRun(t, original)
			open.parent.Stop()
			startNode(open.parent, changed)
			open.requireSuspended(t, reason)
			open.deployRelease(original)
			open.requireDone(t, 1500)
		})
	}
}

func TestSuspendedRunCanBeCancelled(t *testing.T) {
	open := startOpenRun(t, newChildStep(charge, "charge", 1500))
	open.deployRelease(newChildStep(charge, "charge-deposit", 1500))
	open.requireSuspended(t, "charge-deposit")
	require.Equal(t, stoppedOutcome, open.parent.WaitCancel(open.parent.Cancel(open.id)))
	waitForEffects(t, open.callee, "refund", 1500)
	require.Equal(t, []int{1500}, listEffects(t, open.callee, "charge"))
}

func TestReorderedAndRemovedStepsNeedDeclarationOnlyBeforeNewEffect(t *testing.T) {
	var executionCount atomic.Int32
	deposit, quote := newChildStep(charge, "charge", 1500), newValueStep("quote", 7, &executionCount)
	open := startOpenRun(t, deposit, newValueStep("removed", true, &executionCount), quote, newSleepStep("wait", time.Millisecond))
	steps := []step{
		newSleepStep("first", 2*time.Millisecond), quote, deposit, newValueStep("check", "ok", &executionCount),
		newValueStep("notify", struct{}{}, &executionCount), newChildStep(charge, "fee", 30),
	}
	open.deployRelease(steps...)
	open.requireSuspended(t, `the new do step "check" may repeat the saved step "removed"`)
	open.deployRelease(append([]step{newDeclaration(func(run *callkernel.Run) { run.DeclareRemovedStep("removed") })}, steps...)...)
	open.requireDone(t, 1500, 30)
	require.EqualValues(t, 4, executionCount.Load())
}

func TestFreshRunDoesNotReleaseSuspendedRun(t *testing.T) {
	open := startOpenRun(t, newChildStep(charge, "charge", 1500))
	open.deployRelease(newChildStep(charge, "fee", 30), newChildStep(charge, "charge", 1500))
	open.requireSuspended(t, "DeclareAddedStep")
	completeCall(t, open.parent, book, 2) // It reaches the step "charge", but may have taken another branch.
	attempt := open.parent.GetStatus(open.id).Attempt
	status := open.parent.WaitForStatus(open.id, func(status callkernel.Status) bool { return status.State.IsFinal() || status.Attempt > attempt+1 })
	require.True(t, isSuspended(status))
	require.Equal(t, []int{1500, 30, 1500}, listEffects(t, open.callee, "charge"))
}

func TestChildrenInAnotherOrderContinueWithoutDeploy(t *testing.T) {
	newLeg := func(leg int) step { return newChildStep(charge, "leg-"+strconv.Itoa(leg), leg) }
	open := startOpenRun(t, newLeg(1), newLeg(2))
	open.restartWith(newLeg(3), newLeg(2), newLeg(4), newLeg(1))
	open.requireDone(t, 1, 2, 3, 4)
}

func TestChildThatReplacesSavedOneWithoutDeployIsReported(t *testing.T) {
	open := startOpenRun(t, newChildStep(charge, "charge", 1500))
	open.restartWith(newChildStep(refund, "credit", 1500))
	open.requireSuspended(t, `never reached the saved child step "charge"`)
}

func TestRenameOfFailedStepSuspendsRun(t *testing.T) {
	var executionCount atomic.Int32
	open := startOpenRun(t, func(ctx context.Context, run *callkernel.Run) error {
		_, _ = callkernel.Do(ctx, run, "rail", func(context.Context) (int, error) { return 0, errDeclined })
		return newChildStep(charge, "road", 1)(ctx, run)
	})
	open.deployRelease(newValueStep("train", 1, &executionCount))
	open.requireSuspended(t, `saved step "rail"`)
	require.Zero(t, executionCount.Load())
}
