package database

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// stalledCopy is a database whose background copy waits in the sync of the database file.
type stalledCopy struct {
	db *DB
	// syncedPath holds the database file as of its last completed sync.
	path, syncedPath string
	rowCount         int64
	syncResult       chan error
	finished         chan struct{}
}

func startStalledCopy(t *testing.T) *stalledCopy {
	t.Helper()
	s := &stalledCopy{path: newTestPath(t), syncedPath: newTestPath(t), syncResult: make(chan error, 1), finished: make(chan struct{}, 1)}
	var stallsNextSync atomic.Bool
	syncStarted := make(chan struct{})
	options := newHookedOptions(s.path, base.FileHooks{BeforeSync: func(name string) error {
		if strings.HasSuffix(name, walSuffix) || !stallsNextSync.Swap(false) {
			return nil
		}
		close(syncStarted)
		return <-s.syncResult
	}})
	options.CheckpointPages, options.Wake = testCheckpointPages, func() { s.finished <- struct{}{} }
	s.db = openTestDB(t, options)
	t.Cleanup(func() { close(s.syncResult) })
	copyFile(t, s.path, s.syncedPath)
	stallsNextSync.Store(true)
	s.commitRow(t, testCheckpointPages*4096)
	<-syncStarted
	return s
}

func (s *stalledCopy) commitRow(t *testing.T, size int64) {
	t.Helper()
	s.rowCount++
	commitStatement(t, s.db, "INSERT INTO items (body) VALUES (randomblob(?))", size)
}

// requireCommitsSurvivePowerLoss opens the WAL beside a database file without the copy's writes.
func (s *stalledCopy) requireCommitsSurvivePowerLoss(t *testing.T) {
	t.Helper()
	copyFile(t, s.path+walSuffix, s.syncedPath+walSuffix)
	require.Equal(t, []int64{s.rowCount}, queryIntegers(t, openTestDB(t, Options{Path: s.syncedPath}), "SELECT count(*) FROM items"))
}

func TestCommitsContinueDurablyDuringBackgroundCopy(t *testing.T) {
	s := startStalledCopy(t)
	for range 5 {
		s.commitRow(t, 1)
	}
	s.requireCommitsSurvivePowerLoss(t)

	s.syncResult <- nil
	<-s.finished
	require.NoError(t, s.db.Maintain())
	s.commitRow(t, 1)
	require.Equal(t, 1, s.db.checkpointer.walFrames)
}

func TestBackupDuringBackgroundCopyHasEveryCommit(t *testing.T) {
	s := startStalledCopy(t)
	s.commitRow(t, 1)
	require.Equal(t, []int64{1, 2}, readBackupItems(t, s.path))
}

func TestCloseReportsFailureOfRunningBackgroundCopy(t *testing.T) {
	s := startStalledCopy(t)
	s.commitRow(t, 1)
	time.AfterFunc(10*time.Millisecond, func() { s.syncResult <- syscall.EIO })
	requireCode(t, base.CodeStorageFailed, s.db.Close())
	s.requireCommitsSurvivePowerLoss(t)
}

func TestFailedBackgroundSyncIsFatalAndKeepsWAL(t *testing.T) {
	for name, reportFailure := range map[string]func(*DB) error{"Maintain": (*DB).Maintain, "Close": (*DB).Close} {
		t.Run(name, func(t *testing.T) {
			s := startStalledCopy(t)
			s.commitRow(t, 1)
			s.syncResult <- syscall.EIO
			<-s.finished
			require.Equal(t, base.CodeStorageFailed, base.GetCode(reportFailure(s.db)))
			require.NoError(t, s.db.Close())
			s.requireCommitsSurvivePowerLoss(t)
		})
	}
}
