package apitest_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func chargeChildAndSleep(ctx context.Context, run *callkernel.Run, request int) error {
	if _, err := charge.RunChild(ctx, run, "charge", request); err != nil {
		return err
	}
	if err := run.ReportProgress(ctx, "charged"); err != nil {
		return err
	}
	return run.Sleep(ctx, "wait", time.Hour)
}

// chargeAndSleep registers a handler of book whose charge a compensation refunds at the same instance.
func chargeAndSleep(k *callkernel.Kernel) {
	handleLong(book, chargeChildAndSleep)(k)
	charge.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, result intResult) error {
		_, err := refund.Call(ctx, tx, result.Request, callkernel.WithSameInstanceAs(result.CallID))
		return err
	})
}

func hasProgress(status callkernel.Status) bool { return status.Progress != "" }

func TestDrainWaitsForParentThatCanCompensate(t *testing.T) {
	ctx, booking, payments := newPair(t)
	startNode(payments, handleCharge, handleRefund)
	startNode(booking, chargeAndSleep)
	id := kerneltest.Call(booking, book, 7)
	booking.WaitForStatus(id, hasProgress)
	booking.Restart()

	kerneltest.WaitUntil(t, "the drain names the parent's instance", func() bool {
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		err := payments.Kernel.Drain(ctx)
		require.Error(t, err, "the drain ended under an open parent")
		return containsText(err, "peer booking-1 may still need the instance")
	})
	require.Equal(t, stoppedOutcome, booking.WaitCancel(booking.Cancel(id)))
	require.NoError(t, payments.Kernel.Drain(ctx))
	require.Equal(t, []int{7}, listEffects(t, payments, "refund"))
}

func TestDrainDoesNotWaitForParentWithoutCompensation(t *testing.T) {
	ctx, booking, payments := newPair(t)
	startNode(payments, handleCharge)
	startNode(booking, handleLong(book, chargeChildAndSleep))
	kerneltest.Call(booking, book, 7)
	waitForEffects(t, payments, "charge", 7)
	require.NoError(t, payments.Kernel.Drain(ctx))
}

func TestDrainDoesNotWaitForDelayedAckOfOwnCall(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"finished before the drain": 0, "finished during the drain": 200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			ctx, nodes := newCluster(t, "payments-1")
			node := nodes[0]
			node.Environment.AdjustLimits = func(limits *base.Limits) { limits.AckDelay = time.Hour }
			startNode(node, handleCharge)
			if id := kerneltest.Call(node, charge, 1, callkernel.WithDelay(delay)); delay == 0 {
				requireDone(t, node, charge, id, 1)
			}
			require.NoError(t, node.Kernel.Drain(ctx))
			require.Equal(t, []int{1}, listEffects(t, node, "charge"))
		})
	}
}

func TestDrainWaitsForDelayedCallToSameInstance(t *testing.T) {
	ctx, booking, payments := startPair(t, handleCharge, handleRefund)
	chargeID := completeCall(t, booking, charge, 1)
	kerneltest.Call(booking, refund, 1, callkernel.WithSameInstanceAs(chargeID), callkernel.WithDelay(time.Second))
	require.NoError(t, payments.Kernel.Drain(ctx))
	require.Equal(t, []int{1}, listEffects(t, payments, "refund"))
}

func TestDrainWaitsForDelayedCallToSameShard(t *testing.T) {
	ctx, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	booking, owner := nodes[0], nodes[1]
	startNode(booking)
	startNode(owner, handleCharge, handleRefund)
	startNode(nodes[2])
	chargeID := completeCall(t, booking, charge, 1, findRoutingKey(5))
	kerneltest.Call(booking, refund, 1, callkernel.WithSameInstanceAs(chargeID), callkernel.WithDelay(time.Second))
	require.NoError(t, owner.Kernel.ForceDrain(ctx))
	require.Equal(t, []int{1}, listEffects(t, owner, "refund"))
}

func TestRestartDoesNotEndDrainOfListedInstance(t *testing.T) {
	ctx, booking, payments := startPair(t, handleCharge)
	completeCall(t, booking, charge, 1)
	require.NoError(t, payments.Kernel.Drain(ctx))
	payments.Restart()
	kerneltest.WaitUntil(t, "the peers are connected", func() bool { return getPeerStats(payments, booking).Connected })
	require.True(t, payments.GetStats().Draining)
}

func TestEmptyDatabaseIsFencedAfterCancelledDrain(t *testing.T) {
	ctx, booking, payments := startPair(t, handleCharge)
	completeCall(t, booking, charge, 1)
	require.NoError(t, payments.Kernel.Drain(ctx))
	require.NoError(t, payments.Kernel.CancelDrain(ctx))
	completeCall(t, booking, charge, 2)
	payments.Stop()
	payments.Config.Path += ".empty"
	require.ErrorIs(t, payments.OpenAndGetFence(), callkernel.ErrFenced)
}

func TestNewInstancesWorkWithoutTheirWitnesses(t *testing.T) {
	names := []string{"booking-1", "payments-1"}
	for index := range 40 {
		names = append(names, fmt.Sprint("worker-", index))
	}
	_, nodes := newCluster(t, names...)
	require.Greater(t, slices.Index(directory.Rank("booking-1", names[1:]), "payments-1"), 2, "the callee is no witness")
	startNode(nodes[1], handleCharge)
	startNode(nodes[0])
	completeCall(t, nodes[0], charge, 1)
}

// newRemovableCluster returns booking-1, payments-1 with every shard, and payments-2 without any.
func newRemovableCluster(t *testing.T) (ctx context.Context, booking, owner, removable *kerneltest.Node) {
	ctx, nodes := newCluster(t, "booking-1", "payments-1")
	return ctx, nodes[0], nodes[1], nodes[0].Cluster.AddNode("payments-2")
}

// listOtherEntries returns the entries of the directory of node, apart from its own.
func listOtherEntries(node *kerneltest.Node) []callkernel.Instance {
	return slices.DeleteFunc(node.Config.Directory.ListInstances(), func(entry callkernel.Instance) bool { return entry.Name == node.Config.Instance })
}

func TestDrainRefusesInstanceThatItsServiceNeeds(t *testing.T) {
	ctx, booking, owner, removable := newRemovableCluster(t)
	for _, node := range []*kerneltest.Node{booking, owner, removable} {
		startNode(node)
	}
	k := owner.Kernel
	for _, drain := range []func(context.Context) error{k.Drain, k.DrainAndAbandonKeys, k.DrainAndAbandonFailedCalls} {
		err := drain(ctx)
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
		require.ErrorContains(t, err, `instance "payments-1" owns shards 0-1023`)
	}
	require.False(t, owner.GetStats().Draining)
	_, err := removable.Kernel.RemoveInstance(ctx)
	require.ErrorContains(t, err, "is not drained")
	require.NoError(t, removable.Kernel.Drain(ctx))

	require.NoError(t, k.ForceDrain(ctx))
	require.Equal(t, "0-1023", owner.GetStats().OwnedShards)
	_, err = k.RemoveInstance(ctx)
	require.ErrorContains(t, err, "owns shards")
}
