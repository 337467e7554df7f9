package database

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriterKeepsItsPagesCachedAfterLargeView(t *testing.T) {
	const insertCount = 1000
	db := openTestDB(t, Options{CacheBytes: 2 * readerCacheBytes})
	commitStatement(t, db, `CREATE TABLE blobs (data BLOB);
		WITH RECURSIVE numbers (number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < 4000)
		INSERT INTO blobs SELECT zeroblob(3000) FROM numbers`)
	require.NoError(t, db.View(t.Context(), func(tx *Tx) error {
		return tx.QueryRowContext(t.Context(), `SELECT sum(length(data)) FROM blobs`).Scan(new(int))
	}))
	missCount := db.writer.GetCacheMissCount()
	for range insertCount {
		require.NoError(t, runStatement(db, `INSERT INTO blobs VALUES (zeroblob(1000))`))
	}
	require.NoError(t, db.Commit())
	require.Less(t, db.writer.GetCacheMissCount()-missCount, insertCount/100)
}
