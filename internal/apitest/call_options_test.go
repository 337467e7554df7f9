package apitest_test

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// startShardedService starts a caller and two callees.
func startShardedService(t *testing.T, registrations ...registration) (caller *kerneltest.Node, callees []*kerneltest.Node) {
	_, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	startNode(nodes[1], registrations...)
	startNode(nodes[2], registrations...)
	startNode(nodes[0], recordResults)
	return nodes[0], nodes[1:]
}

func TestCallRejectsInvalidOptions(t *testing.T) {
	_, node := startSingleNode(t, handleCharge)
	for name, option := range map[string]callkernel.CallOption{
		"routing key":        callkernel.WithRoutingKey(""),
		"ordering key":       callkernel.WithOrderingKey(strings.Repeat("k", 1025)),
		"idempotency key":    callkernel.WithIdempotencyKey(""),
		"metadata key":       callkernel.WithMetadata("", "value"),
		"WithSameInstanceAs": callkernel.WithSameInstanceAs(callkernel.CallID{}),
	} {
		_, err := kerneltest.TryCall(node, charge, 1, option)
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
		require.ErrorContains(t, err, name)
	}
	_, err := kerneltest.TryCall(node, charge, 1, callkernel.WithMetadata("key", strings.Repeat("v", 9000)))
	require.ErrorIs(t, err, callkernel.ErrPayloadTooLarge)
}

func TestZeroOptionsHaveNoEffect(t *testing.T) {
	_, node := startSingleNode(t, handleCharge)
	completeCall(t, node, callkernel.NewMethod[int, int]("payments", "charge", callkernel.WithCodec(nil)), 1, callkernel.CallOption{})
}

func TestRoutingKeyNeedsAssignedShards(t *testing.T) {
	_, nodes := newCluster(t, "booking-1")
	nodes[0].Cluster.AddNode("payments-1")
	nodes[0].Cluster.AddNode("payments-2")
	startNode(nodes[0])
	_, err := kerneltest.TryCall(nodes[0], charge, 1, callkernel.WithRoutingKey("customer-1"))
	require.ErrorContains(t, err, "shard")
}

func TestRoutingKeyAlwaysReachesOneInstance(t *testing.T) {
	caller, _ := startShardedService(t, handleCharge)
	findOwners := func() (owners []string) {
		for key := range 20 {
			owners = append(owners, caller.GetStatus(completeCall(t, caller, charge, key, callkernel.WithRoutingKey(strconv.Itoa(key)))).Instance)
		}
		return owners
	}
	owners := findOwners()
	require.Subset(t, owners, []string{"payments-1", "payments-2"})
	caller.Restart()
	require.Equal(t, owners, findOwners())
}

func TestCalleeRefusesShardThatItDoesNotOwn(t *testing.T) {
	_, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	caller := nodes[0]
	instances := caller.Config.Directory.ListInstances()
	instances[1].Shards, instances[2].Shards = instances[2].Shards, instances[1].Shards
	caller.Config.Directory, caller.Config.RejectionTimeout = new(callkernel.Directory), 20*time.Millisecond
	require.NoError(t, caller.Config.Directory.Replace(instances...))
	startNode(nodes[1], handleCharge)
	startNode(nodes[2], handleCharge)
	startNode(caller)

	_, err := kerneltest.CallAndWait(caller, charge, 1, callkernel.WithRoutingKey("customer-1"))
	require.ErrorIs(t, err, callkernel.ErrWrongShard)
	require.Empty(t, mergeEffects(t, nodes, "charge"))
}

func TestCallWithoutKeyAvoidsStoppedInstance(t *testing.T) {
	_, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	startNode(nodes[2], handleCharge)
	startNode(nodes[0])
	requireAllDone(t, nodes[0], charge, callRange(nodes[0], charge, 20))
}

// The test uses simulated time, because one slow sync of the healthy callee would divert calls too.
func TestCallWithoutKeyAvoidsInstanceWhoseHandlerFailsQuickly(t *testing.T) {
	const callCount = 40
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 3, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		for index, err := range []error{nil, assert.AnError} {
			sim.AddInstance("payments-"+strconv.Itoa(index), "payments", func(_ context.Context, k *callkernel.Kernel) error {
				charge.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, err })
				return nil
			})
		}
		caller, doneCount := sim.AddInstance("booking-1", "booking", func(context.Context, *callkernel.Kernel) error { return nil }), 0
		sim.Start()
		for request := range callCount {
			require.NoError(t, caller.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				var id callkernel.CallID
				require.NoError(t, k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
					id, err = charge.Call(ctx, tx, request)
					return err
				}))
				for status, err := range k.WatchStatus(ctx, id) {
					if err != nil || hasError(status) {
						return err
					}
				}
				doneCount++
				return nil
			}))
		}
		require.Greater(t, doneCount, callCount*3/4)
		require.Less(t, doneCount, callCount)
	})
}

func TestSameInstanceAsFollowsEarlierCall(t *testing.T) {
	caller, callees := startShardedService(t, handleCharge, handleRefund)
	for request := range 20 {
		id := completeCall(t, caller, charge, request, callkernel.WithRoutingKey(strconv.Itoa(request)))
		completeCall(t, caller, refund, request, callkernel.WithSameInstanceAs(id))
	}
	for _, callee := range callees {
		require.Equal(t, listEffects(t, callee, "charge"), listEffects(t, callee, "refund"))
	}
	unstartedID := kerneltest.Call(caller, charge, 1, callkernel.WithDelay(time.Hour))
	_, err := kerneltest.TryCall(caller, refund, 1, callkernel.WithSameInstanceAs(unstartedID))
	require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
}

func TestSameInstanceAsReachesInstanceWhileShardHasNoOwner(t *testing.T) {
	_, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	caller, callee, other, blocker := nodes[0], nodes[1], nodes[2], newLatch()
	caller.Config.Directory = new(callkernel.Directory) // The nodes of the callee's service refuse the change below.
	require.NoError(t, caller.Config.Directory.ReplaceWithServices(callee.Config.Directory.ListServices(), callee.Config.Directory.ListInstances()...))
	startNode(caller)
	startNode(callee, handleCharge, handleRefund)
	startNode(other, handleRefund, handleLong(charge, blocker.blockAttempt))
	chargeID := completeCall(t, caller, charge, 1, findRoutingKey(5))
	orderingKey := callkernel.WithOrderingKey("booking")
	kerneltest.Call(caller, charge, 2, findRoutingKey(1023), orderingKey) // It delays the refund until the shards are unassigned.
	receiveValue(t, blocker.arrivals)
	kerneltest.Call(caller, refund, 1, callkernel.WithSameInstanceAs(chargeID), orderingKey)
	removeShardAssignment(t, caller)
	blocker.release()
	completeCall(t, caller, refund, 2, callkernel.WithSameInstanceAs(chargeID), orderingKey)
	require.Equal(t, []int{1, 2}, listEffects(t, callee, "refund"))
}

// removeShardAssignment lists the instances in the directory of node without shards.
func removeShardAssignment(t *testing.T, node *kerneltest.Node) {
	entries := node.Config.Directory.ListInstances()
	for index := range entries {
		entries[index].Shards = ""
	}
	require.NoError(t, node.Config.Directory.Replace(entries...))
}

func TestIdempotencyKeyReturnsFirstCall(t *testing.T) {
	_, caller, callee := startPair(t, handleCharge, handleRefund)
	key := callkernel.WithIdempotencyKey("order-1")
	id := completeCall(t, caller, charge, 1, key)
	caller.Restart()
	require.Equal(t, id, completeCall(t, caller, charge, 1, key))
	require.NotEqual(t, id, completeCall(t, caller, refund, 1, key), "a key is scoped to its method")

	_, err := kerneltest.TryCall(caller, charge, 2, key)
	require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
	_, err = kerneltest.TryCall(caller, charge, 1, key, callkernel.WithRoutingKey("customer-1"))
	require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
}

func TestRollbackReleasesIdempotencyKey(t *testing.T) {
	ctx, node := startSingleNode(t, handleCharge)
	key := callkernel.WithIdempotencyKey("order-1")
	require.ErrorIs(t, node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		firstID, firstErr := charge.Call(ctx, tx, 1, key)
		secondID, secondErr := charge.Call(ctx, tx, 1, key)
		assert.Equal(t, firstID, secondID)
		return cmp.Or(firstErr, secondErr, errTransient)
	}), errTransient)
	completeCall(t, node, charge, 2, key)
}

func TestOrderingKeyRunsCallsOneAfterAnother(t *testing.T) {
	blocker := newLatch()
	_, caller, callee := startPair(t, handleLong(charge, blocker.blockAttempt), handleRefund)
	ids := callRange(caller, charge, 20, callkernel.WithOrderingKey("truck-1"))
	require.Equal(t, 0, receiveValue(t, blocker.arrivals))
	require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(ids[1])))
	caller.Restart()
	completeCall(t, caller, refund, 1, callkernel.WithOrderingKey("truck-2"))
	require.Empty(t, blocker.arrivals)

	blocker.release()
	requireDone(t, caller, charge, ids[19], 19)
	require.Equal(t, slices.Delete(makeRange(20), 1, 2), listEffects(t, callee, "charge"))
}

func TestHandlerSeesCallInfo(t *testing.T) {
	infos := make(chan callkernel.CallInfo, 1)
	ctx, caller, _ := startPair(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		info, _ := callkernel.GetCallInfo(ctx)
		assert.Equal(t, run.Info(), info)
		infos <- info
		return nil
	}))
	deadline := time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
	id := completeCall(t, caller, charge, 1, callkernel.WithMetadata("tenant", "north"), callkernel.WithDeadline(deadline))
	require.Equal(t, callkernel.CallInfo{
		CallID: id, Method: "payments.charge", Function: "Handle", Caller: "booking-1",
		Attempt: 1, Deadline: deadline, Metadata: map[string]string{"tenant": "north"},
	}, <-infos)
	_, ok := callkernel.GetCallInfo(ctx)
	require.False(t, ok)
}

func TestDelayedCallStartsNoEarlierThanDue(t *testing.T) {
	_, caller, _ := startPair(t, handleCharge)
	const delay = 100 * time.Millisecond
	due := time.Now().Add(delay)
	ids := []callkernel.CallID{
		kerneltest.Call(caller, charge, 0, callkernel.WithDelay(delay)),
		kerneltest.Call(caller, charge, 1, callkernel.WithStartTime(due)),
	}
	caller.Restart()
	for _, id := range ids {
		require.GreaterOrEqual(t, caller.WaitForState(id, callkernel.StateDone).FinishedAt, due)
	}
}

func TestDeadlineCancelsOpenCall(t *testing.T) {
	_, caller, callee := startPair(t, handleLong(charge, newLatch().blockAttempt))
	for _, options := range [][]callkernel.CallOption{
		{callkernel.WithTimeout(30 * time.Millisecond)},
		{callkernel.WithDeadline(time.Now().Add(-time.Hour))},
		{callkernel.WithDeadline(time.Now().Add(-time.Second)), callkernel.WithDelay(time.Hour)},
		{callkernel.WithTimeout(time.Millisecond), callkernel.WithDelay(30 * time.Millisecond)},
	} {
		_, err := kerneltest.CallAndWait(caller, charge, 1, options...)
		require.ErrorIs(t, err, callkernel.ErrDeadlineExceeded)
		require.ErrorIs(t, err, callkernel.ErrCancelled)
	}
	require.Empty(t, listEffects(t, callee, "charge"))
}

// mergeEffects returns the sorted effects of all nodes.
func mergeEffects(t *testing.T, nodes []*kerneltest.Node, kind string) (values []int) {
	t.Helper()
	for _, node := range nodes {
		values = append(values, listEffects(t, node, kind)...)
	}
	slices.Sort(values)
	return values
}
