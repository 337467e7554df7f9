package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
)

func TestForceAcceptsLeaderOnlyBesideUnreachableFork(t *testing.T) {
	replicas := make([]adminapi.Replica, 2)
	for index := range replicas {
		replicas[index].Leader, replicas[index].HasData = "payments-1", true
	}
	_, err := chooseForcedReplica("payments.0", replicas)
	require.ErrorContains(t, err, "has the leader")
	replicas[1].HasUnreachableFork = true
	_, err = chooseForcedReplica("payments.0", replicas)
	require.NoError(t, err)
}
