package paths

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
)

// startOpenLoop starts op at each interval, whether or not earlier ones have returned, so that a stall counts in full.
func startOpenLoop(b *testing.B, interval time.Duration, op operation) (stop func() *histogram.Histogram) {
	var latencies histogram.Histogram
	var mutex sync.Mutex
	var group errgroup.Group
	ctx, cancel := context.WithCancel(b.Context())
	group.Go(func() error {
		for index, due := 0, time.Now(); ctx.Err() == nil; index, due = index+1, due.Add(interval) {
			time.Sleep(time.Until(due))
			group.Go(func() error {
				err := op(b.Context(), index)
				mutex.Lock()
				defer mutex.Unlock()
				latencies.Record(time.Since(due))
				return err
			})
		}
		return nil
	})
	return func() *histogram.Histogram {
		cancel()
		require.NoError(b, group.Wait())
		return &latencies
	}
}

// BenchmarkMassCancel cancels 50,000 running calls at once, in concurrent transactions of several sizes, while other
// calls and cancels continue on the same connection. Run it with -benchtime 1x.
func BenchmarkMassCancel(b *testing.B) {
	const callCount, interval = 50_000, 2 * time.Millisecond
	for _, transactionSize := range []int{1, 100, callCount} {
		b.Run(fmt.Sprint("per-transaction=", transactionSize), func(b *testing.B) {
			caller, _ := startPair(b)
			ids := fillInBatches(b, caller, callCount, func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
				return sleep.Call(ctx, tx, time.Hour)
			})
			waitForState(b, caller, ids, callkernel.StateRunning)
			stopCalls := startOpenLoop(b, interval, func(ctx context.Context, index int) error { return callAndCheck(ctx, caller, short, index) })
			stopCancels := startOpenLoop(b, interval, caller.callAndCancel)
			startedAt := time.Now()
			var group errgroup.Group
			for chunk := range slices.Chunk(ids, transactionSize) {
				group.Go(func() error { return caller.cancelAll(b.Context(), chunk) })
			}
			require.NoError(b, group.Wait())
			// Watching every call in turn takes longer than the cancels, and that idle time would lower the quantiles.
			for chunk := range slices.Chunk(ids, callCount/100) {
				waitForState(b, caller, chunk[len(chunk)-1:], callkernel.StateCancelled)
			}
			b.ReportMetric(time.Since(startedAt).Seconds(), "cancel-all-s")
			b.ReportMetric(stopCalls().QuantileMilliseconds(0.99), "call-p99-ms")
			b.ReportMetric(stopCancels().QuantileMilliseconds(0.99), "cancel-p99-ms")
			waitForState(b, caller, ids, callkernel.StateCancelled)
		})
	}
}

func (i *instance) cancelAll(ctx context.Context, ids []callkernel.CallID) error {
	return i.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for _, id := range ids {
			_, cancelErr := tx.Cancel(ctx, id)
			err = errors.Join(err, cancelErr)
		}
		return err
	})
}

func waitForState(b *testing.B, caller *instance, ids []callkernel.CallID, expected callkernel.State) {
	for _, id := range ids {
		for status, err := range caller.WatchStatus(b.Context(), id) {
			require.NoError(b, err)
			if status.State == expected {
				break
			}
			require.False(b, status.State.IsFinal(), "call %s is %s", id, status.State)
		}
	}
}
