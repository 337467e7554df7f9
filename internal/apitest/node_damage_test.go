package apitest_test

import (
	"bytes"
	"context"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

const storedText = "a text that one page holds"

func insertText(ctx context.Context, tx *callkernel.Tx) error {
	_, err := tx.ExecContext(ctx, "CREATE TABLE texts AS SELECT ? AS text", storedText)
	return err
}

func readText(ctx context.Context, tx *callkernel.Tx) error {
	return tx.QueryRowContext(ctx, "SELECT 1 FROM texts WHERE text = ?", storedText).Scan(new(int))
}

// damageText needs a restart after insertText, which moves the page to the file and out of every cache.
func damageText(t *testing.T, k *callkernel.Kernel) {
	content, err := os.ReadFile(k.Config().Path)
	require.NoError(t, err)
	file, err := os.OpenFile(k.Config().Path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("A"), int64(bytes.Index(content, []byte(storedText))))
	require.NoError(t, err)
}

func TestViewOfOpenOutlastsDamagedReplica(t *testing.T) {
	s := newOpenService(t, callkernel.Service{})
	s.startKernels(0, 1, 2)
	require.NoError(t, s.kernels[0].Update(s.ctx, insertText))
	require.NoError(t, s.kernels[0].Shutdown(s.ctx))
	s.startKernels(0)
	require.NoError(t, s.kernels[0].WaitActive(s.ctx))
	damageText(t, s.kernels[0])
	require.NoError(t, s.kernels[0].View(s.ctx, readText))
}

// ErrCorrupt would advise a restore, although the other replicas have every commit.
func TestShutdownReturnsNoErrorForDamageThatNextStartRepairs(t *testing.T) {
	s := newOpenService(t, callkernel.Service{})
	s.startKernels(0, 1, 2)
	require.NoError(t, s.kernels[0].Update(s.ctx, insertText))
	require.NoError(t, s.kernels[0].Shutdown(s.ctx))
	s.startKernels(0)
	k := s.kernels[0]
	isReady := func() bool { return k.CheckReady() == nil }
	s.waitUntil("the kernel is ready", isReady)
	damageText(t, k)
	shutdownErrs := make(chan error, 1)
	require.Error(t, k.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		go func() { shutdownErrs <- k.Shutdown(s.ctx) }()
		s.waitUntil("the shutdown has begun", func() bool { return !isReady() })
		return readText(ctx, tx)
	}))
	require.NoError(t, <-shutdownErrs)
	s.startKernels(0)
	require.NoError(t, s.kernels[0].View(s.ctx, readText))
}

// The next engine cannot open before the View has returned, so an operation inside it must not wait for that engine.
func TestOperationInsideViewDoesNotWaitForNextEngine(t *testing.T) {
	s := newOpenService(t, callkernel.Service{})
	s.startKernels(0, 1, 2)
	k := s.kernels[0]
	require.NoError(t, k.Update(s.ctx, insertCharge))
	var innerErr error
	require.NoError(t, k.View(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		if err := tx.QueryRowContext(ctx, "SELECT count(*) FROM charges").Scan(new(int)); err != nil || innerErr != nil {
			return err
		}
		for s.failsWrites.Store(true); innerErr == nil; { // A majority has the commit whose write stops the engine.
			innerErr = k.Update(ctx, insertCharge)
		}
		return innerErr
	}))
	require.ErrorIs(t, innerErr, callkernel.ErrStorageFailed)
	require.NoError(t, k.Update(s.ctx, insertCharge))
}

func TestDamagedReplicaOfNodeReturnsErrMoved(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{Instances: 3})
	startAndGetKernel := func() *callkernel.Kernel { // The instance can run on another node after the restart.
		s.startAllNodes()
		s.waitForKernelCounts(3, 1, 1, 1)
		kernels := slices.Concat(s.nodes[0].ListKernels(), s.nodes[1].ListKernels(), s.nodes[2].ListKernels())
		index := slices.IndexFunc(kernels, func(k *callkernel.Kernel) bool { return k.Config().Instance == "payments.0" })
		require.GreaterOrEqual(t, index, 0)
		return kernels[index]
	}
	require.NoError(t, startAndGetKernel().Update(s.ctx, insertText))
	for _, node := range s.nodes {
		require.NoError(t, node.Shutdown(s.ctx))
	}
	damaged := startAndGetKernel()
	damageText(t, damaged)

	err := damaged.View(s.ctx, readText)
	require.Equal(t, callkernel.CodeMoved, callkernel.GetCode(err), "%v", err)
	require.ErrorIs(t, damaged.Update(s.ctx, readText), callkernel.ErrMoved)
	s.waitUntil("another kernel reads the row", func() bool {
		return slices.ContainsFunc(slices.Concat(s.nodes[1].ListKernels(), s.nodes[2].ListKernels(), s.nodes[0].ListKernels()),
			func(k *callkernel.Kernel) bool { return k.View(s.ctx, readText) == nil })
	})
}
