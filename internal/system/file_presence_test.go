package system

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestDeletedLogFileRefusesWrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	file, err := NewFileSystem(base.FileHooks{}).CreateLogFile(path)
	require.NoError(t, err)
	block := make([]byte, file.GetBlockBytes())
	require.NoError(t, file.WriteSynced(block, 0))
	require.NoError(t, os.Remove(path))
	require.Equal(t, base.CodeStorageFailed, base.GetCode(file.WriteSynced(block, 0)))
	require.NoError(t, file.Close())
}
