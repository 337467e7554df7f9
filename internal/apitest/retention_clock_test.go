package apitest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func startNodeWithShortRetention(t *testing.T) (*kerneltest.Node, *steppedClock) {
	_, nodes := newCluster(t, "payments-1")
	nodes[0].Config.Retention, nodes[0].Config.FailureRetentionBytes = time.Millisecond, 4096
	clock := installClock(nodes[0])
	startNode(nodes[0], handleRefund, refundThenDeclineOnce())
	return nodes[0], clock
}

// waitForCollection makes a call, and waits until GC has deleted it.
func waitForCollection(t *testing.T, node *kerneltest.Node) {
	id := kerneltest.Call(node, refund, 0)
	kerneltest.WaitUntil(t, "a later call has expired", func() bool {
		_, err := node.Kernel.GetStatus(t.Context(), id)
		return errors.Is(err, callkernel.ErrExpired)
	})
}

func TestClockStepNeitherExpiresKeyNorStopsCollection(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"in one process": false, "across restarts": true} {
		t.Run(name, func(t *testing.T) {
			node, clock := startNodeWithShortRetention(t)
			id := completeCall(t, node, refund, 1, callkernel.WithIdempotencyKey("order"))
			for _, offset := range []time.Duration{0, 25 * time.Hour, 0} {
				if clock.offset.Store(int64(offset)); restarts {
					clock.restartAfter(0)
				}
				waitForCollection(t, node)
				require.Equal(t, id, kerneltest.Call(node, refund, 1, callkernel.WithIdempotencyKey("order")))
			}
		})
	}
}

func TestRepeatedCancelsDoNotExhaustFailureRetentionBytes(t *testing.T) {
	node, _ := startNodeWithShortRetention(t)
	id := failCharge(node)
	for range 100 {
		node.Cancel(id)
	}
	require.Equal(t, 1, node.QueryInt("SELECT count(*) FROM callkernel_failed_runs"))
}

func TestForwardClockStepDoesNotEndRetention(t *testing.T) {
	_, nodes := newCluster(t, "payments-1")
	node, clock := nodes[0], installClock(nodes[0])
	startNode(node, handleRefund)
	id := completeCall(t, node, refund, 1)
	for range 4 { // Each round can end a segment and delete one.
		clock.offset.Add(int64(2 * time.Hour))
		completeCall(t, node, refund, 0)
		clock.restartAfter(2 * time.Hour)
	}
	requireDone(t, node, refund, id, 1)
	waitForExpiry(t, node, id, clock.elapseFiveMinutes)
}

func TestForwardClockStepDoesNotEndRejectionTimeout(t *testing.T) {
	_, caller, callee := startPair(t)
	id := kerneltest.Call(caller, charge, 1)
	caller.WaitForStatus(id, hasError)
	installClock(caller).restartAfter(time.Hour)
	kerneltest.WaitUntil(t, "the call was rejected again", func() bool {
		stats, err := caller.Kernel.GetStats(t.Context())
		return err == nil && stats.Events["call_rebound"] > 0 || caller.GetStatus(id).State.IsFinal()
	})
	callee.Stop()
	startNode(callee, handleCharge)
	requireDone(t, caller, charge, id, 1)
}

func TestBackwardClockStepDuringDowntimeDoesNotDelayARejectedCall(t *testing.T) {
	_, caller, callee := startPair(t)
	ids := callRange(caller, charge, 20) // The stop can find some of them outside their backoff.
	for _, id := range ids {
		caller.WaitForStatus(id, hasError)
	}
	caller.Stop()
	callee.Stop()
	startNode(callee, handleCharge)
	installClock(caller).offset.Store(int64(-time.Hour))
	caller.Start()
	requireAllDone(t, caller, charge, ids)
}
