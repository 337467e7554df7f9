package database

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// stalledCopy is a database whose background copy waits in the sync of the database file.
type stalledCopy struct {
	db   *DB
	path string
	// syncedPath holds the database file as of its last completed sync.
	syncedPath  string
	commitCount int64
	syncResult  chan error
}

func startStalledCopy(t *testing.T) *stalledCopy {
	t.Helper()
	s := &stalledCopy{path: newTestPath(t), syncedPath: newTestPath(t), syncResult: make(chan error)}
	var stallsNextSync atomic.Bool
	syncStarted := make(chan struct{})
	sqlite.InterceptFiles(sqlite.FileHooks{BeforeSync: func(name string) error {
		if strings.HasSuffix(name, "-wal") || !stallsNextSync.Swap(false) {
			return nil
		}
		close(syncStarted)
		return <-s.syncResult
	}})
	defer sqlite.InterceptFiles(sqlite.FileHooks{})
	require.NoError(t, openTestDB(t, Options{Path: s.path}).Close())
	copyFile(t, s.path, s.syncedPath)
	s.db = openTestDB(t, Options{Path: s.path, CheckpointPages: testCheckpointPages})
	t.Cleanup(func() { close(s.syncResult) })

	stallsNextSync.Store(true)
	for s.db.checkpointer.copyResults == nil {
		s.commitItem(t)
	}
	<-syncStarted
	return s
}

func (s *stalledCopy) commitItem(t *testing.T) {
	t.Helper()
	s.commitCount++
	commitStatement(t, s.db, insertItem, s.commitCount)
}

// finishSync makes the stalled sync return err, and waits for the end of the copy.
func (s *stalledCopy) finishSync(t *testing.T, err error) {
	t.Helper()
	s.syncResult <- err
	require.Eventually(t, func() bool { return len(s.db.checkpointer.copyResults) > 0 }, time.Minute, time.Millisecond)
}

// requireCommitsSurvivePowerLoss opens the WAL beside a database file without the copy's writes.
func (s *stalledCopy) requireCommitsSurvivePowerLoss(t *testing.T) {
	t.Helper()
	copyFile(t, s.path+"-wal", s.syncedPath+"-wal")
	s.requireEveryCommit(t, s.syncedPath)
}

func (s *stalledCopy) requireEveryCommit(t *testing.T, path string) {
	t.Helper()
	recovered := openTestDB(t, Options{Path: path})
	require.Equal(t, []int64{s.commitCount}, queryIntegers(t, recovered, "SELECT count(*) FROM items"))
}

func TestCommitsContinueDurablyDuringBackgroundCopy(t *testing.T) {
	s := startStalledCopy(t)
	for range 5 {
		s.commitItem(t)
	}
	s.requireCommitsSurvivePowerLoss(t)
}

func TestCompleteBackgroundCopyLetsNextCommitRestartWAL(t *testing.T) {
	s := startStalledCopy(t)
	s.commitItem(t)
	initial := s.db.GetStats()
	s.finishSync(t, nil)
	s.commitItem(t)
	require.Equal(t, 1, s.db.checkpointer.walFrames)
	require.Equal(t, initial.Checkpoints+1, s.db.GetStats().Checkpoints)
}

func TestBackupDuringBackgroundCopyHasEveryCommit(t *testing.T) {
	s, backupPath := startStalledCopy(t), newTestPath(t)
	s.commitItem(t)
	reader, err := OpenReader(s.path)
	require.NoError(t, err)
	require.NoError(t, reader.Backup(t.Context(), backupPath))
	require.NoError(t, reader.Close())
	s.requireEveryCommit(t, backupPath)
}

func TestCloseReportsFailureOfRunningBackgroundCopy(t *testing.T) {
	s := startStalledCopy(t)
	s.commitItem(t)
	time.AfterFunc(10*time.Millisecond, func() { s.syncResult <- syscall.EIO })
	requireCode(t, base.CodeStorageFailed, s.db.Close())
	s.requireCommitsSurvivePowerLoss(t)
}

func TestFailedBackgroundSyncIsFatalAndKeepsWAL(t *testing.T) {
	for name, reportFailure := range map[string]func(*DB) error{"Maintain": (*DB).Maintain, "Close": (*DB).Close} {
		t.Run(name, func(t *testing.T) {
			s := startStalledCopy(t)
			s.commitItem(t)
			s.finishSync(t, syscall.EIO)
			require.Equal(t, base.CodeStorageFailed, base.GetCode(reportFailure(s.db)))
			require.NoError(t, s.db.Close())
			s.requireCommitsSurvivePowerLoss(t)
		})
	}
}
