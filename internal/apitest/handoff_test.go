package apitest_test

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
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

// shardMove is a deployment in which oldOwner and oldCaller use the old directory, and the other two one that gives
// every shard to newOwner.
type shardMove struct {
	oldCaller, newCaller, oldOwner, newOwner *kerneltest.Node
	newEntries                               []callkernel.Instance
	key                                      callkernel.CallOption
}

func startShardMove(t *testing.T, isOldOwnerListed bool, handler registration) *shardMove {
	_, nodes := newCluster(t, "booking-1", "booking-2", "payments-1")
	move := &shardMove{oldCaller: nodes[0], newCaller: nodes[1], oldOwner: nodes[2], key: findRoutingKey(5)}
	startNode(move.oldOwner, handler)
	startNode(move.oldCaller)
	kerneltest.WaitUntil(t, "the old owner has its shards", func() bool { return move.oldOwner.GetStats().OwnedShards != "" })
	move.newOwner = nodes[0].Cluster.AddNode("payments-2")
	move.newEntries = nodes[0].Cluster.Directory.ListInstances()
	move.newEntries[2].Shards, move.newEntries[3].Shards = "", "0-1023"
	if !isOldOwnerListed {
		move.newEntries = slices.Delete(move.newEntries, 2, 3)
	}
	var err error
	move.newCaller.Config.Directory, err = callkernel.NewDirectoryWithServices(move.newCaller.Cluster.Directory.ListServices(), move.newEntries...)
	require.NoError(t, err)
	move.newOwner.Config.Directory = move.newCaller.Config.Directory
	startNode(move.newCaller)
	return move
}

// startNewOwner returns a call that the new owner has rejected because it waits for the old one.
func (m *shardMove) startNewOwner(t *testing.T) callkernel.CallID {
	startNode(m.newOwner, handleCharge)
	id := kerneltest.Call(m.newCaller, charge, 2, m.key)
	require.ErrorIs(t, m.newCaller.WaitForStatus(id, hasError).Err, callkernel.ErrWrongShard)
	waitForProblem(t, m.newOwner, "shards 0-1023 wait for their release by peer payments-1")
	return id
}

func (m *shardMove) reloadOldDirectory(t *testing.T) {
	require.NoError(t, m.oldOwner.Cluster.Directory.Replace(m.newEntries...))
}

func waitForProblem(t *testing.T, node *kerneltest.Node, text string) {
	kerneltest.WaitUntil(t, "status reports "+text, func() bool {
		return strings.Contains(strings.Join(adminapi.Summarize(node.GetStats()).Problems, "\n"), text)
	})
}

func TestNewOwnerWaitsUntilOldOwnerHasReleasedShard(t *testing.T) {
	move := startShardMove(t, true, handleCharge)
	completeCall(t, move.oldCaller, charge, 0, move.key)
	id := move.startNewOwner(t)
	move.oldOwner.Restart()
	move.newOwner.Restart()
	completeCall(t, move.oldCaller, charge, 1, move.key)
	require.Empty(t, listEffects(t, move.newOwner, "charge"))

	move.reloadOldDirectory(t)
	requireDone(t, move.newCaller, charge, id, 2)
	require.Equal(t, []int{0, 1}, listEffects(t, move.oldOwner, "charge"))
	require.Empty(t, adminapi.Summarize(move.newOwner.GetStats()).Problems)
}

func TestOldOwnerKeepsShardUntilItsRunHasFinished(t *testing.T) {
	blocker := newLatch()
	move := startShardMove(t, true, handleLong(charge, blocker.blockAttempt))
	oldID := kerneltest.Call(move.oldCaller, charge, 1, move.key)
	receiveValue(t, blocker.arrivals)
	id := move.startNewOwner(t)
	move.reloadOldDirectory(t)
	move.oldOwner.Restart()
	waitForProblem(t, move.oldOwner, "shards 5 are released when their open runs have finished")
	completeCall(t, move.newCaller, charge, 3, findRoutingKey(6))
	require.Equal(t, []int{3}, listEffects(t, move.newOwner, "charge"))

	blocker.release()
	requireDone(t, move.oldCaller, charge, oldID, 1)
	requireDone(t, move.newCaller, charge, id, 2)
}

// Each run waits, through the booking service, for a call whose key is in a shard that an open run keeps from its new owner.
func TestRunsThatWaitForKeysOfMovingShardsFinishOnOldOwners(t *testing.T) {
	t.Parallel()
	low, high := findRoutingKey(5), findRoutingKey(1000)
	for name, innerKeys := range map[string][2]callkernel.CallOption{"own shard": {low, high}, "each other's shard": {high, low}} {
		t.Run(name, func(t *testing.T) {
			_, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
			booking, blocker := nodes[0], newLatch()
			startNode(booking, handleLong(book, func(ctx context.Context, run *callkernel.Run, request int) error {
				_, err := refund.RunChild(ctx, run, "child", request, innerKeys[request])
				return err
			}))
			startNode(nodes[1], handleRefund, handleWithChild(charge, book, blocker))
			startNode(nodes[2], handleRefund, handleWithChild(charge, book, blocker))
			first, second := kerneltest.Call(booking, charge, 0, low), kerneltest.Call(booking, charge, 1, high)
			receiveValue(t, blocker.arrivals)
			receiveValue(t, blocker.arrivals)

			entries := booking.Cluster.Directory.ListInstances()
			entries[1].Shards, entries[2].Shards = entries[2].Shards, entries[1].Shards
			require.NoError(t, booking.Cluster.Directory.Replace(entries...))
			waitForProblem(t, nodes[2], "shards 5 wait")
			waitForProblem(t, nodes[1], "shards 1000 wait")
			unrelated := kerneltest.Call(booking, refund, 2, low)
			require.ErrorIs(t, booking.WaitForStatus(unrelated, hasError).Err, callkernel.ErrWrongShard)
			blocker.release()
			requireDone(t, booking, charge, first, 0)
			requireDone(t, booking, charge, second, 1)
			requireDone(t, booking, refund, unrelated, 2)
			require.Contains(t, listEffects(t, nodes[2], "refund"), 2)
		})
	}
}

func TestNewOwnerWaitsForStoppedOrUnlistedOwnerUntilItIsRetired(t *testing.T) {
	t.Parallel()
	for _, isListed := range []bool{true, false} {
		t.Run("listed="+strconv.FormatBool(isListed), func(t *testing.T) {
			move := startShardMove(t, isListed, handleCharge)
			completeCall(t, move.oldCaller, charge, 1, move.key)
			move.oldOwner.Stop()
			id := move.startNewOwner(t)
			_, err := move.newOwner.Kernel.RetirePeer(t.Context(), "payments-1")
			require.NoError(t, err)
			requireDone(t, move.newCaller, charge, id, 2)
		})
	}
}

// The silent instance could be serving the shards behind a partition, with an earlier directory.
func TestFirstClaimWaitsForInstanceThatNobodyHasMet(t *testing.T) {
	_, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	startNode(nodes[0])
	startNode(nodes[1], handleCharge)
	id := kerneltest.Call(nodes[0], charge, 1, findRoutingKey(0))
	waitForProblem(t, nodes[1], "shards 0-511 wait for their release by peer payments-2")
	require.Empty(t, listEffects(t, nodes[1], "charge"))
	startNode(nodes[2], handleCharge)
	requireDone(t, nodes[0], charge, id, 1)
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
