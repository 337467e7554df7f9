package apitest_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// createMarkedBackup does what "callkernel backup" does. restore copies the backup over path.
func createMarkedBackup(t *testing.T, path string) (restore func()) {
	backupPath := filepath.Join(t.TempDir(), "backup.db")
	reader, err := database.OpenReader(path)
	require.NoError(t, err)
	require.NoError(t, reader.Backup(t.Context(), backupPath, store.MarkAsCopy))
	require.NoError(t, reader.Close())
	return func() {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, errors.Join(os.RemoveAll(path+"-wal"), os.RemoveAll(path+"-shm"), os.Rename(backupPath, path)))
	}
}

// requireFence opens node, and waits until it is fenced.
func requireFence(t *testing.T, node *kerneltest.Node) {
	t.Helper()
	err := node.Open()
	if err == nil {
		err = node.Kernel.WaitActive(node.Cluster.Context)
		_ = node.Kernel.Shutdown(node.Cluster.Context) // It repeats err.
	}
	node.Kernel = nil
	require.ErrorIs(t, err, callkernel.ErrFenced, node.Config.Instance)
	require.NoError(t, node.Cluster.Context.Err())
}

func TestRestoreOfOnlyServiceFencesInstanceWithoutBackup(t *testing.T) {
	s := newNodeService(t, 1, callkernel.Service{Instances: 6, Keyed: true})
	s.startAllNodes()
	s.waitForKernelCounts(1, 6)
	for amount := range 24 {
		s.chargeAmount(0, strconv.Itoa(amount), amount)
	}
	restore := createMarkedBackup(t, s.getReplicaPath(0, "payments.0"))
	require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	require.NoError(t, os.RemoveAll(s.configs[0].DataDirectory))
	restore()
	s.startAllNodes()
	s.waitUntil("the node asks for the other backups", func() bool {
		require.Empty(t, slices.DeleteFunc(s.nodes[0].ListKernels(), func(k *callkernel.Kernel) bool { return k.Instance().Name == "payments.0" }))
		return strings.Contains(s.nodes[0].GetStats().Problem, "has a replica of payments.1, payments.2, payments.3, payments.4, payments.5.")
	})
	require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	require.NoError(t, os.WriteFile(s.getReplicaPath(0, "payments.1"), nil, 0o600))
	s.startAllNodes()
	s.waitUntil("payments.1 is fenced", func() bool {
		return slices.ContainsFunc(s.nodes[0].GetStats().Replicas, func(replica callkernel.ReplicaStats) bool {
			return replica.Instance == "payments.1" && strings.Contains(replica.Problem, "restored without a backup of this instance")
		})
	})
	s.waitUntil("payments.1 is recovered without rows", func() bool {
		_, err := s.nodes[0].RecoverInstance(s.ctx, "payments.1", callkernel.RecoverOptions{Timeout: 100 * time.Millisecond})
		return err == nil
	})
	s.waitUntil("payments.1 runs", func() bool { return s.findRunner("payments.1") == 0 })
}

func TestTwoBackupsDoNotConfirmEachOther(t *testing.T) {
	t.Run("backup", func(t *testing.T) { testTwoCopiesAreRefused(t, createMarkedBackup) })
	t.Run("plain copy", func(t *testing.T) { testTwoCopiesAreRefused(t, createPlainCopy) })
}

// createPlainCopy reads the closed database at path. restore puts it on an otherwise empty disk.
func createPlainCopy(t *testing.T, path string) (restore func()) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return func() {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Dir(path)), os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
}

func testTwoCopiesAreRefused(t *testing.T, createCopy func(t *testing.T, path string) (restore func())) {
	ctx, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	callee.Stop()
	id := kerneltest.Call(caller, charge, 2)
	caller.Stop()
	restoreCaller, restoreCallee := createCopy(t, caller.Config.Path), createCopy(t, callee.Config.Path)
	caller.Cluster.Start()
	requireDone(t, caller, charge, id, 2)
	caller.Stop()
	callee.Stop()
	restoreCaller()
	restoreCallee()

	require.NoError(t, caller.Open())
	callee.Kernel = nil
	err := callee.Open()
	kerneltest.WaitUntil(t, "a backup is fenced", func() bool {
		if err == nil {
			err = errors.Join(caller.Kernel.Err(), callee.Kernel.Err())
		}
		return err != nil
	})
	require.ErrorContains(t, err, "runs on a copy too")
	for _, node := range caller.Cluster.Nodes {
		if node.Kernel != nil {
			_, err := node.Kernel.GetStatus(ctx, id)
			require.ErrorIs(t, err, callkernel.ErrFenced)
			_ = node.Kernel.Shutdown(ctx) // The other one is fenced too, or stays quarantined.
			node.Kernel = nil
		}
	}
}

func TestRecoveredPeerDoesNotConfirmBackupThatNeverMetIt(t *testing.T) {
	ctx, caller, callee := newPair(t)
	startNode(callee, handleCharge)
	restoreCallee := backUpDatabase(t, callee)
	callee.Stop()
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1)
	caller.Stop()
	restoreCaller := createMarkedBackup(t, caller.Config.Path)
	caller.Cluster.Start()
	requireDone(t, caller, charge, id, 1)
	caller.Stop()
	restoreCaller()
	restoreCallee()
	_, err := callkernel.Recover(ctx, callee.Config, callkernel.RecoverOptions{Timeout: time.Millisecond, Force: true})
	require.NoError(t, err)
	callee.Start()
	requireFence(t, caller)
}

func TestRolledBackSingleCopyWaitsForCalleeThatItNeverMet(t *testing.T) {
	for name, options := range map[string][]callkernel.CallOption{"backlog": nil, "delayed": {callkernel.WithDelay(time.Second)}} {
		t.Run(name, func(t *testing.T) {
			ctx, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
			caller, knownCallee, unmetCallee := nodes[0], nodes[1], nodes[2]
			startNode(knownCallee, handleCharge)
			startNode(caller)
			completeCall(t, caller, charge, 0)
			knownCallee.Stop()
			caller.Restart()
			id := kerneltest.Call(caller, charge, 1, options...)
			restore := backUpDatabase(t, caller)
			startNode(unmetCallee, handleCharge)
			requireDone(t, caller, charge, id, 1)
			unmetCallee.Stop()
			restore()
			knownCallee.Start()
			caller.Start()
			shortCtx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
			defer cancel()
			require.ErrorIs(t, caller.Kernel.WaitActive(shortCtx), context.DeadlineExceeded)
			caller.Stop()
			unmetCallee.Start()
			requireFence(t, caller)
			require.Equal(t, []int{0}, listEffects(t, knownCallee, "charge"))
		})
	}
}

func TestRetirementRefutesFenceOfPeerThatMissedIt(t *testing.T) {
	ctx, nodes := newCluster(t, "front-1", "booking-1", "payments-1")
	latePeer, informedPeer, callee := nodes[0], nodes[1], nodes[2]
	startNode(callee, handleCharge)
	for _, caller := range nodes[:2] {
		startNode(caller)
		completeCall(t, caller, charge, 1)
	}
	callee.Stop()
	informedPeer.Restart()
	_, err := informedPeer.Kernel.RetirePeer(ctx, "payments-1")
	require.NoError(t, err)
	informedPeer.Stop()
	callee.Config.Path += ".empty"
	callee.Environment.AdjustLimits = func(limits *base.Limits) { limits.VerifyTimeout = kerneltest.Timeout }
	requireFence(t, callee)
	latePeer.Stop()
	require.ErrorIs(t, callee.OpenAndGetFence(), callkernel.ErrFenced, "silence refutes nothing")

	latePeer.Start()
	informedPeer.Start()
	callee.Start()
	for _, caller := range nodes[:2] {
		completeCall(t, caller, charge, 2)
	}
}

func TestResolveRefusesCallThatSuccessorOfRetiredPeerMayHaveRun(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	callee.Stop()
	caller.Restart()
	_, err := caller.Kernel.RetirePeer(ctx, "payments-1")
	require.NoError(t, err)
	id := kerneltest.Call(caller, charge, 2)
	restore := backUpDatabase(t, caller)
	callee.Config.Path += ".empty"
	callee.Start()
	requireDone(t, caller, charge, id, 2)
	callee.Stop()
	restore()
	_, err = callkernel.Recover(ctx, caller.Config, callkernel.RecoverOptions{Timeout: time.Millisecond, Force: true})
	require.NoError(t, err)
	caller.Start()
	err = caller.Kernel.ResolveCall(ctx, id, callkernel.Resolution{State: callkernel.StatePending})
	require.ErrorContains(t, err, "an instance that the recovery did not reach")
}

func TestListedInstancesDoNotStartEmptyBesideRestoredOne(t *testing.T) {
	s := newNodeService(t, 5, callkernel.Service{})
	for index := range s.configs {
		s.configs[index].Development = false
	}
	s.startAllNodes()
	kerneltest.InitService(s.ctx, t, s.nodes[0], s.configs[0].Directory)
	s.waitForKernelCounts(3, 1, 1, 1, 1, 1)
	getPath := func(index int) string {
		return filepath.Join(s.configs[index].DataDirectory, s.configs[index].Name+".db")
	}
	restore := createMarkedBackup(t, getPath(0))
	cancelledCtx, cancel := context.WithCancel(s.ctx)
	cancel()
	for index, node := range s.nodes {
		require.NoError(t, node.ShutdownForRestart(cancelledCtx))
		require.NoError(t, os.RemoveAll(s.configs[index].DataDirectory))
	}
	restore()
	s.startNode(0)
	for index := 1; index < len(s.nodes); index++ {
		s.startNode(index)
	}
	for _, node := range s.nodes[1:] {
		s.waitUntil("the node asks for a backup", func() bool {
			require.Empty(t, node.ListKernels())
			return strings.Contains(node.GetStats().Problem, "restore a backup")
		})
	}

	require.NoError(t, s.nodes[1].ShutdownForRestart(cancelledCtx))
	require.NoError(t, os.WriteFile(getPath(1), nil, 0o600))
	s.startNode(1)
	s.waitUntil("the empty file has created a fenced payments-1", func() bool {
		return slices.ContainsFunc(s.nodes[1].GetStats().Replicas, func(replica callkernel.ReplicaStats) bool {
			return replica.Instance == "payments-1" && strings.Contains(replica.Problem, "callkernel recover payments-1")
		})
	})
}

func TestTwoCopiedDirectoriesContinueOpenCallOnlyAsDeclaredMoves(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	callee.Stop()
	id := kerneltest.Call(caller, charge, 2)
	caller.Stop()
	for _, node := range caller.Cluster.Nodes {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(node.Config.Path))))
		node.Config.Path = filepath.Join(directory, filepath.Base(node.Config.Path))
		err := node.Open()
		require.ErrorIs(t, err, callkernel.ErrWrongDatabase)
		_, identityPath, _ := strings.Cut(err.Error(), "its original has not run since, delete ")
		require.NoError(t, os.Remove(identityPath))
		require.NoError(t, node.Open())
	}
	handleCharge(callee.Kernel)
	for _, node := range caller.Cluster.Nodes {
		require.NoError(t, node.Kernel.WaitActive(ctx))
		require.NoError(t, node.Kernel.Start(ctx))
	}
	requireDone(t, caller, charge, id, 2)
}
