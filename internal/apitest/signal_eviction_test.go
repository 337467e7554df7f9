package apitest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// newEvictingNode returns a stopped instance that keeps one waiting goroutine, and evicts a waiting run at once.
func newEvictingNode(t *testing.T) *kerneltest.Node {
	_, nodes := newCluster(t, "payments-1")
	nodes[0].Environment.AdjustLimits = func(limits *base.Limits) {
		limits.MinEvictedSleep, limits.AckDelay, limits.MaxParkedAttempts = time.Millisecond, time.Millisecond, 1
	}
	return nodes[0]
}

func waitForAbsentSignal(ctx context.Context, run *callkernel.Run, _ int) error {
	_, err := callkernel.NewSignal[int]("absent").Wait(ctx, run, "approval")
	return err
}

func TestWaitEndsAtDeadlineOfItsContextDespiteEviction(t *testing.T) {
	node := newEvictingNode(t)
	startNode(node, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		if err := waitForAbsentSignal(ctx, run, request); !errors.Is(err, context.DeadlineExceeded) {
			return errors.Join(err, errTransient)
		}
		return nil
	}))
	requireAllDone(t, node, charge, callRange(node, charge, 3))
}

func TestDeployThatRemovesSignalWaitWakesEvictedRuns(t *testing.T) {
	const runCount = 150
	node := newEvictingNode(t)
	node.Environment.Build = 1
	startNode(node, handleLong(charge, waitForAbsentSignal))
	ids := callRange(node, charge, runCount)
	kerneltest.WaitUntil(t, "every run is evicted", func() bool {
		return node.QueryInt("SELECT coalesce(sum(runs), 0) FROM callkernel_evicted_counts") == runCount
	})
	node.Stop()
	node.Environment.Build = 2
	startNode(node, handleLong(charge, func(context.Context, *callkernel.Run, int) error { return nil }))
	requireAllDone(t, node, charge, ids)
}
