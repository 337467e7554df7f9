package replication

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

const soleInstance, replicaFileName = "payments", "replica.db"

// soleVoter is a group of one on the operating system's files.
type soleVoter struct {
	*Node
	t         *testing.T
	directory string
}

func openSoleVoter(t *testing.T, directory string) soleVoter {
	t.Helper()
	node, err := openSoleVoterLog(t, directory, func(*Options) {})
	require.NoError(t, err)
	return startSoleVoter(t, node, directory)
}

// openSoleVoterLog gives all directories the same file identity, so that a copy stands for the original after a power loss.
func openSoleVoterLog(t *testing.T, directory string, configure func(*Options)) (*Node, error) {
	return openLog(t, nil, func(options *Options) {
		options.LogDirectory, options.Limits.HeartbeatInterval, options.Environment.FileIdentity = directory, 10*time.Millisecond, "original"
		configure(options)
		options.Storage = NewFileStorage(options.Environment, func(string) string { return filepath.Join(directory, replicaFileName) })
	})
}

func startSoleVoter(t *testing.T, node *Node, directory string) soleVoter {
	node.SetPlacement(soleInstance, Placement{Nodes: []string{"a"}, ReplicaCount: 1})
	node.SetCanRun(soleInstance, true)
	node.CreateGroup(soleInstance, AdoptDatabase)
	return soleVoter{node, t, directory}
}

func (v soleVoter) useDatabase(use func(*database.DB)) {
	var writer *Writer
	require.Eventually(v.t, func() bool { writer = v.AcquireWriter(soleInstance); return writer != nil }, time.Minute, time.Millisecond)
	defer writer.Release()
	db, err := database.Open(database.Options{Replica: writer.GetReplica(), CommitHook: func(changes []byte, span Span) (uint64, error) {
		return writer.CommitSlice(context.Background(), changes, span)
	}})
	require.NoError(v.t, err)
	defer db.Close()
	use(db)
}

func readRow(db *database.DB) error {
	return db.View(context.Background(), func(tx *database.Tx) error {
		return tx.QueryRowContext(context.Background(), "SELECT id FROM charges").Scan(new(int))
	})
}

func (v soleVoter) requireRow() {
	v.useDatabase(func(db *database.DB) { require.NoError(v.t, readRow(db)) })
}

func (v soleVoter) requireRefusal() {
	var status Status
	require.Eventually(v.t, func() bool {
		status, _ = v.GetStatus(soleInstance)
		return status.Err != nil || status.AppliedIndex > 0
	}, time.Minute, time.Millisecond)
	require.Equal(v.t, base.CodeCorrupt, base.GetCode(status.Err))
}

// buildDirectoryAfterPowerLoss returns the files of a sole voter whose row is only in the log, and the path of its database.
func buildDirectoryAfterPowerLoss(t *testing.T) (directory, path string) {
	v, directory := openSoleVoter(t, t.TempDir()), t.TempDir()
	v.useDatabase(func(db *database.DB) {
		require.NoError(t, errors.Join(db.Exec("CREATE TABLE charges (id)"), db.Commit()))
	})
	v.useDatabase(func(db *database.DB) {
		require.NoError(t, errors.Join(db.Exec("INSERT INTO charges VALUES (1)"), db.Commit(), os.CopyFS(directory, os.DirFS(v.directory))))
	})
	path = filepath.Join(directory, replicaFileName)
	require.NoError(t, os.Remove(path+"-wal"))
	return directory, path
}

func flipFileBit(t *testing.T, path string, offset int) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, flipBit(content, offset), base.FileMode))
}

func TestSoleVoterRepairsDamagedLabelFromItsLog(t *testing.T) {
	directory, path := buildDirectoryAfterPowerLoss(t)
	flipFileBit(t, path, 75)
	openSoleVoter(t, directory).requireRow()
}

func TestSoleVoterKeepsItsLogWhileItsFileIsMissingOrNoDatabase(t *testing.T) {
	for name, content := range map[string][]byte{"missing": nil, "empty": {}, "zeros": make([]byte, 8192)} {
		t.Run(name, func(t *testing.T) {
			directory, path := buildDirectoryAfterPowerLoss(t)
			require.NoError(t, os.Rename(path, path+".moved"))
			if content != nil {
				require.NoError(t, os.WriteFile(path, content, base.FileMode))
			}
			v := openSoleVoter(t, directory)
			v.requireRefusal()
			require.NoError(t, os.Rename(path+".moved", path))
			v.requireRow()
		})
	}
}

func TestUnclosedReplicaWithoutLogFormsNoGroup(t *testing.T) {
	directory, _ := buildDirectoryAfterPowerLoss(t)
	for _, name := range logFileNames {
		require.NoError(t, os.Remove(filepath.Join(directory, name)))
	}
	openSoleVoter(t, directory).requireRefusal()
}

func TestSoleVoterContinuesAfterTransientDamage(t *testing.T) {
	directory, path := buildDirectoryAfterPowerLoss(t)
	v := openSoleVoter(t, directory)
	v.useDatabase(func(db *database.DB) {
		flipFileBit(t, path, 5000)
		require.Equal(t, base.CodeCorrupt, base.GetCode(readRow(db)))
		flipFileBit(t, path, 5000)
		require.Error(t, db.Maintain())
	})
	v.requireRow()
}

func TestNewGroupWithoutLogFormsNoGroup(t *testing.T) {
	v, directory := openSoleVoter(t, t.TempDir()), t.TempDir()
	v.useDatabase(func(db *database.DB) {
		require.NoError(t, errors.Join(db.Exec("CREATE TABLE charges (id)"), db.Commit(), os.CopyFS(directory, os.DirFS(v.directory))))
	})
	for _, name := range append(logFileNames[:], replicaFileName+"-wal") {
		require.NoError(t, os.Remove(filepath.Join(directory, name)))
	}
	openSoleVoter(t, directory).requireRefusal()
}

// waitUntilCurrent returns the result of the wait that precedes a backup of path.
func waitUntilCurrent(t *testing.T, path string, timeout time.Duration) error {
	reader, err := database.OpenReader(path)
	require.NoError(t, err)
	defer reader.Close()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return reader.WaitUntilCurrent(ctx)
}

func TestReplicaIsStaleUnlessItReceivesCommits(t *testing.T) {
	const staleTimeout = 2500 * time.Millisecond // It covers two marks.
	for name, stopReplica := range map[string]func(soleVoter) (resume func()){
		"no leader": func(v soleVoter) func() {
			v.SetPlacement(soleInstance, Placement{Nodes: []string{"a", "b", "c"}, ReplicaCount: 3})
			v.mutex.Lock()
			defer v.unlock()
			v.groups[0].startConfirmation()
			return func() {}
		},
		"paused": func(v soleVoter) func() {
			v.mutex.Lock()
			return v.unlock
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, path := buildDirectoryAfterPowerLoss(t)
			require.ErrorIs(t, waitUntilCurrent(t, path, 100*time.Millisecond), context.DeadlineExceeded)
			v := openSoleVoter(t, directory)
			v.requireRow()
			require.NoError(t, waitUntilCurrent(t, path, time.Minute))
			defer stopReplica(v)()
			require.ErrorIs(t, waitUntilCurrent(t, path, staleTimeout), context.DeadlineExceeded)
		})
	}
}

func TestForcedSoleVoterContinuesFromFileThatReplacedItsDatabase(t *testing.T) {
	directory, path := buildDirectoryAfterPowerLoss(t)
	v := openSoleVoter(t, directory)
	v.requireRow()
	v.mutex.Lock()
	v.groups[0].Configuration.Continuation = 1
	v.groups[0].logState()
	v.unlock()
	require.NoError(t, v.Close())
	require.NoError(t, database.Adopt(path, base.Environment{}))
	v = openSoleVoter(t, directory)
	v.requireRow()
	require.EqualValues(t, 2, v.GetGroupIdentity(soleInstance).Continuation)
}
