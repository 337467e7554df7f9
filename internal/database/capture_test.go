package database

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReusedPagesDoNotEnlargeChanges(t *testing.T) {
	const rowCount, rowBytes = 60, 300
	leader := (&testLeader{}).open(t)
	insertRow := func(id int64) {
		commitStatement(t, leader.DB, "INSERT INTO items VALUES (?, randomblob(?))", id, int64(rowBytes))
	}
	for id := range int64(rowCount) {
		insertRow(id)
	}
	commitStatement(t, leader.DB, "DELETE FROM items WHERE id > 20")
	require.Positive(t, leader.GetStats().FreeBytes)
	for id := range int64(rowCount - 21) {
		insertRow(rowCount + id)
		require.Less(t, len(leader.log[len(leader.log)-1].Changes), 2*rowBytes)
	}
	require.Zero(t, leader.GetStats().FreeBytes)

	options := ReplicaOptions{}
	require.NoError(t, openTestReplica(t, &options).Apply(leader.log))
	require.Len(t, readBackupItems(t, options.Path), rowCount)
}
