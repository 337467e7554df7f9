package sqlite

import (
	"database/sql"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	driver "modernc.org/sqlite"
	"modernc.org/sqlite/pcache"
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
