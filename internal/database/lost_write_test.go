package database

import (
	"bytes"
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	insertAmount = "INSERT INTO items VALUES (1, 'amount 1500')"
	updateAmount = "UPDATE items SET body = 'amount 1600'"
	selectAmount = "SELECT body FROM items"
)

// saveItemsPage returns a function that puts the present version of the page with insertAmount back, as a lost write would.
// In a WAL that includes the frame's header.
func saveItemsPage(t *testing.T, path, suffix string) (restorePage func()) {
	t.Helper()
	content, err := os.ReadFile(path + suffix)
	require.NoError(t, err)
	start, length := 0, 4096
	if suffix == walSuffix {
		start, length = 32, 24+4096
	}
	index := bytes.Index(content, []byte("amount 1500"))
	require.Positive(t, index)
	offset := index - (index-start)%length
	return func() {
		file, err := os.OpenFile(path+suffix, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt(content[offset:offset+length], int64(offset))
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

func commitAndCheckpoint(t *testing.T, db *DB, query string) {
	t.Helper()
	commitStatement(t, db, query)
	require.NoError(t, db.checkpointer.checkpoint())
}

func requireFailedReads(t *testing.T, db *DB) {
	t.Helper()
	requireCode(t, base.CodeStorageFailed, db.View(t.Context(), func(tx *Tx) error { return execStatement(tx, selectAmount) }))
	require.NoError(t, db.writer.exec("PRAGMA shrink_memory"))
	requireCode(t, base.CodeStorageFailed, runStatement(db, selectAmount))
}

// openLeaderAfterUpdate returns a leader whose file has updateAmount until loseUpdate.
func openLeaderAfterUpdate(t *testing.T) (leader *testLeader, loseUpdate func()) {
	t.Helper()
	leader = (&testLeader{}).open(t)
	commitAndCheckpoint(t, leader.DB, insertAmount)
	loseUpdate = saveItemsPage(t, leader.options.Path, "")
	commitAndCheckpoint(t, leader.DB, updateAmount)
	return leader, loseUpdate
}

func TestStalePageOfClosedReplicaPreventsTakeover(t *testing.T) {
	leader, loseUpdate := openLeaderAfterUpdate(t)
	leader.stop(t)
	loseUpdate()
	_, err := Open(Options{Replica: openTestReplica(t, &leader.options)})
	requireCode(t, base.CodeCorrupt, err)
}

func TestStalePageOfLeaderIsNeitherReadNorSent(t *testing.T) {
	leader, loseUpdate := openLeaderAfterUpdate(t)
	loseUpdate()
	_, content, err := leader.replica.OpenSnapshot()
	require.NoError(t, err)
	_, err = content.ReadAt(make([]byte, content.Size()), 0)
	requireCode(t, base.CodeStorageFailed, err)
	requireFailedReads(t, leader.DB)

	leader.stop(t)
	repaired := openTestReplica(t, &leader.options)
	require.NoError(t, repaired.Apply(leader.log))
	require.NoError(t, repaired.FinishRecovery())
}

func TestStaleWALFrameIsNeitherReadNorCopied(t *testing.T) {
	for name, check := range map[string]func(*testing.T, *testLeader){
		"read": func(t *testing.T, leader *testLeader) { requireFailedReads(t, leader.DB) },
		"checkpoint": func(t *testing.T, leader *testLeader) {
			requireCode(t, base.CodeStorageFailed, leader.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			leader := (&testLeader{}).open(t)
			require.NoError(t, leader.checkpointer.checkpoint())
			commitAndCheckpoint(t, leader.DB, insertAmount)
			loseUpdate := saveItemsPage(t, leader.options.Path, walSuffix)
			commitStatement(t, leader.DB, updateAmount)
			loseUpdate()
			check(t, leader)
		})
	}
}

func TestStaleWALFrameFailsMergeAfterLeadership(t *testing.T) {
	leader := (&testLeader{}).open(t)
	require.NoError(t, leader.checkpointer.checkpoint())
	commitAndCheckpoint(t, leader.DB, insertAmount)
	loseUpdate := saveItemsPage(t, leader.options.Path, walSuffix)
	require.NoError(t, leader.View(t.Context(), func(*Tx) error {
		commitStatement(t, leader.DB, updateAmount)
		return leader.Close()
	}))
	loseUpdate()
	requireCode(t, base.CodeStorageFailed, leader.replica.FinishRecovery())
}

func TestSingleCopyDoesNotReadPageWhoseWriteWasLost(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitAndCheckpoint(t, db, insertAmount)
	loseUpdate := saveItemsPage(t, path, "")
	commitAndCheckpoint(t, db, updateAmount)
	loseUpdate()
	requireFailedReads(t, db)
}

func TestReplacedDatabaseIsKeptUntilSnapshotIsVerified(t *testing.T) {
	leader, loseUpdate := openLeaderAfterUpdate(t)
	options := ReplicaOptions{}
	follower := openTestReplica(t, &options)
	require.NoError(t, follower.Apply(leader.log))
	intactPath := newTestPath(t)
	copyFile(t, leader.options.Path, intactPath)
	loseUpdate()
	installFile := func(path string) error {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		writer, err := CreateSnapshotWriter(options)
		require.NoError(t, err)
		_, err = writer.Write(content)
		require.NoError(t, errors.Join(err, follower.Close()))
		follower, err = writer.Install(leader.replica.GetPosition(), int64(len(content)))
		require.NoError(t, err)
		return follower.FinishRecovery()
	}
	for range 2 {
		requireCode(t, base.CodeCorrupt, installFile(leader.options.Path))
		kept, err := os.ReadFile(options.Path + "-replaced")
		require.NoError(t, err)
		require.True(t, bytes.Contains(kept, []byte("amount 1600")))
	}
	require.NoError(t, installFile(intactPath))
	require.NoFileExists(t, options.Path+"-replaced")
	require.NoError(t, follower.Close())
}

func TestFollowerNoticesReplacedFile(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, insertAmount)
	for name, use := range map[string]func(*Replica) error{
		"takeover": func(r *Replica) error { _, err := Open(Options{Replica: r}); return err },
		"apply":    func(r *Replica) error { return r.Apply([]Entry{{Index: 9}}) },
		"sync":     func(r *Replica) error { _, err := r.Sync(); return err },
		"verify":   func(r *Replica) error { _, err := r.VerifyNext(1); return err },
	} {
		t.Run(name, func(t *testing.T) {
			options, earlierPath := ReplicaOptions{}, newTestPath(t)
			follower := openTestReplica(t, &options)
			copyFile(t, options.Path, earlierPath)
			require.NoError(t, follower.Apply(leader.log))
			require.NoError(t, os.Rename(earlierPath, options.Path))
			require.ErrorContains(t, use(follower), "deleted, moved or replaced")
		})
	}
}

func TestLargeReplicaAppliesEntriesDuringItsVerification(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, insertAmount+"; INSERT INTO callkernel_records VALUES (1, zeroblob(34e6))")
	follower := openTestReplica(t, &ReplicaOptions{})
	require.NoError(t, follower.Apply(leader.log))
	require.ErrorContains(t, follower.FinishRecovery(), "not completely verified")
	commitStatement(t, leader.DB, updateAmount)
	require.NoError(t, follower.Apply(leader.log[len(leader.log)-1:]))
	require.NoError(t, follower.FinishRecovery())
}

func TestSecondSnapshotNeedsNoSpaceForThirdCopy(t *testing.T) {
	for removedSuffix, isFirstSnapshotOpen := range map[string]bool{"-replaced": true, "": false} {
		leader, options := (&testLeader{}).open(t), ReplicaOptions{}
		require.NoError(t, openTestReplica(t, &options).Close())
		if installed := installSnapshot(t, leader.replica, options.Path); !isFirstSnapshotOpen {
			require.NoError(t, installed.Close())
		}
		options.Environment.FileHooks.BeforeWrite = func(string, int64, int) error {
			if getSizeOrZero(options.Path) > 0 && getSizeOrZero(options.Path+"-replaced") > 0 {
				return syscall.ENOSPC
			}
			return nil
		}
		writer, err := CreateSnapshotWriter(options)
		require.NoError(t, err)
		_, err = writer.Write(make([]byte, 4096))
		require.NoError(t, errors.Join(err, writer.Abort()))
		for _, suffix := range []string{"", "-replaced"} {
			require.Equal(t, suffix == removedSuffix, getSizeOrZero(options.Path+suffix) == 0)
		}
	}
}
