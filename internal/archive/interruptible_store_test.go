//go:build unix

package archive_test

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/archive"
)

func TestReadOfBlockedFileEndsWithItsContext(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "object")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	store, err := archive.NewDirectoryStore(directory)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	errs := make(chan error)
	go func() {
		_, err := store.Get(ctx, "object")
		errs <- err
	}()
	writer, err := os.OpenFile(path, os.O_WRONLY, 0) // It returns once Get has opened the file, whose read then blocks.
	require.NoError(t, err)
	defer writer.Close()
	cancel()
	require.ErrorIs(t, <-errs, context.Canceled)
}
