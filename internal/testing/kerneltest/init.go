package kerneltest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// Initializer is a callkernel.Node or a callkernel.Kernel.
type Initializer interface {
	InitService(ctx context.Context, options callkernel.InitOptions) (lock []byte, err error)
}

// InitService creates the service of node, and gives its lock to directories.
func InitService(ctx context.Context, tb testing.TB, node Initializer, directories ...*callkernel.Directory) (lock []byte) {
	tb.Helper()
	lock, err := node.InitService(ctx, callkernel.InitOptions{})
	require.NoError(tb, err)
	for _, directory := range directories {
		require.NoError(tb, directory.SetLock(lock))
	}
	return lock
}
