package database

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

const (
	// oldContent has gaps in the rowids of a table without a key, which VACUUM would close.
	oldContent = testSchema + `
		CREATE TABLE notes (text); CREATE TABLE counters (id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE tags (name PRIMARY KEY) WITHOUT ROWID;
		WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 90) INSERT INTO notes SELECT format('%.*c', id * 100, 'x') FROM ids;
		DELETE FROM notes WHERE rowid % 3 <> 0; INSERT INTO counters VALUES (70); DELETE FROM counters; INSERT INTO tags VALUES (5);
		PRAGMA user_version = 9`
	selectOldContent = `SELECT rowid * 100000 + length(text) FROM notes UNION ALL SELECT seq FROM sqlite_sequence
		UNION ALL SELECT name FROM tags UNION ALL SELECT user_version FROM pragma_user_version`
)

func requireOldContent(t *testing.T, db *DB) {
	t.Helper()
	var expected []int64
	for id := int64(3); id <= 90; id += 3 {
		expected = append(expected, id*100100)
	}
	require.Equal(t, append(expected, 70, 5, 9), queryIntegers(t, db, selectOldContent))
	requireIntegrity(t, db)
}

// runOtherProgram runs query on a connection without the file layer, and closes that.
func runOtherProgram(t testing.TB, path, query string) {
	t.Helper()
	other, err := openConnection(sqlite.Options{Path: path, Access: sqlite.ReadWrite, Sleep: time.Sleep})
	require.NoError(t, err)
	require.NoError(t, errors.Join(other.exec(query), other.close()))
}

func replaceInFile(t *testing.T, path, old, replacement string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), old)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(old), []byte(replacement)), base.FileMode))
}

// copyAsAfterKill returns the path of a copy of an open database.
func copyAsAfterKill(t *testing.T, path string) string {
	t.Helper()
	copied := newTestPath(t)
	copyFile(t, path, copied)
	copyFile(t, path+walSuffix, copied+walSuffix)
	return copied
}

func TestFirstOpenKeepsRowsRowIDsAndFileIdentity(t *testing.T) {
	for _, settings := range []string{"PRAGMA journal_mode = WAL", "PRAGMA page_size = 512; PRAGMA auto_vacuum = FULL", "PRAGMA page_size = 65536"} {
		path := newTestPath(t)
		runOtherProgram(t, path, settings+";"+oldContent)
		identity, err := GetFileIdentity(path)
		require.NoError(t, err)
		db := openTestDB(t, Options{Path: path})
		requireOldContent(t, db)
		require.NoError(t, db.Close())
		migratedIdentity, err := GetFileIdentity(path)
		require.NoError(t, err)
		require.Equal(t, identity, migratedIdentity)
		require.NoFileExists(t, path+rebuildSuffix)

		report, err := queryValue[string](openOtherConnection(t, path), "PRAGMA integrity_check")
		require.NoError(t, err)
		require.Equal(t, "ok", report)
	}
}

// interruptFirstOpen lets injectFault stop the first Open of an old database, and checks the next one.
func interruptFirstOpen(t *testing.T, seed uint64, injectFault func(*disk.Disk, *world.Process)) (wasInterrupted bool) {
	w := world.New(world.Options{Seed: seed})
	simulated := disk.New(w)
	runProcess := func(main func(*world.Process, Options)) {
		process := w.NewProcess("instance", new(world.Clock))
		vfs, err := simulated.Mount(process)
		require.NoError(t, err)
		process.Go(func() {
			defer process.Kill()
			main(process, Options{Path: "test.db", Environment: base.Environment{Scheduler: process, VFS: vfs, FileSystem: simulated.NewFileSystem(process)}})
		})
		require.NoError(t, w.Run(func() { w.WaitClosed(process.Context().Done()) }))
	}
	runProcess(func(_ *world.Process, options Options) {
		files, err := newFileSet(options.Path, options.Environment)
		require.NoError(t, err)
		require.NoError(t, files.runWithoutLayer(func(conn *connection) error {
			journalMode := world.DrawElement(w.Random(), "WAL", "DELETE")
			return conn.exec(fmt.Sprintf("PRAGMA synchronous = EXTRA; PRAGMA journal_mode = %s; %s", journalMode, oldContent))
		}))
	})
	runProcess(func(process *world.Process, options Options) {
		injectFault(simulated, process)
		db, err := Open(options)
		if wasInterrupted = err != nil; err == nil {
			_ = db.Close() // The fault can still occur here.
		}
	})
	simulated.BeforeSync, simulated.FreeBytes = nil, disk.Unlimited
	simulated.LosePower()
	runProcess(func(_ *world.Process, options Options) {
		db, err := Open(options)
		require.NoError(t, err)
		requireOldContent(t, db)
		require.NoError(t, db.Close())
	})
	require.NoError(t, w.Close())
	return wasInterrupted
}

func TestFirstOpenSurvivesPowerLossAtEachSync(t *testing.T) {
	for seed := range uint64(8) {
		syncCount := 0
		for interruptFirstOpen(t, seed, func(simulated *disk.Disk, process *world.Process) {
			remaining := syncCount
			simulated.BeforeSync = func() {
				if remaining--; remaining < 0 {
					process.Kill()
				}
			}
		}) {
			syncCount++
		}
		require.Greater(t, syncCount, 4)
	}
}

func TestFirstOpenSurvivesFullDisk(t *testing.T) {
	freeBytes := 0
	for interruptFirstOpen(t, uint64(freeBytes), func(simulated *disk.Disk, _ *world.Process) { simulated.FreeBytes = freeBytes }) {
		freeBytes += 30_000
	}
	require.Positive(t, freeBytes)
}

func TestWritesOfOtherProgramAreAdopted(t *testing.T) {
	for _, query := range []string{
		"UPDATE items SET id = 2", "PRAGMA journal_mode = DELETE; UPDATE items SET id = 2", "UPDATE items SET id = 2; VACUUM",
		"ALTER TABLE items ADD COLUMN size; UPDATE items SET id = 2, body = zeroblob(100000)",
		"SAVEPOINT a; DELETE FROM items; ROLLBACK TO a; UPDATE items SET id = 2, body = zeroblob(100000); RELEASE a",
	} {
		path := newTestPath(t)
		db := openTestDB(t, Options{Path: path})
		commitStatement(t, db, insertItem, int64(1))
		require.NoError(t, db.Close())
		runOtherProgram(t, path, query)
		reader := openTestReader(t, path)
		require.Equal(t, []int64{2}, readItems(t, reader), query)
		require.NoError(t, reader.Close())
		for range 2 {
			db = openTestDB(t, Options{Path: path})
			require.Equal(t, []int64{2}, queryIntegers(t, db, selectItems), query)
			requireIntegrity(t, db)
			require.NoError(t, db.Close())
		}
	}
}

// rolledBackWrite commits page 1 with the page count that the seal has left in it.
const rolledBackWrite = "SAVEPOINT a; DELETE FROM items; ROLLBACK TO a; RELEASE a"

func TestRolledBackWriteOfOtherProgramKeepsDatabaseIntact(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitStatement(t, db, insertItem, int64(1))
	require.NoError(t, db.Close())
	runOtherProgram(t, path, rolledBackWrite)
	runOtherProgram(t, path, selectItems)
	require.NoError(t, openTestDB(t, Options{Path: path}).Close())

	db = openTestDB(t, Options{Path: path})
	commitStatement(t, db, "INSERT INTO items VALUES (2, zeroblob(100000))")
	require.NoError(t, db.Close())
	db = openTestDB(t, Options{Path: path})
	require.Equal(t, []int64{1, 2}, queryIntegers(t, db, selectItems))
	requireIntegrity(t, db)
}

func TestReadOfOtherProgramDoesNotHideDamage(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitStatement(t, db, "INSERT INTO items VALUES (1, 'amount 1500')")
	killed := copyAsAfterKill(t, path)
	require.NoError(t, db.Close())
	for _, path := range []string{path, killed} {
		runOtherProgram(t, path, selectItems)
		replaceInFile(t, path, "1500", "9500")
		db, err := Open(Options{Path: path})
		if err == nil {
			err = db.View(t.Context(), func(tx *Tx) error { return tx.Query(selectItems, func(Row) error { return nil }) })
			require.NoError(t, db.Close())
		}
		requireCode(t, base.CodeCorrupt, err)
	}
}

func TestOtherProgramAfterKill(t *testing.T) {
	path := newTestPath(t)
	commitStatement(t, openTestDB(t, Options{Path: path}), insertItem, int64(1))
	for _, query := range []string{selectItems, "CREATE INDEX by_body ON items (body)"} {
		killed := copyAsAfterKill(t, path)
		runOtherProgram(t, killed, query)
		require.Equal(t, []int64{1}, queryIntegers(t, openTestDB(t, Options{Path: killed}), selectItems))
	}

	// Nothing distinguishes this write from damage, so it takes an operator.
	killed := copyAsAfterKill(t, path)
	runOtherProgram(t, killed, "UPDATE items SET id = 2")
	_, err := Open(Options{Path: killed})
	requireCode(t, base.CodeCorrupt, err)
	require.ErrorContains(t, err, "callkernel adopt")
	require.NoError(t, Adopt(killed, base.Environment{}))
	require.Equal(t, []int64{2}, queryIntegers(t, openTestDB(t, Options{Path: killed}), selectItems))
}

func TestDamagedWALIsRefusedUntilAdopted(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	for id, body := range []string{"first", "second", "third"} {
		commitStatement(t, db, "INSERT INTO items VALUES (?, ?)", int64(id), body)
	}
	for body, expected := range map[string][]int64{"second": {0}, "third": {0, 1}} {
		killed := copyAsAfterKill(t, path)
		content, err := os.ReadFile(killed + walSuffix)
		require.NoError(t, err)
		content[bytes.Index(content, []byte(body))] ^= 1
		require.NoError(t, os.WriteFile(killed+walSuffix, content, base.FileMode))
		_, err = Open(Options{Path: killed})
		requireCode(t, base.CodeCorrupt, err)
		require.NoError(t, Adopt(killed, base.Environment{}))
		require.Equal(t, expected, queryIntegers(t, openTestDB(t, Options{Path: killed}), selectItems))
	}
}

func TestAdoptRefusesDamagedStructure(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitStatement(t, db, insertLargeItem)
	require.NoError(t, db.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	clear(content[2*4096 : 3*4096])
	require.NoError(t, os.WriteFile(path, content, base.FileMode))
	requireCode(t, base.CodeCorrupt, Adopt(path, base.Environment{}))
}

func TestEveryBitOfHeaderIsCheckedOrHarmless(t *testing.T) {
	original := newFaultDisk(t)
	db := openTestDB(t, original.options)
	commitStatement(t, db, oldContent)
	require.NoError(t, db.Close())
	for bitIndex := range 8 * 100 {
		damaged := original.clone(t)
		damaged.files["test.db"].cached[bitIndex/8] ^= 1 << (bitIndex % 8)
		db, err := Open(damaged.options)
		if err != nil {
			require.Equal(t, base.CodeCorrupt, base.GetCode(err), "bit %d: %v", bitIndex, err)
			continue
		}
		commitStatement(t, db, insertLargeItem)
		requireOldContent(t, db)
		require.NoError(t, db.Close())
	}
}

func TestTruncatedFileIsRefused(t *testing.T) {
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitStatement(t, db, insertLargeItem)
	size := db.GetStats().DatabaseBytes
	require.NoError(t, errors.Join(db.Close(), os.Truncate(path, size-4096)))
	_, err := Open(Options{Path: path})
	requireCode(t, base.CodeCorrupt, err)
}
