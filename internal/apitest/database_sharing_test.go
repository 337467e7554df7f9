package apitest_test

import (
	"database/sql"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	_ "modernc.org/sqlite"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// openAsOtherProgram runs query on a connection of its own, which stays open until the result is closed.
func openAsOtherProgram(t *testing.T, node *kerneltest.Node, query string) *sql.DB {
	db, err := sql.Open("sqlite", node.Config.Path+"?_pragma=busy_timeout(60000)")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	_, err = db.ExecContext(t.Context(), query)
	require.NoError(t, err)
	return db
}

func TestWriteLockOfOtherProgramCostsNoAttempt(t *testing.T) {
	blocker := newLatch()
	noRetry := callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 1})
	_, caller, callee := startPair(t, handleLong(charge, blocker.blockAttempt, noRetry))
	id := kerneltest.Call(caller, charge, 1)
	receiveValue(t, blocker.arrivals)
	other := openAsOtherProgram(t, callee, "BEGIN IMMEDIATE")
	blocker.release()
	kerneltest.WaitUntil(t, "failed commit", func() bool { return callee.GetStats().Events["batch_rolled_back"] > 0 })
	require.NoError(t, other.Close())
	requireDone(t, caller, charge, id, 1)
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
}

func TestKeysStayDistinctInUTF16Database(t *testing.T) {
	_, nodes := newCluster(t, "payments-1")
	require.NoError(t, openAsOtherProgram(t, nodes[0], "PRAGMA encoding = 'UTF-16le'; CREATE TABLE items (id)").Close())
	startNode(nodes[0], handleCharge)
	ids := map[callkernel.CallID]bool{}
	keys := []string{"\xfe", "\xff", "\ufffd", "\ufffe", "\uffff", "ü"}
	for _, key := range slices.Repeat(keys, 2) {
		ids[kerneltest.Call(nodes[0], charge, 1, callkernel.WithIdempotencyKey(key))] = true
	}
	require.Len(t, ids, len(keys))
}
