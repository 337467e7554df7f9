package database

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	testMaxCacheBytes = 4 * minCacheBytes
	scanItemBodies    = "SELECT count(*) FROM items WHERE substr(body, -1) = 'a'"
)

// openWithAppendedItems returns a database that has appended 3 MB in small commits.
func openWithAppendedItems(t *testing.T) *DB {
	t.Helper()
	db := openTestDB(t, Options{CacheBytes: testMaxCacheBytes})
	for range 10 {
		commitStatement(t, db, "INSERT INTO items (body) VALUES (zeroblob(300000))")
	}
	return db
}

func getCacheSize(t *testing.T, db *DB) int {
	t.Helper()
	kibibytes, err := queryValue[int64](db.writer, "PRAGMA cache_size")
	require.NoError(t, err)
	return int(-kibibytes << 10)
}

func TestCacheGrowsOnlyWithMisses(t *testing.T) {
	db := openWithAppendedItems(t)
	require.Equal(t, minCacheBytes, getCacheSize(t, db))
	require.Less(t, db.writer.GetCacheBytes(), 2*minCacheBytes)

	db.RunWithoutCacheGrowth(func() { require.NoError(t, db.Exec(scanItemBodies)) })
	commitStatement(t, db, insertLargeItem)
	require.Equal(t, minCacheBytes, getCacheSize(t, db))

	commitStatement(t, db, scanItemBodies)
	require.Equal(t, testMaxCacheBytes, getCacheSize(t, db))
	commitStatement(t, db, scanItemBodies)
	missCount := db.writer.GetCacheMissCount()
	commitStatement(t, db, scanItemBodies)
	require.Equal(t, missCount, db.writer.GetCacheMissCount())

	for range 3 * cacheDecayDivisor {
		require.NoError(t, db.Maintain())
	}
	require.Equal(t, minCacheBytes, getCacheSize(t, db))
}

func TestSmallCacheHoldsTransactionUpToMaximum(t *testing.T) {
	db := openWithAppendedItems(t)
	const rowBytes = testMaxCacheBytes * 3 / 4
	require.NoError(t, db.Exec("INSERT INTO items (body) VALUES (zeroblob(?))", int64(rowBytes)))
	require.Equal(t, minCacheBytes, getCacheSize(t, db))
	require.Greater(t, db.writer.GetCacheBytes(), rowBytes, "no page has spilled")
	require.NoError(t, db.Exec("INSERT INTO items (body) VALUES (zeroblob(?))", int64(rowBytes)))
	require.Less(t, db.writer.GetCacheBytes(), testMaxCacheBytes)
	require.NoError(t, db.Commit())
	require.NoError(t, db.Maintain())
	require.Equal(t, testMaxCacheBytes, getCacheSize(t, db), "the next such transaction reuses the pages")
}

func TestMigrationGetsWholeCache(t *testing.T) {
	db := openWithAppendedItems(t)
	require.NoError(t, db.RunMigration(func(*Tx) error {
		require.Equal(t, testMaxCacheBytes, getCacheSize(t, db))
		return nil
	}))
}
