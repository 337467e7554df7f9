package sqlite

import (
	"database/sql"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"modernc.org/libc"
	driver "modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"
	"modernc.org/sqlite/pcache"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// runInNewProcesses runs the body of t in processes that have not used SQLite yet.
func runInNewProcesses(t *testing.T, processCount int, body func()) {
	const childVariable = "CALLKERNEL_TEST_IS_CHILD"
	if os.Getenv(childVariable) != "" {
		body()
		return
	}
	for range processCount {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), childVariable+"=1", "GORACE=atexit_sleep_ms=0")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

func openAndClose(t *testing.T, directory string) {
	conn, err := Open(Options{Path: filepath.Join(directory, "kernel.db"), Access: ReadWrite})
	if assert.NoError(t, err) {
		assert.NoError(t, conn.Close())
	}
}

func useDriver(t *testing.T, directory string) {
	db, err := sql.Open("sqlite", filepath.Join(directory, "service.db"))
	if assert.NoError(t, err) {
		defer db.Close()
		_, err = db.Exec("PRAGMA journal_mode = WAL; CREATE TABLE items AS SELECT 1")
		assert.NoError(t, err)
	}
}

// The race detector sees a call of sqlite3_config from Open in about one process of ten.
func TestFirstOpenIsConcurrentWithDriver(t *testing.T) {
	runInNewProcesses(t, 40, func() {
		directory := t.TempDir()
		var users sync.WaitGroup
		users.Go(func() { useDriver(t, directory) })
		users.Go(func() { openAndClose(t, directory) })
		users.Wait()
	})
}

func TestOpenKeepsPageCacheOfService(t *testing.T) {
	runInNewProcesses(t, 1, func() {
		pool := pcache.New()
		require.NoError(t, driver.RegisterPageCache(pool))
		openAndClose(t, t.TempDir())
		useDriver(t, t.TempDir())
		require.NotZero(t, pool.Stats())
	})
}

func getFunctionName(address uintptr) string {
	return runtime.FuncForPC(reflect.ValueOf(getFunction[func()](address)).Pointer()).Name()
}

// With a replaced fcntl, a slow lock on another database could stop the garbage collector.
func TestOpenChangesNothingForOtherDatabases(t *testing.T) {
	runInNewProcesses(t, 1, func() {
		tls := libc.NewTLS()
		defer tls.Close()
		const methodsBytes = int(unsafe.Sizeof(sqlite3.Tsqlite3_pcache_methods2{}))
		scratch := tls.Alloc(wordBytes + methodsBytes)
		defer tls.Free(wordBytes + methodsBytes)
		require.Zero(t, sqlite3.Xsqlite3_config(tls, sqlite3.SQLITE_CONFIG_GETPCACHE2, libc.VaList(scratch, scratch+wordBytes)))
		require.Contains(t, getFunctionName(getPointer[sqlite3.Tsqlite3_pcache_methods2](scratch+wordBytes).FxFetch), "modernc.org/")

		type lookUpFunc = func(tls *libc.TLS, vfs, name uintptr) uintptr
		readSettings := func() (settings []uintptr) {
			address := sqlite3.Xsqlite3_vfs_find(tls, 0)
			vfs := getPointer[sqlite3.Tsqlite3_vfs](address)
			getNextName, getSystemCall := getFunction[lookUpFunc](vfs.FxNextSystemCall), getFunction[lookUpFunc](vfs.FxGetSystemCall)
			for name := getNextName(tls, address, 0); name != 0; name = getNextName(tls, address, name) {
				settings = append(settings, getSystemCall(tls, address, name))
			}
			return append(settings, address, vfs.FxOpen, uintptr(sqlite3.Xmodernc_fdatasync(tls, -1)))
		}
		expected := readSettings()
		conn, err := Open(Options{Path: filepath.Join(t.TempDir(), "kernel.db"), Access: ReadWrite})
		require.NoError(t, err)
		require.Equal(t, expected, readSettings())
		require.NoError(t, conn.Close())
	})
}

func TestUnknownSQLiteVersionIsRefused(t *testing.T) {
	for _, versionNumber := range []int{3_050_004, 4_000_000} {
		require.Equal(t, base.CodeUnsupportedVersion, base.GetCode(checkVersion(versionNumber)))
	}
}
