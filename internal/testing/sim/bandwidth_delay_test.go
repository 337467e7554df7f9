package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	slowSyncDuration = 300 * time.Millisecond
	// knownGoodputPercent is the lower bound of the paths that are known to miss minGoodputPercent.
	knownGoodputPercent = 70
	// adaptationDuration lets batches and windows grow, and covers the latency of the first calls.
	adaptationDuration = 4 * time.Second
)

var slowPaths = map[string]func(s *script){
	"slow caller sync": func(s *script) { s.caller.Disk.SyncLatency.Typical = slowSyncDuration },
	"slow callee sync": func(s *script) { s.callee.Disk.SyncLatency.Typical = slowSyncDuration },
	// The commit of a single copy has two syncs.
	"slow caller commit": func(s *script) { s.caller.Disk.SyncLatency.Typical = slowSyncDuration / 2 },
	"slow callee commit": func(s *script) { s.callee.Disk.SyncLatency.Typical = slowSyncDuration / 2 },
	"long round trip":    func(s *script) { setOutboundFaults(s.caller, netfault.Faults{Delay: 80 * time.Millisecond}) },
}

// measureThroughput returns the results per second over measuredDuration, from adaptationDuration after startLoad
// and slowPath.
func measureThroughput(t *testing.T, measuredDuration time.Duration, startLoad, slowPath func(s *script)) (callsPerSecond int) {
	runScriptSeed(t, 1, func(s *script) {
		s.callee.CPU.Slowdown = 20
		startLoad(s)
		slowPath(s)
		s.Sleep(adaptationDuration)
		finished := map[base.CallID]bool{} // A result that is sent again counts once.
		s.observeMessages(func(_, _ string, message wire.Message) {
			if status, ok := message.(*wire.Status); ok && status.State.IsFinal() {
				finished[status.CallID] = true
			}
		})
		s.Sleep(measuredDuration)
		callsPerSecond = int(time.Duration(len(finished)) * time.Second / measuredDuration)
		s.Network.ObserveFrame, s.callee.CPU.Slowdown = nil, 0
		for _, member := range s.nodes {
			member.Disk.SyncLatency.Typical = time.Millisecond
		}
	})
	return callsPerSecond
}

// requireThroughputOnSlowPaths lets the paths in knownFailures miss minGoodputPercent, as they do with some
// interleavings; see docs/known-issues.md.
func requireThroughputOnSlowPaths(t *testing.T, measuredDuration time.Duration, knownFailures []string, startLoad func(s *script)) {
	if testing.Short() {
		t.Skip("each path simulates more than 10,000 calls")
	}
	expected := measureThroughput(t, measuredDuration, startLoad, func(*script) {})
	require.Positive(t, expected)
	for name, slowPath := range slowPaths {
		t.Run(name, func(t *testing.T) {
			actual := measureThroughput(t, measuredDuration, startLoad, slowPath)
			t.Logf("%d calls per second, against %d", actual, expected)
			if slices.Contains(knownFailures, name) {
				assert.GreaterOrEqual(t, actual, expected*knownGoodputPercent/100)
			} else {
				assert.GreaterOrEqual(t, actual, expected*minGoodputPercent/100)
			}
		})
	}
}

func TestSlowPathsKeepThroughputOfFreshCalls(t *testing.T) {
	const duration, interval = 12 * time.Second, 10 * time.Millisecond
	requireThroughputOnSlowPaths(t, duration, nil, func(s *script) {
		for offset := time.Duration(0); offset < time.Second+adaptationDuration+duration; offset += interval {
			plan := workload.Plan{Call: shortPlan.Call, Copies: 7, Token: s.Random().Uint64(), Observation: workload.ObserveNothing}
			s.Controller().AfterFunc(offset, func() { s.caller.startPlan(plan, nil) })
		}
		s.Sleep(time.Second)
	})
}

func TestSlowPathsKeepThroughputOfBacklog(t *testing.T) {
	knownFailures := []string{"slow caller sync", "slow callee sync"}
	requireThroughputOnSlowPaths(t, 12*time.Second, knownFailures, func(s *script) { s.commitCalls(shortPlan, 20_000) })
}
