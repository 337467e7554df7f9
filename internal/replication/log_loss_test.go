package replication

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestSoleVoterRefusesLogThatWasRolledBackWithoutItsDatabase(t *testing.T) {
	v, earlier, crashed := openSoleVoter(t, t.TempDir()), t.TempDir(), t.TempDir()
	v.useDatabase(func(db *database.DB) {
		require.NoError(t, errors.Join(db.Exec("CREATE TABLE charges (id)"), db.Commit()))
		require.NoError(t, errors.Join(db.Exec("INSERT INTO charges VALUES (1)"), db.Commit(), os.CopyFS(earlier, os.DirFS(v.directory))))
		require.NoError(t, errors.Join(db.Exec("UPDATE charges SET id = 2"), db.Commit(), os.CopyFS(crashed, os.DirFS(v.directory))))
	})
	for _, name := range logFileNames {
		require.NoError(t, os.Rename(filepath.Join(earlier, name), filepath.Join(crashed, name)))
	}
	path := filepath.Join(crashed, replicaFileName)
	require.ErrorContains(t, ReplayLog(system.GetEnvironment(t.Context()), crashed, soleInstance, path), "the log was rolled back")
	for range 3 { // Each start adds the entry of an election.
		v = openSoleVoter(t, crashed)
		v.requireRefusal()
		require.NoError(t, v.Close())
	}
	require.NoError(t, database.Adopt(path, base.Environment{}))
	openSoleVoter(t, crashed).useDatabase(func(db *database.DB) {
		require.NoError(t, db.View(t.Context(), func(tx *database.Tx) error {
			return tx.QueryRowContext(t.Context(), "SELECT 1 FROM charges WHERE id = 2").Scan(new(int))
		}))
	})
}

func TestRunningNodeRestoresItsLogFiles(t *testing.T) {
	for name, removeFile := range map[string]func(path string) error{
		"deleted":  os.Remove,
		"replaced": func(path string) error { return errors.Join(os.Remove(path), os.WriteFile(path, nil, base.FileMode)) },
	} {
		t.Run(name, func(t *testing.T) {
			directory, crashed := t.TempDir(), t.TempDir()
			useRealIdentity := func(options *Options) { options.Environment.FileIdentity = "" }
			node, err := openSoleVoterLog(t, directory, useRealIdentity)
			require.NoError(t, err)
			startSoleVoter(t, node, directory).useDatabase(func(db *database.DB) {
				require.NoError(t, errors.Join(db.Exec("CREATE TABLE charges (id)"), db.Commit()))
				for _, name := range logFileNames {
					require.NoError(t, removeFile(filepath.Join(directory, name)))
				}
				require.NoError(t, errors.Join(db.Exec("INSERT INTO charges VALUES (1)"), db.Commit(), os.CopyFS(crashed, os.DirFS(directory))))
			})
			require.NoError(t, node.Close())
			_, err = openSoleVoterLog(t, directory, useRealIdentity)
			require.NoError(t, err, "the directory is no copy")

			identityPaths, err := filepath.Glob(filepath.Join(crashed, identityFilePrefix+"*"))
			require.NoError(t, err)
			require.Len(t, identityPaths, 1)
			require.NoError(t, errors.Join(os.Remove(identityPaths[0]), os.Remove(filepath.Join(crashed, replicaFileName+"-wal"))))
			openSoleVoter(t, crashed).requireRow()
		})
	}
}

func TestLogIsNotRestoredIntoDirectoryWithoutItsLock(t *testing.T) {
	v := openSoleVoter(t, t.TempDir())
	v.useDatabase(func(*database.DB) {})
	for _, name := range []string{"log-lock", logFileNames[0], logFileNames[1]} {
		require.NoError(t, os.Remove(filepath.Join(v.directory, name)))
	}
	v.mutex.Lock()
	v.groups[0].logState()
	v.unlock()
	require.Eventually(t, func() bool {
		status, _ := v.GetStatus(soleInstance)
		return errors.Is(status.LogErr, system.ErrFileReplaced)
	}, time.Minute, time.Millisecond)
	require.NoFileExists(t, filepath.Join(v.directory, logFileNames[1]))
}
