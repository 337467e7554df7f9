package sqlite

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	sqlite3 "modernc.org/sqlite/lib"
)

const (
	testCachePages = 1000
	insertOnePage  = "INSERT INTO items VALUES (zeroblob(3000))"
	scanItems      = "SELECT sum(length(value)) FROM items"
)

func runStatements(t *testing.T, conn *Conn, queries ...string) {
	t.Helper()
	for _, query := range queries {
		statement, _, err := conn.Prepare(query, nil)
		require.NoError(t, err)
		for hasRow := true; hasRow; {
			hasRow, err = statement.Step()
		}
		statement.Close()
		require.NoError(t, err)
	}
}

// openWithCacheTarget returns a connection that has appended pageCount pages, one per commit.
func openWithCacheTarget(t *testing.T, pageCount int) *Conn {
	t.Helper()
	conn, err := Open(Options{Path: filepath.Join(t.TempDir(), "kernel.db"), Access: ReadWrite})
	require.NoError(t, err)
	runStatements(t, conn, "PRAGMA synchronous = OFF", "PRAGMA journal_mode = WAL", "PRAGMA cache_size = 1000", "CREATE TABLE items (value)")
	conn.EnableCacheTarget()
	require.NotNil(t, conn.cacheTarget.cache)
	group := getPointer[sqlite3.TPGroup](conn.cacheTarget.cache.FpGroup)
	expectedMaxPages := group.FnMaxPage - testCachePages
	t.Cleanup(func() {
		require.NoError(t, conn.Close())
		require.Equal(t, expectedMaxPages, group.FnMaxPage, "the total of the other connections' cache sizes")
	})
	for range pageCount {
		runStatements(t, conn, insertOnePage)
	}
	return conn
}

func TestCacheGrowsOnlyWithMisses(t *testing.T) {
	conn := openWithCacheTarget(t, 800)
	target := &conn.cacheTarget
	require.Less(t, target.cache.FnPage, uint32(2*minTargetPages))

	conn.SetCacheGrowthPaused(true)
	runStatements(t, conn, scanItems)
	conn.SetCacheGrowthPaused(false)
	_, err := conn.Checkpoint(RestartWAL)
	require.NoError(t, err)
	require.Less(t, target.cache.FnMax, uint32(2*minTargetPages))

	runStatements(t, conn, scanItems)
	require.EqualValues(t, testCachePages, target.cache.FnMax, "one statement reaches cache_size")
	runStatements(t, conn, scanItems)
	missCount := target.missCount
	runStatements(t, conn, scanItems)
	require.Equal(t, missCount, target.missCount)

	runStatements(t, conn, insertOnePage)
	require.Less(t, target.cache.FnMax, uint32(testCachePages), "a commit without a miss lowers the target")
}

func TestCacheTargetDoesNotChangeSpilling(t *testing.T) {
	conn := openWithCacheTarget(t, 0)
	runStatements(t, conn, "BEGIN")
	for _, isSpillExpected := range []bool{false, true} {
		for range 800 {
			runStatements(t, conn, insertOnePage)
		}
		require.Equal(t, isSpillExpected, conn.cacheTarget.pager.FaStat[sqlite3.PAGER_STAT_SPILL] > 0)
	}
}

func TestHandleOfAnotherCacheIsRecognized(t *testing.T) {
	require.False(t, isBuiltInCache(&sqlite3.TPCache1{FszPage: 4096}, 4096))
	require.False(t, isBuiltInCache(nil, 4096))
}
