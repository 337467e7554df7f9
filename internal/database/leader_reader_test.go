package database

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const selectBalanceSum = "SELECT sum(balance) FROM accounts"

// A leader takes no read lock, and writes small commits through a mapping.
func TestOtherProcessAndViewsReadBusyLeader(t *testing.T) {
	const pathVariable = "CALLKERNEL_TEST_LEADER_DATABASE"
	if path := os.Getenv(pathVariable); path != "" {
		readBusyLeader(t, openOtherConnection(t, path))
		return
	}
	options, commitCount := ReplicaOptions{}, uint64(0)
	hook := func([]byte, Span) (uint64, error) {
		commitCount++
		return commitCount, nil
	}
	db := openTestDB(t, Options{Replica: openTestReplica(t, &options), CommitHook: hook, CacheBytes: 1, CheckpointPages: 32})
	commitStatement(t, db, createAccounts)
	other := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	other.Env = append(os.Environ(), pathVariable+"="+options.Path)
	exits := make(chan struct{}, 1)
	t.Cleanup(func() { <-exits })
	go func() {
		output, err := other.CombinedOutput()
		assert.NoError(t, err, "%s", output)
		exits <- struct{}{}
	}()
	for round := 0; len(exits) == 0; round++ {
		runWriterRound(t, db, db.Commit, round%2 == 0)
		if round%50 > 0 {
			continue
		}
		require.NoError(t, db.View(t.Context(), func(tx *Tx) error {
			runWriterRound(t, db, db.Commit, false)
			require.Equal(t, []int64{0}, queryIntegers(t, tx, selectBalanceSum))
			return nil
		}))
	}
	requireIntegrity(t, db)
}

// readBusyLeader continues until it has seen 1,000 commits, during which the WAL restarts many times.
func readBusyLeader(t *testing.T, other *connection) {
	t.Helper()
	for updateCount := int64(0); updateCount < 2000; {
		require.NoError(t, other.runInSnapshot(func(conn *connection) error {
			balanceSum, sumErr := queryValue[int64](conn, selectBalanceSum)
			count, countErr := queryValue[int64](conn, "SELECT sum(update_count) FROM accounts")
			require.NoError(t, errors.Join(sumErr, countErr))
			require.Zero(t, balanceSum)
			require.GreaterOrEqual(t, count, updateCount)
			updateCount = count
			return nil
		}))
		isBlocked, err := queryValue[int64](other, "PRAGMA wal_checkpoint(PASSIVE)")
		require.NoError(t, err)
		require.EqualValues(t, 1, isBlocked)
	}
}
