package apitest_test

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

func containsText(err error, text string) bool {
	return err != nil && strings.Contains(err.Error(), text)
}

func findRoutingKey(shard int) callkernel.CallOption {
	for index := 0; ; index++ {
		if key := strconv.Itoa(index); directory.GetShard(key) == shard {
			return callkernel.WithRoutingKey(key)
		}
	}
}

func TestShardFunctionInSQLMatchesRouting(t *testing.T) {
	ctx, node := startSingleNode(t)
	for _, key := range []string{"truck-7", "Göteborg", "a\x00b", "", strings.Repeat("k", 1024)} {
		require.Equal(t, directory.GetShard(key), node.QueryInt("SELECT callkernel_shard(?)", key), "%q", key)
	}
	require.Equal(t, directory.GetShard("42"), node.QueryInt("SELECT callkernel_shard(42)"))
	require.Equal(t, 1, node.QueryInt("SELECT callkernel_shard(NULL) IS NULL"))
	node.Exec("INSERT INTO effects VALUES ('shard', callkernel_shard('truck-7'))")
	require.Equal(t, []int{directory.GetShard("truck-7")}, listEffects(t, node, "shard"))
	require.ErrorContains(t, node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE INDEX by_shard ON effects (callkernel_shard(kind))")
		return err
	}), "unsafe use of callkernel_shard", "another program could not write the table")
}

func TestFirstKeyedCallNeedsNoOtherInstanceOfItsService(t *testing.T) {
	_, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	startNode(nodes[1], handleCharge)
	startNode(nodes[0])
	completeCall(t, nodes[0], charge, 1, findRoutingKey(5))
}
