package database

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReopenedReplicaOfNewGroupStillNeedsItsLog(t *testing.T) {
	copyAsAfterPowerLoss := func(path string) string {
		copied := newTestPath(t)
		copyFile(t, path, copied)
		return copied
	}
	leader := (&testLeader{}).open(t)
	commitStatement(t, leader.DB, "INSERT INTO items VALUES (1, 'only in the log')")
	restarted := ReplicaOptions{Path: copyAsAfterPowerLoss(leader.options.Path), Durable: leader.options.Durable}
	openTestReplica(t, &restarted)

	_, err := OpenReplica(ReplicaOptions{Path: copyAsAfterPowerLoss(restarted.Path)})
	require.ErrorIs(t, err, errUnclosedReplica)
}
