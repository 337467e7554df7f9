package analysis

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

var testStart = time.Unix(1000, 0)

func convertOffset(seconds float64) base.WallTime {
	return base.NewWallTime(testStart).Add(time.Duration(seconds * float64(time.Second)))
}

func newCall(callee string, state base.State, scheduled, finished float64) checker.Call {
	return checker.Call{Caller: "booking-1", Callee: callee, State: state, ScheduledAt: convertOffset(scheduled), FinishedAt: convertOffset(finished)}
}

// reportCalls analyzes a load of 50 s, in a run of 60 s, during which payments-1 is down from 10 to 20 s.
func reportCalls(calls ...checker.Call) *Report {
	manifest := new(instance.Manifest)
	manifest.Duration = 50 * time.Second
	manifest.Events = []scenario.Event{
		{Fault: scenario.Fault{Kind: scenario.Outage}, Instances: []string{"payments-1"}, Start: 10 * time.Second, End: 20 * time.Second},
	}
	analyzer := newCallAnalyzer(manifest, &supervisor.Ledger{EndedAt: testStart.Add(time.Minute)}, testStart)
	for _, call := range calls {
		analyzer.visitCall(call)
	}
	return BuildHostReport(&Summary{MeasuredDuration: manifest.Duration, Calls: analyzer.finishFigures()})
}

func TestOverheadExcludesTheHandlerAndSeparatesTouchedCalls(t *testing.T) {
	long := newCall("trucks-1", base.StateDone, 12, 13.01)
	long.HandlerDuration = time.Second
	result := reportCalls(long, newCall("payments-1", base.StateDone, 12, 21))
	require.InEpsilon(t, 10, result.OverheadP99Ms, 0.02)
	require.EqualValues(t, 1, result.CallsTouched)
	require.InEpsilon(t, 9000, result.TouchedP99Ms, 0.02)
}

func TestRefusedAndUnfinishedCallsCountUntilTheEndOfTheRun(t *testing.T) {
	for _, state := range []base.State{0, base.StateRunning} {
		result := reportCalls(newCall("", state, 30, 30))
		require.InEpsilon(t, 30_000, result.OverheadP50Ms, 0.02)
		require.Zero(t, result.CallsPerSecond)
	}
}

func TestBacklogFiguresRunFromTheEndOfTheOutage(t *testing.T) {
	result := reportCalls(
		newCall("payments-1", base.StateDone, 1, 2),
		newCall("payments-1", base.StateDone, 11, 21),
		newCall("payments-1", base.StateDone, 19, 28),
		newCall("payments-1", base.StateDone, 20.5, 21.5),
		newCall("payments-1", base.StateDone, 22, 22.04),
		newCall("trucks-1", base.StateDone, 22, 30))
	require.EqualValues(t, 2, result.BacklogCalls)
	require.InDelta(t, 8, result.BacklogDrainSeconds, 1e-6)
	require.InDelta(t, 1, result.SenderProgressSeconds, 1e-6)
	require.EqualValues(t, 1, result.FreshCalls)
	require.InEpsilon(t, 40, result.FreshP99Ms, 0.02)
}

func TestGrowthComparesTheLastFifthWithTheSecond(t *testing.T) {
	var footprints []supervisor.TimedFootprint
	for second := range int64(6) {
		footprints = append(footprints, supervisor.TimedFootprint{
			Time: testStart.Add(time.Duration(second) * time.Second), Footprint: instance.Footprint{StorageBytes: 100 * second, MemoryBytes: 50},
		})
	}
	storage, memory := measureGrowth(footprints, testStart, 3*time.Second)
	require.Equal(t, []float64{4, 1}, []float64{storage, memory})
}

func TestMergeNeedsEachHostOfOneRunOnce(t *testing.T) {
	first, second := &Summary{RunID: "a", HostCount: 2}, &Summary{RunID: "a", HostIndex: 1, HostCount: 2}
	for expected, summaries := range map[string][]*Summary{
		"host 1 is missing": {first},
		"given twice":       {first, second, second},
		"different runs":    {first, {RunID: "b", HostIndex: 1, HostCount: 2}},
	} {
		_, err := Merge(summaries...)
		require.ErrorContains(t, err, expected)
	}
	second.Processes.UnexpectedExits = 1
	result, err := Merge(first, second)
	require.NoError(t, err)
	require.ErrorContains(t, result.Err(), "exited unexpectedly")
}

// The checker's part of a summary has the other 24 KiB.
func TestCallFiguresFitInHalfOfASummary(t *testing.T) {
	var wide histogram.Histogram
	wide.Record(time.Minute)
	for index := range wide.Counts {
		wide.Counts[index] = 999
	}
	content, err := json.Marshal(callFigures{Untouched: wide, Touched: wide, CancelRaces: wide, Backlog: backlogFigures{Fresh: wide}})
	require.NoError(t, err)
	require.Less(t, len(content), 22<<10)
}
