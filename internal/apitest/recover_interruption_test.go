package apitest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/inspector"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestInterruptedRecoveryKeepsInstanceFenced(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	incarnation := callee.GetStats().Incarnation
	restore := backUpDatabase(t, callee)
	lostID := completeCall(t, caller, charge, 2)
	restore()
	caller.Stop()
	require.NoError(t, caller.Open()) // Before Start it answers a Hello, but lists no record.

	recoverCtx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	result := make(chan error)
	go func() {
		_, err := callkernel.Recover(recoverCtx, callee.Config, callkernel.RecoverOptions{Timeout: kerneltest.Timeout})
		result <- err
	}()
	var newIncarnation string
	kerneltest.WaitUntil(t, "the database has a new incarnation", func() bool {
		reader, err := inspector.Open(inspector.Options{Path: callee.Config.Path})
		if err != nil { // The recovery is opening the file.
			return false
		}
		defer reader.Close()
		stats, err := reader.GetStats(ctx)
		newIncarnation = stats.Incarnation
		return err == nil && newIncarnation != incarnation
	})
	interrupt()
	require.ErrorIs(t, <-result, context.Canceled)
	require.ErrorContains(t, callee.OpenAndGetFence(), "its recovery has not finished")

	caller.Restart()
	report := recoverNode(t, callee)
	requireEntries(t, report.LostEffects, lostID)
	require.Equal(t, newIncarnation, report.Incarnation)
	require.Contains(t, report.Reason, "peer booking-1 has seen position")
	callee.Start()
	completeCall(t, caller, charge, 3)
}
