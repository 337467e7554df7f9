package replication

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// buildDirectoryAfterRotations returns the files of a crashed sole voter whose row is in the current file of the log, and that file.
func buildDirectoryAfterRotations(t *testing.T, rotationCount uint64) (directory, currentPath string) {
	original, directory := t.TempDir(), t.TempDir()
	node, err := openSoleVoterLog(t, original, func(options *Options) { options.Limits.RotationBytes = 64 << 10 })
	require.NoError(t, err)
	v := startSoleVoter(t, node, original)
	v.useDatabase(func(db *database.DB) {
		require.NoError(t, errors.Join(db.Exec("CREATE TABLE charges (id); CREATE TABLE padding (bytes)"), db.Commit()))
		for sequence := uint64(0); sequence <= rotationCount; {
			require.NoError(t, errors.Join(db.Exec("DELETE FROM padding; INSERT INTO padding VALUES (randomblob(100000))"), db.Commit(), db.Maintain()))
			v.mutex.Lock()
			sequence, currentPath = v.log.sequence, filepath.Join(directory, logFileNames[v.log.fileIndex])
			v.mutex.Unlock()
		}
		require.NoError(t, errors.Join(db.Exec("INSERT INTO charges VALUES (1)"), db.Commit(), os.CopyFS(directory, os.DirFS(original))))
	})
	return directory, currentPath
}

func TestSoleVoterRefusesLogWithoutItsCurrentFile(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"deleted": os.Remove,
		"empty":   func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			for rotationCount := uint64(1); rotationCount <= 2; rotationCount++ {
				directory, currentPath := buildDirectoryAfterRotations(t, rotationCount)
				content, err := os.ReadFile(currentPath)
				require.NoError(t, errors.Join(err, damage(currentPath)))
				err = ReplayLog(system.GetEnvironment(t.Context()), directory, soleInstance, filepath.Join(directory, replicaFileName))
				require.ErrorContains(t, err, "lacks a file")
				_, err = openSoleVoterLog(t, directory, func(*Options) {})
				require.ErrorContains(t, err, "lacks a file")
				require.NoError(t, os.WriteFile(currentPath, content, base.FileMode))
				openSoleVoter(t, directory).requireRow()
			}
		})
	}
}
