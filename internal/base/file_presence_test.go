package base

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletedLogFileRefusesWrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	file, err := NewSystemFileSystem(FileHooks{}).CreateLogFile(path)
	require.NoError(t, err)
	block := make([]byte, file.GetBlockBytes())
	require.NoError(t, file.WriteSynced(block, 0))
	require.NoError(t, os.Remove(path))
	require.Equal(t, CodeStorageFailed, GetCode(file.WriteSynced(block, 0)))
	require.NoError(t, file.Close())
}
