package database

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestSecondOpenIsRefused(t *testing.T) {
	path, linkPath := newTestPath(t), newTestPath(t)
	require.NoError(t, os.Symlink(path, linkPath))
	db := openTestDB(t, Options{Path: linkPath})
	for _, alias := range []string{path, linkPath} {
		_, err := Open(Options{Path: alias})
		requireCode(t, base.CodeDatabaseLocked, err)
	}
	commitStatement(t, db, insertItem, int64(1))
	require.NoError(t, db.Exec(insertItem, int64(2)))
	require.NoError(t, db.Close())
	require.NoFileExists(t, path+"-wal")
	require.Equal(t, []int64{1}, queryIntegers(t, openTestDB(t, Options{Path: path}), selectItems))
}

func TestFilesArePrivateAndNamedLiterally(t *testing.T) {
	t.Chdir(t.TempDir())
	const path = "dock é?mode=memory#1 %41'.db"
	openTestDB(t, Options{Path: path})
	for _, suffix := range []string{"", "-wal", "-shm", "-lock"} {
		info, err := os.Stat(path + suffix)
		require.NoError(t, err)
		require.EqualValues(t, base.FileMode, info.Mode().Perm(), suffix)
	}
}

func TestInvalidPathIsRefused(t *testing.T) {
	for path, expected := range map[string]string{
		"":             "must name a file",
		":memory:":     "must name a file",
		"file:test.db": "not an SQLite URI",
		t.TempDir():    "not a regular file",
		filepath.Join(t.TempDir(), "missing", "test.db"): "does not exist",
	} {
		_, openErr := Open(Options{Path: path})
		_, readerErr := OpenReader(path)
		for _, err := range []error{openErr, readerErr} {
			requireCode(t, base.CodeInvalidArgument, err)
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestForeignFileIsRefusedAndUnchanged(t *testing.T) {
	path, content := newTestPath(t), []byte(strings.Repeat("id,weight\n", 100))
	require.NoError(t, os.WriteFile(path, content, base.FileMode))
	_, err := Open(Options{Path: path})
	requireCode(t, base.CodeCorrupt, err)
	_, err = OpenReader(path)
	requireCode(t, base.CodeCorrupt, err)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, actual)
}

func TestFileIdentityChangesOnlyForNewFile(t *testing.T) {
	writeAndIdentify := func(path string) string {
		require.NoError(t, os.WriteFile(path, []byte("content"), base.FileMode))
		identity, err := GetFileIdentity(path)
		require.NoError(t, err)
		return identity
	}
	path := newTestPath(t)
	original := writeAndIdentify(path)
	time.Sleep(20 * time.Millisecond) // File times have the resolution of a scheduler tick.
	require.NoError(t, os.Rename(path, path+".moved"))
	require.Equal(t, original, writeAndIdentify(path+".moved"))
	require.NoError(t, os.Remove(path+".moved")) // This frees the inode number for the next file.
	require.NotEqual(t, original, writeAndIdentify(path))
}

func TestDeletedFileStopsWriter(t *testing.T) {
	for _, suffix := range []string{"", "-wal"} {
		path := newTestPath(t)
		db := openTestDB(t, Options{Path: path})
		commitStatement(t, db, insertItem, int64(1))
		require.NoError(t, os.Remove(path+suffix))
		require.NoError(t, db.Exec(insertItem, int64(3)))
		requireCode(t, base.CodeStorageFailed, db.Commit())
		requireCode(t, base.CodeStorageFailed, db.Exec(insertItem, int64(2)))
		require.NoError(t, db.Close())
		if suffix == "-wal" {
			require.Equal(t, []int64{1}, queryIntegers(t, openTestDB(t, Options{Path: path}), selectItems))
		}
	}
}

// A kill between the commit and the truncation of a rebuild leaves such a file.
func TestFileWithSurplusPagesBecomesReplica(t *testing.T) {
	options := ReplicaOptions{Path: newTestPath(t)}
	files, err := newFileSet(options.Path, base.Environment{})
	require.NoError(t, err)
	require.NoError(t, files.runWithoutLayer(func(conn *connection) error {
		require.NoError(t, conn.ReserveBytes(16))
		return conn.exec(testSchema + "\nINSERT INTO items (id) VALUES (1)")
	}))
	require.NoError(t, os.Truncate(options.Path, 1<<20))
	require.Equal(t, []int64{1}, queryIntegers(t, (&testLeader{options: options}).open(t), selectItems))
}
