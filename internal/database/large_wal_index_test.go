package database

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// framesPerIndexRegion is the capacity of each region of the WAL index, except that the first one also holds the header.
const framesPerIndexRegion = 4096

// SQLite maps the regions of the WAL index on demand, from the last one down, and none whose frames are all checkpointed.
func TestReaderAcceptsWALIndexWithUnmappedRegions(t *testing.T) {
	l := openIndexedLeader(t)
	commitStatement(t, l.DB, "CREATE TABLE documents (content)")
	longLivedReader, idleReader := openTestReader(t, l.options.Path), openTestReader(t, l.options.Path)
	requireTotal := func(reader *Reader) {
		require.NoError(t, reader.Read(t.Context(), func(querier Querier) error {
			require.Equal(t, []int64{l.total}, queryIntegers(t, querier, selectTotal))
			return nil
		}))
	}
	requireTotal(longLivedReader)
	pageBytes := queryIntegers(t, l.DB, "PRAGMA page_size")[0]
	for _, pageCount := range []int64{2 * framesPerIndexRegion, 2} { // The second commit puts page 1 in the third region.
		require.NoError(t, l.Exec("INSERT INTO documents VALUES (zeroblob(?))", pageCount*pageBytes))
		require.NoError(t, l.Exec("UPDATE accounts SET balance = balance + 1"))
		require.NoError(t, l.Commit())
		l.total += accountCount
	}
	require.Greater(t, l.writer.CountWALFrames(), 2*framesPerIndexRegion)

	requireTotal(longLivedReader)
	requireTotal(openTestReader(t, l.options.Path))
	require.NoError(t, openTestReader(t, l.options.Path).Backup(t.Context(), newTestPath(t)))

	l.writeIndex(make([]byte, indexBlockBytes), hashTableOffset+hashTableBytes) // The first page numbers of the second region.
	require.ErrorContains(t, idleReader.Backup(t.Context(), newTestPath(t)), "WAL index")
	l.requireRecovery()
}
