package database

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// Each account fills a page. A transfer preserves the sum of the balances, so a page from another snapshot changes it.
const (
	createAccounts = `
		CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, update_count INTEGER, padding BLOB);
		WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 63)
		INSERT INTO accounts SELECT id, 0, 0, randomblob(3000) FROM ids`
	lastAccountID          = 63
	otherProcessRoundCount = 2000
)

// buildTransfer leaves out account 0, which a query can read before the transfer is rolled back.
func buildTransfer() string {
	return fmt.Sprintf(`
		UPDATE accounts SET balance = balance - 1, update_count = update_count + 1 WHERE id = %d;
		UPDATE accounts SET balance = balance + 1, update_count = update_count + 1 WHERE id = %d`,
		1+rand.IntN(lastAccountID), 1+rand.IntN(lastAccountID))
}

func TestOtherProcessReadsWritesAndCheckpoints(t *testing.T) {
	const pathVariable = "CALLKERNEL_TEST_SHARED_DATABASE"
	if path := os.Getenv(pathVariable); path != "" {
		runOtherProcessRounds(t, openOtherConnection(t, path))
		return
	}
	path := newTestPath(t)
	db := openTestDB(t, Options{Path: path, CacheBytes: 1, CheckpointPages: 32})
	commitStatement(t, db, createAccounts)
	other := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	other.Env = append(os.Environ(), pathVariable+"="+path)
	exits := make(chan struct{}, 1)
	t.Cleanup(func() { <-exits })
	go func() {
		output, err := other.CombinedOutput()
		assert.NoError(t, err, "%s", output)
		exits <- struct{}{}
	}()

	commitCount := int64(otherProcessRoundCount)
	for round := 0; len(exits) == 0; round++ {
		endTransaction := db.Rollback
		if round%3 > 0 {
			endTransaction = db.Commit
			commitCount++
		}
		runWriterRound(t, db, endTransaction, round%2 == 0)
		time.Sleep(rand.N(200 * time.Microsecond)) // SQLite's locks are not fair.
	}
	require.Equal(t, []int64{2 * commitCount}, queryIntegers(t, db, "SELECT sum(update_count) FROM accounts"))
	requireIntegrity(t, db)
}

func runWriterRound(t *testing.T, db *DB, endTransaction func() error, endsDuringQuery bool) {
	t.Helper()
	db.writer.SetBusyTimeout(time.Minute)
	require.NoError(t, db.Exec(buildTransfer()))
	var balanceSum int64
	require.NoError(t, db.writer.kernelScripts.query(t.Context(), "SELECT balance FROM accounts", func(row Row) error {
		balanceSum += row.Int(0)
		if endsDuringQuery && db.InTransaction() {
			return endTransaction()
		}
		return nil
	}, nil))
	require.Zero(t, balanceSum)
	require.NoError(t, endTransaction())
	require.NoError(t, db.Maintain())
}

func runOtherProcessRounds(t *testing.T, other *connection) {
	t.Helper()
	modes := []string{"PASSIVE", "FULL", "RESTART", "TRUNCATE"}
	for round := range otherProcessRoundCount {
		balanceSum, err := queryValue[int64](other, "SELECT sum(balance) FROM accounts")
		require.NoError(t, err)
		require.Zero(t, balanceSum)

		other.SetBusyTimeout(0)
		require.NoError(t, other.exec("PRAGMA wal_checkpoint("+modes[round%len(modes)]+")"))
		for sqlite.GetClass(other.exec("BEGIN IMMEDIATE")) == sqlite.ClassBusy {
			require.NoError(t, other.exec("PRAGMA wal_checkpoint("+modes[rand.IntN(len(modes))]+")"))
		}
		other.SetBusyTimeout(time.Minute)
		require.NoError(t, other.exec(buildTransfer()+"; COMMIT"))
	}
}
