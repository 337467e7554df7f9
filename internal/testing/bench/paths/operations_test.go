package paths

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

type operation = func(ctx context.Context, index int) error

// startPair runs a caller and a callee with one copy each in this process, so its CPU time is that of both sides.
func startPair(b *testing.B) (caller, callee *instance) {
	layout := deploy(b, 1)
	callee, caller = startInstance(b, layout, calleeName), startInstance(b, layout, formatCallerName(0))
	require.NoError(b, callAndCheck(b.Context(), caller, short, 0))
	return caller, callee
}

// measure runs op b.N times in each of clientCounts closed loops.
func (s *services) measure(b *testing.B, name string, op operation, clientCounts ...int) {
	for _, clientCount := range clientCounts {
		b.Run(fmt.Sprintf("%s/clients=%d", name, clientCount), func(b *testing.B) {
			var next atomic.Int64
			latencies := make([]histogram.Histogram, clientCount)
			group, ctx := errgroup.WithContext(b.Context())
			startEntryCount, startCPU := s.countLogEntries(), process.GetOwnUsage().CPU
			for client := range latencies {
				group.Go(func() (err error) {
					for index := int(next.Add(1)); index <= b.N && err == nil; index = int(next.Add(1)) {
						err = timeOperation(&latencies[client], func() error { return op(ctx, index) })
					}
					return err
				})
			}
			require.NoError(b, group.Wait())
			b.ReportMetric(float64((process.GetOwnUsage().CPU-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(s.countLogEntries()-startEntryCount)/float64(b.N), "entries/op")
			var total histogram.Histogram
			for client := range latencies {
				total.Merge(&latencies[client])
			}
			b.ReportMetric(total.QuantileMilliseconds(0.5), "p50-ms")
			b.ReportMetric(total.QuantileMilliseconds(0.99), "p99-ms")
		})
	}
}

func timeOperation(latencies *histogram.Histogram, op func() error) error {
	defer func(start time.Time) { latencies.Record(time.Since(start)) }(time.Now())
	return op()
}

func BenchmarkOperations(b *testing.B) {
	s := startServices(b)
	caller := s.caller
	measureCall := func(name string, method *callkernel.Method[int, int], buildOptions ...func(int) callkernel.CallOption) {
		s.measure(b, name, func(ctx context.Context, index int) error {
			var options []callkernel.CallOption
			for _, build := range buildOptions {
				options = append(options, build(index))
			}
			return callAndCheck(ctx, caller, method, index, options...)
		}, 1, 256)
	}
	measureCall("short", short)
	measureCall("deadline", short, func(int) callkernel.CallOption { return callkernel.WithTimeout(time.Hour) })
	measureCall("idempotency_key", short, func(int) callkernel.CallOption { return callkernel.WithIdempotencyKey(fmt.Sprint(rand.Uint64())) })
	measureCall("routing_key", short, func(int) callkernel.CallOption { return callkernel.WithRoutingKey(fmt.Sprint(rand.Uint64())) })
	measureCall("label", short, func(int) callkernel.CallOption { return callkernel.WithLabel("booking", fmt.Sprint(rand.Uint64())) })
	measureCall("ordering_key", short, func(index int) callkernel.CallOption { return callkernel.WithOrderingKey(fmt.Sprint(index % 100)) })
	measureCall("long", long)
	measureCall("four_steps", runSteps)
	measureCall("four_children", runChildren)
	measureCall("four_children_in_order", runInOrder)
	s.measure(b, "cancel", caller.callAndCancel, 1, 256)
	s.measure(b, "watch_four_reports", caller.callAndWatch, 1, 256)
	s.measure(b, "timer", caller.setAndAwaitTimer, 1, 256)
	s.measure(b, "query", func(ctx context.Context, _ int) error {
		_, err := readRow.Run(ctx, caller.Kernel, "key", 1)
		return err
	}, 1, 256)
	measureSubmit := func(name string, method *callkernel.Method[int, int]) {
		s.measure(b, name, func(ctx context.Context, index int) error {
			response, err := method.SubmitAndWait(ctx, s.remoteNode, fmt.Sprint(rand.Uint64()), index)
			if err == nil && response != index {
				err = fmt.Errorf("%s responded with %d instead of %d", method, response, index)
			}
			return err
		}, 1, 256)
	}
	measureSubmit("remote_short", short)
	measureSubmit("remote_four_reports", report)
}

func (i *instance) callAndCancel(ctx context.Context, index int) error {
	id, err := startCall(ctx, i, block, index)
	if err != nil {
		return err
	}
	var cancelID callkernel.CancelID
	if err := i.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		cancelID, err = tx.Cancel(ctx, id)
		return err
	}); err != nil {
		return err
	}
	outcome, err := i.WaitCancel(ctx, cancelID)
	if err == nil && !outcome.Stopped {
		err = fmt.Errorf("cancel %s did not stop its call", cancelID)
	}
	return err
}

func (i *instance) callAndWatch(ctx context.Context, index int) error {
	id, err := startCall(ctx, i, report, index)
	return errors.Join(err, i.watchUntilDone(ctx, id))
}

func (i *instance) setAndAwaitTimer(ctx context.Context, index int) error {
	var id callkernel.TimerID
	err := i.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = reminder.Set(ctx, tx, time.Microsecond, index)
		return err
	})
	return errors.Join(err, i.watchUntilDone(ctx, id))
}

func (i *instance) watchUntilDone(ctx context.Context, id callkernel.CallID) error {
	for status, err := range i.WatchStatus(ctx, id) {
		if err != nil || status.State.IsFinal() {
			return errors.Join(err, status.Err)
		}
	}
	return fmt.Errorf("the watch of %s ended early", id)
}

func BenchmarkLookups(b *testing.B) {
	s := startServices(b)
	caller := s.caller
	ids := fillInBatches(b, caller, 200_000, func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
		return short.Call(ctx, tx, 0)
	})
	for _, id := range ids {
		require.NoError(b, caller.watchUntilDone(b.Context(), id))
	}
	s.measure(b, "get_status", func(ctx context.Context, _ int) error {
		_, err := caller.GetStatus(ctx, ids[rand.IntN(len(ids))])
		return err
	}, 1, 256)
	s.measure(b, "view_get_result", func(ctx context.Context, _ int) error {
		return caller.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := short.GetResult(ctx, tx, ids[rand.IntN(len(ids))])
			return err
		})
	}, 1, 256)
}

// fillInBatches runs create count times, in transactions of 1,000.
func fillInBatches(
	b *testing.B, target *instance, count int, create func(context.Context, *callkernel.Tx) (callkernel.CallID, error),
) []callkernel.CallID {
	ids := make([]callkernel.CallID, count)
	for chunk := range slices.Chunk(ids, 1000) {
		require.NoError(b, target.Update(b.Context(), func(ctx context.Context, tx *callkernel.Tx) (err error) {
			for index := 0; index < len(chunk) && err == nil; index++ {
				chunk[index], err = create(ctx, tx)
			}
			return err
		}))
	}
	return ids
}

// BenchmarkPayloads sends each size as the request and again as the response.
func BenchmarkPayloads(b *testing.B) {
	s := startServices(b)
	caller := s.caller
	for _, size := range []int{0, 64 << 10, 4 << 20} {
		data := generateLetters(size)
		text := string(data[min(size, len(`""`)):])
		s.measure(b, fmt.Sprint("bytes=", size), func(ctx context.Context, _ int) error { return callAndCheck(ctx, caller, echoBytes, data) }, 1, 16)
		s.measure(b, fmt.Sprint("json=", size), func(ctx context.Context, _ int) error { return callAndCheck(ctx, caller, echoJSON, text) }, 1, 16)
	}
	large := generateLetters(4 << 20)
	stop := startProbe(b, func(ctx context.Context, _ int) error { return callAndCheck(ctx, caller, echoBytes, large) })
	s.measure(b, "short_beside_4MiB", func(ctx context.Context, index int) error { return callAndCheck(ctx, caller, short, index) }, 1)
	stop()
}

// generateLetters returns random letters, which JSON does not escape and replication does not compress.
func generateLetters(size int) (letters []byte) {
	for range size {
		letters = append(letters, 'a'+rand.N[byte](26))
	}
	return letters
}

// startProbe repeats op in the background until stop is called.
func startProbe(b *testing.B, op operation) (stop func() *histogram.Histogram) {
	var latencies histogram.Histogram
	var isStopped atomic.Bool
	var group errgroup.Group
	group.Go(func() (err error) {
		for index := 0; err == nil && !isStopped.Load(); index++ {
			err = timeOperation(&latencies, func() error { return op(b.Context(), index) })
		}
		return err
	})
	return func() *histogram.Histogram {
		isStopped.Store(true)
		require.NoError(b, group.Wait())
		return &latencies
	}
}

// BenchmarkLargeDatabase updates random rows of a table that grows from 1 MB to 60 times the cache.
func BenchmarkLargeDatabase(b *testing.B) {
	s := startServices(b)
	caller, callee := s.caller, s.callee
	const rowsPerInsert = 4000
	storedCount := 0
	for _, rowCount := range []int{rowsPerInsert, 4_000_000} {
		for ; storedCount < rowCount; storedCount += rowsPerInsert {
			require.NoError(b, callee.exec(b.Context(), `WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < ?)
				INSERT INTO effects SELECT 1000, zeroblob(240) FROM n`, rowsPerInsert))
		}
		s.measure(b, fmt.Sprint("rows=", rowCount), func(ctx context.Context, _ int) error {
			return callAndCheck(ctx, caller, updateRow, 1+rand.IntN(rowCount))
		}, 1, 256)
	}
}
