package apitest_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestDrainLeavesWaitingRecordsEvictedAndWaitsForThem(t *testing.T) {
	const callCount = 20
	node := newEvictingNode(t)
	startNode(node, handleLong(refund, waitForAbsentSignal), handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		_, err := refund.RunChild(ctx, run, "refund", request)
		return err
	}, callkernel.WithConcurrencyLimit(1))) // One batch could otherwise park every attempt.
	ids := callRange(node, charge, callCount)
	drained := startDrain(t, node)
	kerneltest.WaitUntil(t, "the drain has started", func() bool { return node.GetStats().Draining })
	kerneltest.WaitUntil(t, "all but a few calls and runs are evicted", func() bool {
		return node.QueryInt("SELECT coalesce(min(sum(calls), sum(runs)), 0) FROM callkernel_evicted_counts") > callCount
	})
	require.Empty(t, drained)
	for _, id := range ids {
		node.Cancel(id)
	}
	require.NoError(t, receiveValue(t, drained))
}

func TestSleepingAttemptsAreLimitedInBytes(t *testing.T) {
	const runCount, maxParkedCount = 36, 32
	store := callkernel.NewMethod[string, int]("payments", "store")
	ended := make(chan error, runCount)
	_, node := startSingleNode(t, func(k *callkernel.Kernel) {
		store.Handle(k, func(ctx context.Context, run *callkernel.Run, _ string) (intCommit, error) {
			defer func() { ended <- context.Cause(ctx) }()
			return nil, run.Sleep(ctx, "delay", time.Hour)
		}, callkernel.WithConcurrencyLimit(1))
	})
	for range runCount {
		kerneltest.Call(node, store, strings.Repeat("x", 1<<20))
	}
	for range runCount - maxParkedCount {
		require.ErrorIs(t, receiveValue(t, ended), callkernel.ErrAttemptEnded)
	}
}
