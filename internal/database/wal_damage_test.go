package database

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// commitNamedItems commits the items "item-1" to "item-3" one by one, and returns the path of their open database.
func commitNamedItems(t *testing.T) string {
	t.Helper()
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	for id := range int64(3) {
		commitStatement(t, db, "INSERT INTO items VALUES (?1, 'item-' || ?1)", id+1)
	}
	return path
}

func editWAL(t *testing.T, path string, edit func(content []byte)) {
	t.Helper()
	content, err := os.ReadFile(path + walSuffix)
	require.NoError(t, err)
	edit(content)
	require.NoError(t, os.WriteFile(path+walSuffix, content, base.FileMode))
}

func flipWALBit(t *testing.T, path, text string) {
	t.Helper()
	editWAL(t, path, func(content []byte) { content[bytes.Index(content, []byte(text))] ^= 1 })
}

func TestZeroedWALHeaderIsCorrupt(t *testing.T) {
	path := copyAsAfterKill(t, commitNamedItems(t))
	editWAL(t, path, func(content []byte) { clear(content[:512]) })
	_, err := Open(Options{Path: path})
	requireCode(t, base.CodeCorrupt, err)
}

func TestReaderDoesNotHideWALDamage(t *testing.T) {
	sourcePath := commitNamedItems(t)
	for name, tested := range map[string]struct {
		resolve  func(path string) error
		expected []int64
	}{
		"adopt": {func(path string) error { return Adopt(path, base.Environment{}) }, []int64{1}},
		"restore": {func(path string) error {
			require.NoError(t, os.Remove(path))
			return openTestReader(t, sourcePath).Backup(t.Context(), path)
		}, []int64{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			path := copyWithWALLink(t, sourcePath)
			flipWALBit(t, path, "item-2")
			runOtherProgram(t, path, selectItems)
			_, err := Open(Options{Path: path})
			requireCode(t, base.CodeCorrupt, err)
			require.NoError(t, tested.resolve(path))
			require.Equal(t, tested.expected, queryIntegers(t, openTestDB(t, Options{Path: path}), selectItems))
		})
	}
}

func TestBackupDoesNotOmitCommitsAfterWALDamage(t *testing.T) {
	sourcePath := commitNamedItems(t)
	for _, text := range []string{"item-2", "item-3"} {
		for _, hasReader := range []bool{false, true} {
			path := copyWithWALLink(t, sourcePath)
			if flipWALBit(t, path, text); hasReader {
				runOtherProgram(t, path, selectItems)
			}
			requireCode(t, base.CodeCorrupt, openTestReader(t, path).Backup(t.Context(), newTestPath(t)))
		}
	}
	flipWALBit(t, sourcePath, "item-1") // The running writer's index has the later frames, which supersede this one.
	backupPath := newTestPath(t)
	require.NoError(t, openTestReader(t, sourcePath).Backup(t.Context(), backupPath))
	require.Equal(t, []int64{1, 2, 3}, readItems(t, openTestReader(t, backupPath)))
}

func TestWALThatWasDeletedAfterCrashIsReported(t *testing.T) {
	path := copyWithWALLink(t, commitNamedItems(t))
	require.NoError(t, os.Remove(path+walSuffix))
	_, err := Open(Options{Path: path})
	requireCode(t, base.CodeCorrupt, err)
	require.NoError(t, os.Rename(path+walLinkSuffix, path+walSuffix))
	require.Equal(t, []int64{1, 2, 3}, queryIntegers(t, openTestDB(t, Options{Path: path}), selectItems))
}

func TestTruncatedDatabaseWithWALCommitsIsCorrupt(t *testing.T) {
	sourcePath := commitNamedItems(t)
	for _, hasWAL := range []bool{true, false} {
		path := copyWithWALLink(t, sourcePath)
		require.NoError(t, os.Truncate(path, 0))
		if !hasWAL {
			require.NoError(t, os.Remove(path+walSuffix))
		}
		for range 2 { // The refusal keeps the WAL.
			_, err := Open(Options{Path: path})
			requireCode(t, base.CodeCorrupt, err)
		}
		require.NoError(t, os.Remove(path))
		require.Empty(t, queryIntegers(t, openTestDB(t, Options{Path: path}), selectItems))
	}
}

func TestEmptyDatabaseWithoutWALCommitsIsInitialized(t *testing.T) {
	path := copyWithWALLink(t, commitNamedItems(t))
	require.NoError(t, os.Truncate(path, 0))
	require.NoError(t, os.Truncate(path+walSuffix, 32)) // Only the header remains.
	require.Empty(t, queryIntegers(t, openTestDB(t, Options{Path: path}), selectItems))
}

func TestWALThatWasDeletedAfterRestartAndCrashIsReported(t *testing.T) {
	closedPath := newTestPath(t)
	require.NoError(t, openTestDB(t, Options{Path: closedPath}).Close())
	for _, hasReader := range []bool{false, true} { // With a reader, Close leaves the seal in the WAL.
		sourcePath := newTestPath(t)
		first := openTestDB(t, Options{Path: sourcePath})
		if hasReader {
			require.Empty(t, readItems(t, openTestReader(t, sourcePath)))
		}
		require.NoError(t, first.Close())
		db, err := Open(Options{Path: sourcePath})
		require.NoError(t, err)
		for id := range int64(3) {
			commitStatement(t, db, insertItem, id)
		}
		path := copyWithWALLink(t, sourcePath)
		require.NoError(t, errors.Join(db.Close(), os.Remove(path+walSuffix)))
		_, err = Open(Options{Path: path})
		requireCode(t, base.CodeCorrupt, err)

		copyFile(t, closedPath, path) // The link does not apply to a restored copy.
		require.Empty(t, queryIntegers(t, openTestDB(t, Options{Path: path}), selectItems))
	}
}

func TestCheckpointThatOmitsUnindexedLastCommitIsAccepted(t *testing.T) {
	sourcePath := newTestPath(t)
	db := openTestDB(t, Options{Path: sourcePath})
	commitStatement(t, db, insertItem, int64(1))
	path := copyAsAfterKill(t, sourcePath)
	runOtherProgram(t, path, selectItems)

	commitStatement(t, db, insertItem, int64(2))
	acceptedPath := newTestPath(t)
	copyFile(t, path, acceptedPath)
	copyFile(t, sourcePath+walSuffix, acceptedPath+walLinkSuffix)
	require.Equal(t, []int64{1}, queryIntegers(t, openTestDB(t, Options{Path: acceptedPath}), selectItems))

	commitStatement(t, db, insertItem, int64(3))
	copyFile(t, sourcePath+walSuffix, path+walLinkSuffix)
	_, err := Open(Options{Path: path})
	requireCode(t, base.CodeCorrupt, err)
}

func TestBackupReportsWALThatWasDeletedAfterCrash(t *testing.T) {
	sourcePath := commitNamedItems(t)
	backUp := func(path, backupPath string) error {
		reader, err := OpenReader(path)
		require.NoError(t, err)
		return errors.Join(reader.Backup(t.Context(), backupPath), reader.Close())
	}
	for _, isMerged := range []bool{false, true} {
		path, backupPath := copyWithWALLink(t, sourcePath), newTestPath(t)
		if isMerged {
			runOtherProgram(t, path, selectItems)
		} else {
			require.NoError(t, os.Remove(path+walSuffix))
			err := backUp(path, backupPath)
			requireCode(t, base.CodeCorrupt, err)
			require.ErrorContains(t, err, walLinkSuffix)
			require.NoError(t, os.Rename(path+walLinkSuffix, path+walSuffix))
		}
		require.NoError(t, backUp(path, backupPath))
		require.Equal(t, []int64{1, 2, 3}, readItems(t, openTestReader(t, backupPath)))
	}
}

func TestReaderDuringRestartDoesNotHideDeletedWAL(t *testing.T) {
	sourcePath := newTestPath(t)
	require.NoError(t, openTestDB(t, Options{Path: sourcePath}).Close())
	other, err := openConnection(sqlite.Options{Path: sourcePath, Access: sqlite.ReadWrite, Sleep: time.Sleep})
	require.NoError(t, err)
	defer func() { require.NoError(t, other.close()) }()
	require.NoError(t, other.exec("BEGIN; "+selectItems))
	db, err := Open(Options{Path: sourcePath})
	require.NoError(t, err)
	defer db.Close()
	for id := range int64(3) {
		commitStatement(t, db, insertItem, id+1)
	}
	itemCount, err := queryValue[int64](other, "SELECT count(*) FROM items")
	require.NoError(t, err)
	require.Zero(t, itemCount, "the reader keeps its snapshot")

	path := copyWithWALLink(t, sourcePath)
	require.NoError(t, os.Remove(path+walSuffix))
	_, err = Open(Options{Path: path})
	requireCode(t, base.CodeCorrupt, err)
	require.NoError(t, os.Rename(path+walLinkSuffix, path+walSuffix))
	require.Equal(t, []int64{1, 2, 3}, queryIntegers(t, openTestDB(t, Options{Path: path}), selectItems))
}
