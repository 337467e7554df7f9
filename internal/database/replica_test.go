package database

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// testLeader is a replica on the operating system's files whose hook appends to log.
type testLeader struct {
	*DB
	options ReplicaOptions
	log     []Entry
	// pending collects the slices of a commit.
	pending []byte
	// beforeAccept runs inside the hook.
	beforeAccept func()
}

func openTestReplica(tb testing.TB, options *ReplicaOptions) *Replica {
	tb.Helper()
	if options.Path == "" {
		options.Path = newTestPath(tb)
	}
	replica, err := OpenReplica(*options)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, replica.Close()) })
	options.Durable = replica.GetPosition()
	return replica
}

func (l *testLeader) open(tb testing.TB) *testLeader {
	tb.Helper()
	l.DB = openTestDB(tb, Options{Replica: openTestReplica(tb, &l.options), CommitHook: func(changes []byte, span Span) (uint64, error) {
		if l.beforeAccept != nil {
			l.beforeAccept()
		}
		if span.IsFirst() {
			l.pending = nil
		}
		if l.pending = append(l.pending, changes...); span.IsLast() {
			l.log = append(l.log, Entry{Index: uint64(len(l.log) + 1), Changes: l.pending})
		}
		return uint64(len(l.log)), nil
	}})
	return l
}

func (l *testLeader) stop(t *testing.T) {
	t.Helper()
	require.NoError(t, errors.Join(l.Close(), l.replica.Close()))
}

func readBackupItems(t *testing.T, path string) []int64 {
	t.Helper()
	backupPath := newTestPath(t)
	require.NoError(t, openTestReader(t, path).Backup(t.Context(), backupPath))
	db := openTestDB(t, Options{Path: backupPath})
	requireIntegrity(t, db)
	return queryIntegers(t, db, selectItems)
}

func TestCommitIsInvisibleAndUnsyncedDuringHook(t *testing.T) {
	var syncCount atomic.Int64
	leader := &testLeader{}
	leader.options.Environment.FileHooks.BeforeSync = func(string) error { syncCount.Add(1); return nil }
	leader.open(t)
	syncCount.Store(0)
	// The second commit outgrows the cache, so SQLite writes frames early and rewrites some of them.
	for id, query := range []string{
		"INSERT INTO items VALUES (0, 'small')",
		"INSERT INTO items VALUES (1, randomblob(40e6)); UPDATE items SET body = randomblob(40e6) WHERE id = 1",
	} {
		leader.beforeAccept = func() {
			require.Len(t, readItems(t, openTestReader(t, leader.options.Path)), id)
			recovered, err := queryValue[int64](openOtherConnection(t, copyAsAfterKill(t, leader.options.Path)), "SELECT count(*) FROM items")
			require.NoError(t, err)
			require.EqualValues(t, id, recovered)
		}
		commitStatement(t, leader.DB, query)
		require.Equal(t, id == 1, syncCount.Load() > 0, "only a large commit syncs, to limit the size of later syncs")
	}
	require.Less(t, len(leader.log[1].Changes), 100)

	options := ReplicaOptions{}
	require.NoError(t, openTestReplica(t, &options).Apply(leader.log))
	require.Equal(t, []int64{0, 1}, readBackupItems(t, options.Path))
}

// directorySyncCounter is a FileSystem that counts the calls of SyncDirectory.
type directorySyncCounter struct {
	base.FileSystem
	syncCount int
}

func (c *directorySyncCounter) SyncDirectory(path string) error {
	c.syncCount++
	return c.FileSystem.SyncDirectory(path)
}

func TestOnlyCreationOfReplicaSyncsItsDirectory(t *testing.T) {
	files := &directorySyncCounter{FileSystem: system.NewFileSystem(base.FileHooks{})}
	replica := openTestReplica(t, &ReplicaOptions{Environment: base.Environment{FileSystem: files}})
	require.Positive(t, files.syncCount)
	files.syncCount = 0
	openTestDB(t, Options{Replica: replica, CommitHook: func([]byte, Span) (uint64, error) { return 1, nil }})
	require.Zero(t, files.syncCount)
}

func TestFullDiskLeavesLeaderUsable(t *testing.T) {
	leader, failingWriteCount := &testLeader{}, 0
	leader.options.Environment.FileHooks.BeforeWrite = func(string, int64, int) error {
		if failingWriteCount--; failingWriteCount >= 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	leader.open(t)
	failingWriteCount = 1
	require.NoError(t, leader.Exec(insertItem, int64(1)))
	requireCode(t, base.CodeDiskFull, leader.Commit())
	require.NoError(t, leader.Rollback())
	require.Len(t, leader.log, 1)

	leader.beforeAccept = func() { failingWriteCount = 3 }
	commitStatement(t, leader.DB, insertItem, int64(2))
	require.Equal(t, []int64{2}, queryIntegers(t, leader, selectItems))
}

func TestBadEntriesAreRefusedAndChangeNothing(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, insertItem, int64(1))
	follower := openTestReplica(t, &ReplicaOptions{})
	flipped := Entry{Index: 1, Changes: append([]byte{}, leader.log[0].Changes...)}
	flipped.Changes[40] ^= 1
	requireCode(t, base.CodeCorrupt, follower.Apply([]Entry{flipped}))
	requireCode(t, base.CodeCorrupt, follower.Apply(leader.log[1:]))
	require.True(t, follower.IsEmpty())
	require.NoError(t, follower.Apply(leader.log))
	requireCode(t, base.CodeInvalidArgument, follower.Apply(leader.log))
	require.Equal(t, leader.replica.GetPosition(), follower.GetPosition())
}

func TestOtherProgramCannotWriteToLeader(t *testing.T) {
	leader := (&testLeader{}).open(t)
	other := openOtherConnection(t, leader.options.Path)
	other.SetBusyTimeout(0)
	require.NoError(t, other.exec(selectItems))
	require.Equal(t, sqlite.ClassBusy, sqlite.GetClass(other.exec("INSERT INTO items (id) VALUES (1)")))
}

func TestMigrationOfClosedReplicaIsReplicated(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, insertItem, int64(1))
	leader.stop(t)
	runOtherProgram(t, leader.options.Path, "UPDATE items SET id = 2, body = randomblob(50000)")
	commitStatement(t, leader.open(t).DB, insertItem, int64(3))

	options := ReplicaOptions{}
	follower := openTestReplica(t, &options)
	require.NoError(t, follower.Apply(leader.log))
	require.Equal(t, []int64{2, 3}, readBackupItems(t, options.Path))
	require.Equal(t, []int64{2, 3}, readBackupItems(t, leader.options.Path))

	// The same write to a follower would diverge from the log.
	require.NoError(t, follower.Close())
	runOtherProgram(t, options.Path, "DELETE FROM items")
	commitStatement(t, leader.DB, insertItem, int64(4))
	requireCode(t, base.CodeCorrupt, openTestReplica(t, &options).Apply(leader.log[len(leader.log)-1:]))
}

func TestRolledBackWriteToClosedReplicaKeepsReplicasEqual(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, insertItem, int64(1))
	leader.stop(t)
	runOtherProgram(t, leader.options.Path, rolledBackWrite)
	commitStatement(t, leader.open(t).DB, "INSERT INTO items VALUES (2, zeroblob(100000))")

	options := ReplicaOptions{}
	require.NoError(t, openTestReplica(t, &options).Apply(leader.log))
	require.Equal(t, []int64{1, 2}, readBackupItems(t, options.Path))
	require.Equal(t, []int64{1, 2}, readBackupItems(t, leader.options.Path))
}

func TestOlderCopyOfReplicaIsDetected(t *testing.T) {
	leader := (&testLeader{}).open(t)
	options, openCopy, cleanCopy := ReplicaOptions{}, newTestPath(t), newTestPath(t)
	follower := openTestReplica(t, &options)
	require.NoError(t, follower.Apply(leader.log))
	copyFile(t, options.Path, openCopy)
	require.NoError(t, follower.Close())
	copyFile(t, options.Path, cleanCopy)
	commitStatement(t, leader.DB, insertItem, int64(1))
	durable := leader.replica.GetPosition()

	for _, path := range []string{cleanCopy, newTestPath(t)} {
		_, err := OpenReplica(ReplicaOptions{Path: path, Durable: durable})
		requireCode(t, base.CodeCorrupt, err)
	}
	older := openTestReplica(t, &ReplicaOptions{Path: openCopy, Durable: durable})
	requireCode(t, base.CodeCorrupt, older.FinishRecovery())
	require.NoError(t, older.Close())
	_, err := Open(Options{Path: openCopy})
	require.ErrorContains(t, err, "needs its node's log")
}

func TestVerificationFindsDamageAndLostWrite(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, "INSERT INTO items VALUES (1, 'amount 1500')")
	commitStatement(t, leader.DB, "UPDATE items SET body = 'amount 1600'")
	for _, isLostWrite := range []bool{false, true} {
		options, older := ReplicaOptions{}, newTestPath(t)
		follower := openTestReplica(t, &options)
		require.NoError(t, follower.Apply(leader.log[:2]))
		copyFile(t, options.Path, older)
		require.NoError(t, follower.Apply(leader.log[2:]))
		if isLostWrite {
			copyFile(t, older, options.Path)
		} else {
			replaceInFile(t, options.Path, "1600", "9600")
		}
		_, err := follower.VerifyNext(1 << 20)
		requireCode(t, base.CodeCorrupt, err)
	}
}

func TestDamageInViewStopsLeader(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, "INSERT INTO items VALUES (1, 'amount 1500')")
	leader.stop(t)
	leader.open(t)
	replaceInFile(t, leader.options.Path, "1500", "9500")
	requireCode(t, base.CodeCorrupt, leader.View(t.Context(), func(tx *Tx) error { return execStatement(tx, selectItems) }))
	require.True(t, leader.NeedsMaintenance())
	requireCode(t, base.CodeCorrupt, leader.Maintain())
}

func TestViewDoesNotOutlastLeadership(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, insertLargeItem)
	next := []Entry{{Index: uint64(len(leader.log) + 1)}}
	requireCode(t, base.CodeStopped, leader.View(t.Context(), func(tx *Tx) error {
		require.NoError(t, leader.Close())
		require.ErrorIs(t, leader.replica.Apply(next), ErrReplicaBusy)
		return execStatement(tx, "SELECT hex(body) FROM items")
	}))
	require.NoError(t, leader.replica.Apply(next))
}

func TestTakeoverAfterGrowthBesideOpenReader(t *testing.T) {
	first := (&testLeader{}).open(t)
	reader := openTestReader(t, first.options.Path)
	require.NoError(t, first.Close())
	second := &testLeader{log: first.log}
	follower := openTestReplica(t, &second.options)
	require.NoError(t, errors.Join(follower.Apply(first.log), follower.Close()))
	commitStatement(t, second.open(t).DB, insertLargeItem)

	require.NoError(t, first.replica.Apply(second.log[len(first.log):]))
	require.Equal(t, []int64{1}, readItems(t, reader))
	db := openTestDB(t, Options{Replica: first.replica, CommitHook: func([]byte, Span) (uint64, error) { return 9, nil }})
	commitStatement(t, db, insertLargeItem)
	requireIntegrity(t, db)
	require.Equal(t, []int64{1, 2}, readItems(t, reader))
}

func TestBackupOfBusyFollowerIsConsistent(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, createAccounts)
	options := ReplicaOptions{}
	follower := openTestReplica(t, &options)
	require.NoError(t, follower.Apply(leader.log))
	reader := openTestReader(t, options.Path)
	repeatConcurrently(t, 1, func() {
		assert.NoError(t, errors.Join(leader.Exec(buildTransfer()), leader.Commit(), leader.Maintain()))
		if err := follower.Apply(leader.log[follower.GetPosition().Index:]); errors.Is(err, ErrReplicaBusy) {
			time.Sleep(time.Millisecond)
		} else {
			assert.NoError(t, err)
		}
	})
	for updateCounts := map[int64]bool{}; len(updateCounts) < 5; {
		backupPath := newTestPath(t)
		require.NoError(t, reader.Backup(t.Context(), backupPath))
		db := openTestDB(t, Options{Path: backupPath})
		sums := queryIntegers(t, db, "SELECT sum(balance) FROM accounts UNION ALL SELECT sum(update_count) FROM accounts")
		require.Zero(t, sums[0])
		updateCounts[sums[1]] = true
	}
}

func TestBackupOfCrashedLeaderIsRefused(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, insertItem, int64(1))
	destination := newTestPath(t)
	err := openTestReader(t, copyAsAfterKill(t, leader.options.Path)).Backup(t.Context(), destination)
	require.ErrorContains(t, err, "back up another replica")
	require.NoFileExists(t, destination)
}

func TestCleanReplicaOpensUnreplicatedAndBack(t *testing.T) {
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, insertItem, int64(1))
	leader.stop(t)
	db := openTestDB(t, Options{Path: leader.options.Path})
	commitStatement(t, db, insertItem, int64(2))
	require.NoError(t, db.Close())
	_, err := OpenReplica(leader.options)
	requireCode(t, base.CodeCorrupt, err)

	leader.options.Durable, leader.log = Position{}, nil
	require.Equal(t, []int64{1, 2}, queryIntegers(t, leader.open(t), selectItems))
	require.NoError(t, errors.Join(leader.Close(), leader.replica.Remove()))
	entries, err := os.ReadDir(strings.TrimSuffix(leader.options.Path, "test.db"))
	require.NoError(t, err)
	require.Len(t, entries, 1, "only the lock file remains")
}

// The second update begins within the pages that the capture of the first has read ahead.
func TestOverlappingLargeUpdatesKeepReplicaChecksum(t *testing.T) {
	leader := (&testLeader{}).open(t)
	for _, query := range []string{
		"WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 4000) INSERT INTO items SELECT i, randomblob(4000) FROM n",
		"UPDATE items SET body = randomblob(4000) WHERE id <= 3000",
		"UPDATE items SET body = randomblob(4000) WHERE id >= 3000",
	} {
		commitStatement(t, leader.DB, query)
		require.NoError(t, leader.Maintain())
	}
	follower := openTestReplica(t, &ReplicaOptions{})
	require.NoError(t, follower.Apply(leader.log))
	isDone, err := follower.VerifyNext(32 << 20)
	require.NoError(t, err)
	require.True(t, isDone)
}

func TestReplicaIsInUseDuringEveryWriteOfItsLeader(t *testing.T) {
	leader, writeCount := &testLeader{}, 0
	leader.options.Environment.FileHooks.BeforeWrite = func(string, int64, int) error {
		if leader.DB != nil && !leader.isClosed {
			writeCount++
			require.True(t, leader.replica.IsInUse())
		}
		return nil
	}
	commitStatement(t, leader.open(t).DB, insertAmount)
	leader.replica.RequestCheckpoint()
	require.NoError(t, leader.Maintain())
	require.Positive(t, writeCount)
	require.False(t, leader.replica.IsInUse())
}
