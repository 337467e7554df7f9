package callkernel_test

import (
	"bytes"
	"context"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestDamagedReplicaOfNodeReturnsErrMoved(t *testing.T) {
	const text = "a text that one page holds"
	s := newNodeService(t, 3, callkernel.Service{Instances: 3})
	startAndGetKernel := func() *callkernel.Kernel {
		s.startAllNodes()
		s.waitForKernelCounts(3, 1, 1, 1)
		return s.nodes[0].ListKernels()[0]
	}
	require.NoError(t, startAndGetKernel().Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "INSERT INTO charges VALUES (?)", text)
		return err
	}))
	for _, node := range s.nodes { // This moves the page from the WAL to the file.
		require.NoError(t, node.Shutdown(s.ctx))
	}
	damaged := startAndGetKernel()
	content, err := os.ReadFile(damaged.Config().Path)
	require.NoError(t, err)
	file, err := os.OpenFile(damaged.Config().Path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("A"), int64(bytes.Index(content, []byte(text))))
	require.NoError(t, err)

	var stored string
	readText := func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, "SELECT amount FROM charges").Scan(&stored)
	}
	require.Equal(t, callkernel.CodeMoved, callkernel.GetCode(damaged.View(s.ctx, readText)))
	require.ErrorIs(t, damaged.Update(s.ctx, readText), callkernel.ErrMoved)
	s.waitUntil("another kernel reads the row", func() bool {
		return slices.ContainsFunc(slices.Concat(s.nodes[1].ListKernels(), s.nodes[2].ListKernels(), s.nodes[0].ListKernels()),
			func(k *callkernel.Kernel) bool { return k.View(s.ctx, readText) == nil })
	})
	require.Equal(t, text, stored)
}
