package apitest_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// The databases contradict the swapped directory, as after a shard move that release b445def9 has not finished.
func TestInstanceRefusesCallsAndQueriesOfShardThatItsDatabaseLacks(t *testing.T) {
	ctx, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	caller, owner, other := nodes[0], nodes[1], nodes[2]
	original, key := caller.Config.Directory, findPrefixedKey("key", 5)
	for _, node := range nodes[1:] {
		startNode(node, handleCharge, handleRefund, func(k *callkernel.Kernel) {
			echoText.Handle(k, func(context.Context, *callkernel.Tx, string) (string, error) { return node.Config.Instance, nil })
		})
	}
	startNode(caller)
	completeCall(t, caller, charge, 1, findRoutingKey(5))
	completeCall(t, caller, charge, 2, findRoutingKey(1023))
	restartAll := func(directory *callkernel.Directory) {
		for _, node := range nodes {
			node.Stop()
			require.NoError(t, os.Remove(filepath.Join(node.Config.Path+".replicas", "locks"))) // The stored lock refuses other shards.
		}
		for _, node := range nodes {
			node.Config.Directory = directory
			node.Start()
		}
	}

	entries := original.ListInstances()
	entries[1].Shards, entries[2].Shards = entries[2].Shards, entries[1].Shards
	swapped, err := callkernel.NewDirectoryWithServices(original.ListServices(), entries...)
	require.NoError(t, err)
	restartAll(swapped)
	id := kerneltest.Call(caller, refund, 1, findRoutingKey(5))
	status := caller.WaitForStatus(id, func(status callkernel.Status) bool { return hasError(status) || status.State.IsFinal() })
	require.ErrorIs(t, status.Err, callkernel.ErrWrongShard)
	shortCtx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	_, err = echoText.Run(shortCtx, other.Kernel, key, "")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	restartAll(original)
	requireDone(t, caller, refund, id, 1)
	require.Equal(t, []int{1}, listEffects(t, owner, "refund"))
	require.Empty(t, listEffects(t, other, "refund"))
	instance, err := echoText.Run(ctx, other.Kernel, key, "")
	require.NoError(t, err)
	require.Equal(t, owner.Config.Instance, instance)
}
