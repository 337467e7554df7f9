package apitest_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// openService is a nodeService whose processes call Open.
type openService struct {
	*nodeService
	kernels []*callkernel.Kernel
	// failsWrites makes the next write to the WAL of payments-0 on its own node fail.
	failsWrites atomic.Bool
}

func newOpenService(t *testing.T, service callkernel.Service) *openService {
	s := &openService{nodeService: newNodeService(t, 3, service), kernels: make([]*callkernel.Kernel, 3)}
	s.nodes = nil
	t.Cleanup(func() {
		for _, k := range s.kernels {
			if k != nil {
				kerneltest.ShutDownAtOnce(t, k.Shutdown)
			}
		}
	})
	return s
}

func (s *openService) getConfig(index int) callkernel.Config {
	config := s.configs[index]
	return callkernel.Config{
		Instance: config.Name, Path: filepath.Join(config.DataDirectory, config.Name+".db"), Directory: config.Directory, Insecure: true, Development: true,
		Logger: config.Logger, ShutdownGracePeriod: time.Millisecond,
	}
}

// startKernels runs an unchanged program for each index, concurrently.
func (s *openService) startKernels(indexes ...int) {
	var tasks sync.WaitGroup
	for _, index := range indexes {
		ctx := base.WithEnvironment(s.ctx, base.Environment{FileHooks: base.FileHooks{BeforeWrite: func(path string, _ int64, _ int) error {
			if index == 0 && strings.HasSuffix(path, "payments-0.db-wal") && s.failsWrites.Swap(false) {
				return syscall.EIO
			}
			return nil
		}}})
		tasks.Go(func() {
			k, err := callkernel.Open(ctx, s.getConfig(index))
			if s.kernels[index] = k; assert.NoError(s.t, err) && assert.NoError(s.t, setUpCharges(s.ctx, k)) {
				assert.NoError(s.t, k.Start(s.ctx))
			}
		})
	}
	tasks.Wait()
	require.False(s.t, s.t.Failed())
}

func (s *openService) waitForCopies(index, copyCount int) {
	s.waitUntil("the instance has its copies", func() bool {
		stats, err := s.kernels[index].GetStats(s.ctx)
		require.NoError(s.t, err)
		return slices.ContainsFunc(stats.Node.Replicas, func(r callkernel.ReplicaStats) bool { return r.Running && r.Copies == copyCount })
	})
}

func insertCharge(ctx context.Context, tx *callkernel.Tx) error {
	_, err := tx.ExecContext(ctx, `INSERT INTO charges VALUES (0)`)
	return err
}

// countCharges reads payments-0.
func (s *openService) countCharges() (count int) {
	s.t.Helper()
	require.NoError(s.t, s.kernels[0].View(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, `SELECT count(*) FROM charges`).Scan(&count)
	}))
	return count
}

func TestOpenRestoresEmptyDiskWithOpenCall(t *testing.T) {
	s := newOpenService(t, callkernel.Service{})
	s.startKernels(0, 1, 2)
	var id callkernel.CallID
	require.NoError(t, s.kernels[0].Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if id, err = refund.Call(ctx, tx, 1); err != nil {
			return err
		}
		return insertCharge(ctx, tx)
	}))
	require.NoError(t, s.kernels[0].Shutdown(s.ctx))
	require.NoError(t, os.RemoveAll(s.configs[0].DataDirectory))
	require.NoError(t, os.Mkdir(s.configs[0].DataDirectory, 0o700))
	s.startKernels(0)
	assert.Equal(t, 1, s.countCharges())
	status, err := s.kernels[0].GetStatus(s.ctx, id)
	require.NoError(t, err)
	assert.Contains(t, []callkernel.State{callkernel.StatePending, callkernel.StateRunning}, status.State)
}

func TestKernelsOfFirstStartOpenOneAfterAnother(t *testing.T) {
	s := newOpenService(t, callkernel.Service{})
	var setups sync.WaitGroup
	defer setups.Wait()
	for index := range s.kernels {
		k, err := callkernel.Open(s.ctx, s.getConfig(index))
		require.NoError(t, err)
		s.kernels[index] = k
		setups.Go(func() { assert.NoError(t, setUpCharges(s.ctx, k)) })
	}
}

func TestOpenWaitsThroughLossOfMajority(t *testing.T) {
	s := newOpenService(t, callkernel.Service{})
	s.startKernels(0, 1, 2)
	require.NoError(t, s.kernels[1].Shutdown(s.ctx))
	require.NoError(t, s.kernels[2].Shutdown(s.ctx))
	k := s.kernels[0]
	runWithTimeout := func(run func(context.Context, callkernel.TxFunc) error, fn callkernel.TxFunc) error {
		ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
		defer cancel()
		return run(ctx, fn)
	}
	doNothing := func(context.Context, *callkernel.Tx) error { return nil }
	require.ErrorIs(t, runWithTimeout(k.View, doNothing), context.DeadlineExceeded)
	require.Error(t, runWithTimeout(k.Update, doNothing))
	// The outcome is unknown once fn has run, which it does not while an earlier commit waits.
	hasRun := false
	err := runWithTimeout(k.Update, func(ctx context.Context, tx *callkernel.Tx) error {
		hasRun = true
		return insertCharge(context.WithoutCancel(ctx), tx)
	})
	expectedCount := 0
	if require.ErrorIs(t, err, context.DeadlineExceeded); hasRun {
		require.ErrorIs(t, err, callkernel.ErrCommitUnknown)
		require.ErrorIs(t, err, callkernel.ErrSyncFailed)
		expectedCount = 1
	}
	stats, err := k.GetStats(s.ctx)
	require.NoError(t, err)
	assert.Equal(t, callkernel.ModeWaiting, stats.Mode)

	s.startKernels(1, 2)
	require.NoError(t, k.Update(s.ctx, insertCharge))
	assert.Equal(t, expectedCount+1, s.countCharges())
	require.NoError(t, k.Err())
}

func TestKernelFromOpenIsReadyOnlyWithItsReplicas(t *testing.T) {
	s := newOpenService(t, callkernel.Service{})
	s.startKernels(0, 1, 2)
	areAllReady := func() bool {
		return !slices.ContainsFunc(s.kernels, func(k *callkernel.Kernel) bool { return k.CheckReady() != nil })
	}
	s.waitUntil("all kernels are ready", areAllReady)
	for _, k := range s.kernels[1:] {
		require.NoError(t, k.Shutdown(s.ctx))
		require.ErrorIs(t, k.CheckReady(), callkernel.ErrStopped)
	}
	s.waitUntil("the last kernel is not ready", func() bool { return errors.Is(s.kernels[0].CheckReady(), callkernel.ErrNotReady) })
	s.startKernels(1, 2)
	s.waitUntil("all kernels are ready again", areAllReady)
}

func TestOpenOutlastsFailureOfItsOwnReplica(t *testing.T) {
	s := newOpenService(t, callkernel.Service{})
	s.startKernels(0, 1, 2)
	k := s.kernels[0]
	for range 5 {
		s.failsWrites.Store(true)
		require.NoError(t, k.Update(s.ctx, insertCharge))
	}
	assert.Equal(t, 5, s.countCharges())
	var id callkernel.CallID
	require.NoError(t, k.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = charge.Call(ctx, tx, 7)
		return err
	}))
	_, err := charge.Wait(s.ctx, k, id)
	require.NoError(t, err, "the kernel has started again")
	require.NoError(t, k.CheckHealth())
}

func TestSingleCopyBecomesReplicatedAndThenMovable(t *testing.T) {
	s := newOpenService(t, callkernel.Service{Replicas: 1})
	s.startKernels(0, 1, 2)
	require.NoError(t, s.kernels[0].Update(s.ctx, insertCharge))
	directory := s.configs[0].Directory
	require.NoError(t, directory.ReplaceWithServices(nil, directory.ListInstances()...))
	require.NoError(t, s.kernels[1].Shutdown(s.ctx))
	s.startKernels(1)
	for index := range s.kernels {
		s.waitForCopies(index, 3)
	}
	s.nodes = make([]*callkernel.Node, 3)
	for index, k := range s.kernels {
		require.NoError(t, k.Shutdown(s.ctx))
		s.startNode(index)
	}
	s.waitForKernelCounts(3, 1, 1, 1)
	require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	s.waitUntil("another node runs payments-0", func() bool {
		kernels := slices.Concat(s.nodes[1].ListKernels(), s.nodes[2].ListKernels())
		index := slices.IndexFunc(kernels, func(k *callkernel.Kernel) bool { return k.Instance().Name == "payments-0" })
		count := 0
		return index >= 0 && kernels[index].View(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return tx.QueryRowContext(ctx, `SELECT count(*) FROM charges`).Scan(&count)
		}) == nil && assert.Equal(t, 1, count)
	})
}

func TestThirdNodeJoinsRunningSingleCopies(t *testing.T) {
	s := newOpenService(t, callkernel.Service{})
	directory := s.configs[0].Directory
	entries := directory.ListInstances()
	require.NoError(t, directory.Replace(entries[:2]...))
	s.startKernels(0, 1)
	var writes sync.WaitGroup
	writes.Go(func() {
		for range 200 {
			assert.NoError(t, s.kernels[0].Update(s.ctx, insertCharge))
		}
	})
	require.NoError(t, directory.Replace(entries...))
	s.startKernels(2)
	writes.Wait()
	for index := range s.kernels {
		s.waitForCopies(index, 3)
	}
	assert.Equal(t, 200, s.countCharges())
}

func TestOpenRefusesDatabaseOfAnotherInstanceBeforeReplacingIt(t *testing.T) {
	s := newOpenService(t, callkernel.Service{Replicas: 1})
	s.startKernels(0, 1, 2)
	require.NoError(t, s.kernels[0].Shutdown(s.ctx))
	require.NoError(t, s.kernels[1].Shutdown(s.ctx))
	config := s.getConfig(1)
	var err error
	config.Directory, err = callkernel.NewDirectory(config.Directory.ListInstances()...)
	require.NoError(t, err)
	config.Path = s.getConfig(0).Path
	_, err = callkernel.Open(s.ctx, config)
	require.ErrorIs(t, err, callkernel.ErrWrongDatabase)
	s.startKernels(0)
}
