package apitest_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// fullDisks and failingDisks hold the directories in which writes and syncs fail.
var fullDisks, failingDisks sync.Map

func newDiskFaultHooks() base.FileHooks {
	getFault := func(directories *sync.Map, path string) error {
		fault, _ := directories.Load(filepath.Dir(path))
		err, _ := fault.(error)
		return err
	}
	return base.FileHooks{
		BeforeWrite: func(path string, _ int64, _ int) error { return getFault(&fullDisks, path) },
		BeforeSync:  func(path string) error { return getFault(&failingDisks, path) },
	}
}

func injectDiskFault(t *testing.T, directories *sync.Map, node *kerneltest.Node) (repair func()) {
	directory, err := filepath.EvalSymlinks(filepath.Dir(node.Config.Path))
	require.NoError(t, err)
	directories.Store(directory, syscall.ENOSPC)
	return func() { directories.Delete(directory) }
}

func TestFullDiskRefusesUpdatesAndDelaysCalls(t *testing.T) {
	noRetry := callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 1})
	_, caller, callee := startPair(t, func(k *callkernel.Kernel) { charge.HandleTx(k, applyCharge, noRetry) })
	completeCall(t, caller, charge, 1)
	repair := injectDiskFault(t, &fullDisks, callee)
	id := kerneltest.Call(caller, charge, 2)
	kerneltest.WaitUntil(t, "failed commit", func() bool { return callee.GetStats().Events["batch_rolled_back"] > 0 })
	_, err := kerneltest.TryCall(callee, charge, 3)
	require.ErrorIs(t, err, callkernel.ErrDiskFull)
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))

	repair()
	requireDone(t, caller, charge, id, 2)
	require.Equal(t, []int{1, 2}, listEffects(t, callee, "charge"))
}

func TestHandshakeOnFullDiskBacksOff(t *testing.T) {
	_, nodes := newCluster(t, "payments-1")
	node := nodes[0]
	// The disk fills between the commit of the first call and the handshake that the call causes.
	var hasCalled atomic.Bool
	var repair func()
	node.Environment.ReachCommitPoint = func(point base.CommitPoint) {
		if point == base.AfterCommit && hasCalled.Swap(false) {
			repair = injectDiskFault(t, &fullDisks, node)
		}
	}
	startNode(node, handleCharge)
	var id callkernel.CallID
	node.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		hasCalled.Store(true)
		id, err = charge.Call(ctx, tx, 1)
		return err
	})
	getRollbackCount := func() int { return int(node.GetStats().Events["batch_rolled_back"]) }
	kerneltest.WaitUntil(t, "failed commit", func() bool { return getRollbackCount() > 0 })
	time.Sleep(100 * time.Millisecond)
	assert.Less(t, getRollbackCount(), 100)
	repair()
	requireDone(t, node, charge, id, 1)
}

func TestFailedSyncConfirmsAndSendsNothing(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	logDirectory, err := filepath.EvalSymlinks(caller.Config.Path + ".replicas")
	require.NoError(t, err)
	updateCtx, cancel := context.WithCancel(ctx)
	require.ErrorIs(t, caller.Kernel.Update(updateCtx, func(ctx context.Context, tx *callkernel.Tx) error {
		failingDisks.Store(logDirectory, syscall.EIO)
		_, err := charge.Call(ctx, tx, 2)
		time.AfterFunc(100*time.Millisecond, cancel)
		return errors.Join(err, insertEffect(ctx, tx, "booking", 2))
	}), callkernel.ErrSyncFailed)
	require.Contains(t, caller.GetStats().Node.Replicas[0].Problem, "The replication log cannot be written")
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))

	// The node writes the batch again, so the transaction commits as a whole.
	failingDisks.Delete(logDirectory)
	require.NoError(t, caller.Kernel.Drain(ctx))
	require.Equal(t, []int{2}, listEffects(t, caller, "booking"))
	require.Equal(t, []int{1, 2}, listEffects(t, callee, "charge"))
}
