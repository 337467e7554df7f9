package apitest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func newDeclaration(declare func(*callkernel.Run)) step {
	return func(_ context.Context, run *callkernel.Run) error {
		declare(run)
		return nil
	}
}

func TestDeclaredRenamesUseSavedSteps(t *testing.T) {
	var executionCount atomic.Int32
	open := startOpenRun(t, newChildStep(charge, "charge", 1500), newValueStep("quote", 7, &executionCount))
	open.deployRelease(newDeclaration(func(run *callkernel.Run) {
		run.DeclareRenamedStep("charge", "deposit")
		run.DeclareRenamedStep("deposit", "charge-deposit")
		run.DeclareRenamedStep("quote", "price")
	}), newChildStep(charge, "charge-deposit", 1500), newValueStep("price", 8, &executionCount))
	open.requireDone(t, 1500)
	require.EqualValues(t, 1, executionCount.Load())
}

func TestDeclaredAdditionAndRemovalLetSimilarStepRun(t *testing.T) {
	t.Parallel()
	fee := newChildStep(charge, "fee", 30)
	for name, steps := range map[string][]step{
		"added":   {newDeclaration(func(run *callkernel.Run) { run.DeclareAddedStep("fee") }), fee, newChildStep(charge, "charge", 1500)},
		"removed": {newDeclaration(func(run *callkernel.Run) { run.DeclareRemovedStep("charge") }), fee},
	} {
		t.Run(name, func(t *testing.T) {
			open := startOpenRun(t, newChildStep(charge, "charge", 1500))
			open.deployRelease(steps...)
			open.requireDone(t, 1500, 30)
		})
	}
}

func TestPredatesKeepsOldRunOnOldPathInEveryAttempt(t *testing.T) {
	open := startOpenRun(t, newChildStep(charge, "charge", 1500))
	blocker := newLatch()
	release := []step{func(ctx context.Context, run *callkernel.Run) error {
		switch isOld, err := run.Predates(ctx, "lower-deposit"); {
		case err != nil:
			return err
		case isOld:
			return newChildStep(charge, "charge", 1500)(ctx, run)
		default:
			return newChildStep(charge, "deposit", 500)(ctx, run)
		}
	}, func(ctx context.Context, run *callkernel.Run) error { return blocker.blockAttempt(ctx, run, 0) }}
	open.deployRelease(release...)
	newID := kerneltest.Call(open.parent, book, 2)
	receiveValue(t, blocker.arrivals)
	receiveValue(t, blocker.arrivals)

	open.deployRelease(release...)
	blocker.release()
	requireDone(t, open.parent, book, newID, 2)
	open.requireDone(t, 1500, 500)
}

// The fixture's run of book has saved the steps "quote", "charge" and "pause" of handleSleepingParent.
func TestRunOfFormat3AllowsAddedStepsAndRefusesRenamedOnes(t *testing.T) {
	t.Parallel()
	var executionCount atomic.Int32
	quote, pause := newValueStep("quote", 0, &executionCount), newSleepStep("pause", 5*time.Minute)
	for name, test := range map[string]struct {
		steps []step
		fits  bool
	}{
		"added and reordered": {[]step{
			newSleepStep("added", time.Millisecond), pause, newChildStep(charge, "charge", 0), quote, newChildStep(refund, "discount", 1),
		}, true},
		"renamed child": {[]step{quote, newChildStep(charge, "deposit", 0)}, false},
		"renamed value": {[]step{newValueStep("price", 0, &executionCount)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			_, caller, callee := newFixturePair(t, 10*time.Minute)
			for _, node := range caller.Cluster.Nodes {
				copyFixtureFile(t, getFixturePath(3, node), node.Config.Path)
			}
			startNode(callee, handleCharge, handleRefund)
			startNode(caller, handleSteps(test.steps...))
			kerneltest.WaitUntil(t, "end or suspension of the run", func() bool {
				stats := getMethodStats(caller, "booking.book")
				return stats.RunsFinished.Done+uint64(stats.SuspendedRuns) == 1
			})
			require.Equal(t, test.fits, getMethodStats(caller, "booking.book").RunsFinished.Done == 1)
			require.Zero(t, executionCount.Load())
		})
	}
}
