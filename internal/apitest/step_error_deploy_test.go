package apitest_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// The first process saves the error of "rail" and ends before its handler returns that. No attempt has continued past it.
func TestErrorOfInterruptedAttemptIsRetriedAfterDeployRemovesEarlierStep(t *testing.T) {
	var executionCount, railCount atomic.Int32
	rail := func(ctx context.Context, run *callkernel.Run) error {
		_, err := callkernel.Do(ctx, run, "rail", func(context.Context) (bool, error) {
			if railCount.Add(1) == 1 {
				return false, errTransient
			}
			return true, nil
		})
		return err
	}
	open := startOpenRun(t, newSleepStep("removed", 1), func(ctx context.Context, run *callkernel.Run) error {
		_ = rail(ctx, run) // The blocking step of startOpenRun stands for the end of the process.
		return nil
	})
	open.deployRelease(func(ctx context.Context, run *callkernel.Run) error {
		run.DeclareAddedStep("quote")
		return newValueStep("quote", 1, &executionCount)(ctx, run)
	}, rail)
	status := open.parent.WaitForStatus(open.id, func(status callkernel.Status) bool { return status.State.IsFinal() || isSuspended(status) })
	require.NoError(t, status.Err)
	require.EqualValues(t, 2, railCount.Load())
}
