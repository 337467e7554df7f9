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

func TestWriteOfOtherProgramToRunningSingleCopyIsRefused(t *testing.T) {
	_, node := startSingleNode(t, handleCharge)
	completeCall(t, node, charge, 1)
	other := openAsOtherProgram(t, node, "PRAGMA busy_timeout = 0")
	other.SetMaxOpenConns(1)
	_, err := other.ExecContext(t.Context(), "UPDATE effects SET value = 2")
	require.ErrorContains(t, err, "SQLITE_BUSY")
	var value int
	require.NoError(t, other.QueryRowContext(t.Context(), "SELECT value FROM effects WHERE kind = 'charge'").Scan(&value))
	require.Equal(t, 1, value)
	completeCall(t, node, charge, 3)
	require.Equal(t, []int{1, 3}, listEffects(t, node, "charge"))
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
