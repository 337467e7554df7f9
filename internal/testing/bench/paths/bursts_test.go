package paths

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

var burstPercent = flag.Int("burst-percent", 100, "scales the number of calls in BenchmarkBursts")

// BenchmarkBursts measures fresh calls and cancels at a follower of the caller while a burst lasts. Its memory is that of all six
// nodes and the clients. Run it with -benchtime 1x.
func BenchmarkBursts(b *testing.B) {
	cancelCount, parentCount := 4000**burstPercent, 1000**burstPercent
	b.Run("cancels-at-nodes", func(b *testing.B) {
		s := startServices(b)
		ids, nodes := s.startSleepingCalls(b, cancelCount), s.listCallerNodes()
		rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		s.measureBurst(b, func(group *errgroup.Group) {
			for index, id := range ids {
				group.Go(func() error { return cancelAtNode(b.Context(), nodes[index%len(nodes)], id) })
			}
		})
	})
	b.Run("cancels-in-transactions", func(b *testing.B) {
		s := startServices(b)
		ids := s.startSleepingCalls(b, cancelCount)
		s.measureBurst(b, func(group *errgroup.Group) {
			for chunk := range slices.Chunk(ids, 100) {
				group.Go(func() error {
					err := s.caller.cancelAll(b.Context(), chunk)
					for _, id := range chunk {
						if _, waitErr := sleep.Wait(b.Context(), s.caller.Kernel, id); !errors.Is(waitErr, callkernel.ErrCancelled) {
							return errors.Join(err, fmt.Errorf("call %s was not cancelled: %w", id, waitErr))
						}
					}
					return err
				})
			}
		})
	})
	b.Run("parents", func(b *testing.B) {
		const spread, fillTimePerParent = 20 * time.Second, 400 * time.Microsecond
		s := startServices(b)
		startTime := time.Now().Add(5*time.Second + time.Duration(parentCount)*fillTimePerParent)
		wakeTimes, nodes := make([]time.Time, 0, parentCount), s.listCallerNodes()
		ids := fillInBatches(b, s.caller, parentCount, func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
			wakeTimes = append(wakeTimes, startTime.Add(rand.N(spread)))
			return awaitChild.Call(ctx, tx, wakeTimes[len(wakeTimes)-1])
		})
		s.waitForOpenRuns(b, sleepUntil.String(), parentCount)
		require.Positive(b, time.Until(startTime), "the children took longer to start than fillTimePerParent allows")
		time.Sleep(time.Until(startTime))
		order := rand.Perm(parentCount)
		slices.SortFunc(order, func(i, j int) int { return wakeTimes[i].Compare(wakeTimes[j]) })
		s.measureBurst(b, func(group *errgroup.Group) {
			for _, index := range order {
				time.Sleep(time.Until(wakeTimes[index]))
				group.Go(func() error {
					_, err := awaitChild.WaitAt(b.Context(), nodes[index%len(nodes)], ids[index])
					return err
				})
			}
		})
	})
}

func (s *services) listCallerNodes() []*callkernel.Node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *callkernel.Node) bool { return node.GetStats().Service != "caller" })
}

func (s *services) startSleepingCalls(b *testing.B, count int) []callkernel.CallID {
	ids := fillInBatches(b, s.caller, count, func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
		return sleep.Call(ctx, tx, time.Hour)
	})
	waitForState(b, s.caller, ids, callkernel.StateRunning)
	return ids
}

func (s *services) waitForOpenRuns(b *testing.B, method string, count int) {
	for ; ; time.Sleep(time.Second) {
		stats, err := s.callee.GetStats(b.Context())
		require.NoError(b, err)
		if slices.ContainsFunc(stats.Methods, func(m callkernel.MethodStats) bool { return m.Method == method && m.OpenRuns >= count }) {
			return
		}
	}
}

func cancelAtNode(ctx context.Context, node *callkernel.Node, id callkernel.CallID) error {
	cancelID, err := node.Cancel(ctx, id)
	if err != nil {
		return err
	}
	outcome, err := node.WaitCancel(ctx, cancelID)
	if err == nil && !outcome.Stopped {
		err = fmt.Errorf("cancel %s did not stop its call", cancelID)
	}
	return err
}

// measureBurst reports on the time until the clients that startClients has added to its group have returned.
func (s *services) measureBurst(b *testing.B, startClients func(*errgroup.Group)) {
	const callInterval, cancelInterval, resetPeakRSS = 10 * time.Millisecond, 50 * time.Millisecond, "5"
	debug.FreeOSMemory()
	require.NoError(b, os.WriteFile("/proc/self/clear_refs", []byte(resetPeakRSS), 0))
	b.ReportMetric(readResidentMiB(b), "rss-before-MiB")
	var keyCount atomic.Int64
	newKey := func() string { return fmt.Sprint("fresh-", keyCount.Add(1)) }
	stopCalls := startOpenLoop(b, callInterval, func(ctx context.Context, index int) error {
		response, err := short.SubmitAndWait(ctx, s.remoteNode, newKey(), index)
		if err == nil && response != index {
			err = fmt.Errorf("the response is %d, expected %d", response, index)
		}
		return err
	})
	stopCancels := startOpenLoop(b, cancelInterval, func(ctx context.Context, _ int) error {
		id, err := sleep.Submit(ctx, s.remoteNode, newKey(), time.Hour)
		if err != nil {
			return err
		}
		return cancelAtNode(ctx, s.remoteNode, id)
	})
	startTime, startCPU := time.Now(), process.GetOwnUsage().CPU
	var group errgroup.Group
	startClients(&group)
	require.NoError(b, group.Wait())
	b.ReportMetric(time.Since(startTime).Seconds(), "burst-s")
	b.ReportMetric((process.GetOwnUsage().CPU - startCPU).Seconds(), "cpu-s")
	b.ReportMetric(float64(process.GetOwnUsage().PeakRSSBytes>>20), "peak-rss-MiB")
	b.ReportMetric(stopCalls().QuantileMilliseconds(0.99), "call-p99-ms")
	b.ReportMetric(stopCancels().QuantileMilliseconds(0.99), "cancel-p99-ms")
}
