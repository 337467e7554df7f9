package apitest_test

import (
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRepeatedRecoveryListsLostEffectAfterCollectionOfItsAbandonedRun(t *testing.T) {
	blocked := newLatch()
	_, caller, callee := startPair(t, handleRefund, handleLong(charge, blocked.blockAttempt))
	id := kerneltest.Call(caller, charge, 1)
	caller.WaitForState(id, callkernel.StateRunning)
	restore := backUpDatabase(t, callee)
	blocked.release()
	caller.WaitForState(id, callkernel.StateDone)
	restore()
	requireEntries(t, recoverNode(t, callee).AbandonedRuns, id)

	// The process with the longer retention lives until it has asked for the outcome, which closes the run.
	nextRetention := time.Millisecond
	callee.Config.Retention = time.Second
	kerneltest.WaitUntil(t, "GC has deleted the abandoned run", func() bool {
		callee.Start()
		completeCall(t, caller, refund, 1)
		waitForCollection(t, callee)
		callee.Stop()
		report := recoverNode(t, callee)
		requireEntries(t, report.LostEffects, id)
		callee.Config.Retention, nextRetention = nextRetention, callee.Config.Retention
		return len(report.AbandonedRuns) == 0
	})
}
