package analysis

import (
	"encoding/json"
	"slices"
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
		{Fault: scenario.Fault{Kind: scenario.Outage}, Nodes: []string{"payments-1"}, Start: 10 * time.Second, End: 20 * time.Second},
	}
	analyzer := newCallAnalyzer(manifest, &supervisor.Ledger{EndedAt: testStart.Add(time.Minute)}, testStart, nil)
	for _, call := range calls {
		analyzer.visitCall(call)
	}
	return BuildHostReport(&Summary{MeasuredDuration: manifest.Duration, Calls: analyzer.finishFigures()})
}

func TestOverheadExcludesTheHandlerAndSeparatesTouchedCalls(t *testing.T) {
	long := newCall("trucks-1", base.StateDone, 12, 13.01)
	long.HandlerDuration = time.Second
	result := reportCalls(long, newCall("payments-1", base.StateDone, 12, 21))
	require.InEpsilon(t, 10, float64(result.OverheadP99Ms), 0.02)
	require.EqualValues(t, 1, result.CallsTouched)
	require.InEpsilon(t, 9000, float64(result.TouchedP99Ms), 0.02)
}

func TestRefusedAndUnfinishedCallsCountUntilTheEndOfTheRun(t *testing.T) {
	for _, state := range []base.State{0, base.StateRunning} {
		result := reportCalls(newCall("", state, 30, 30))
		require.InEpsilon(t, 30_000, float64(result.OverheadP50Ms), 0.02)
		require.Zero(t, result.CallsPerSecond)
	}
}

func TestQuantileOfNoCallsIsNull(t *testing.T) {
	content, err := json.Marshal(reportCalls(newCall("payments-1", base.StateDone, 12, 21)))
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(content, &fields))
	require.Subset(t, fields, map[string]any{"overhead_p50_ms": nil, "overhead_p999_ms": nil, "cancel_p99_ms": nil, "goodput_ratio": nil})
	require.InEpsilon(t, 9000, fields["all_p50_ms"], 0.02)
}

func TestLaterFaultDoesNotTouchACallThatWasStuck(t *testing.T) {
	stuck := reportCalls(newCall("payments-1", base.StateDone, 2, 21))
	require.Zero(t, stuck.CallsTouched)
	require.InEpsilon(t, 19_000, float64(stuck.OverheadP99Ms), 0.02)

	inHandler := newCall("payments-1", base.StateDone, 2, 28)
	inHandler.HandlerDuration = 7500 * time.Millisecond
	require.EqualValues(t, 2, reportCalls(inHandler, newCall("payments-1", base.StateDone, 9.5, 21)).CallsTouched)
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
	require.InEpsilon(t, 40, float64(result.FreshP99Ms), 0.02)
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
	first := &Summary{RunID: "a", HostCount: 2, InstanceCount: 2, CheckedInstances: []string{"trucks-1"}}
	second := &Summary{RunID: "a", HostIndex: 1, HostCount: 2, InstanceCount: 2, CheckedInstances: []string{"trucks-2"}}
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

func TestEachInstanceMustEndOnExactlyOneHost(t *testing.T) {
	mergeHolders := func(holdings ...[]string) *Report {
		var summaries []*Summary
		for index, names := range holdings {
			summaries = append(summaries, &Summary{HostIndex: index, HostCount: 2, InstanceCount: 2, CheckedInstances: names})
		}
		result, err := Merge(summaries...)
		require.NoError(t, err)
		return result
	}
	both := []string{"trucks-1", "trucks-2"}
	require.NoError(t, mergeHolders(both).Err())
	require.Equal(t, 1, mergeHolders(both).HostsMissing)
	require.ErrorContains(t, mergeHolders(both, both[1:]).Check.Err(), "2 nodes ran instance trucks-2")
	require.ErrorContains(t, mergeHolders(both[1:], nil).Check.Err(), "no node has a replica of 1 of the instances")
}

func TestLostCommitsAreJudgedFromTheBestReplicaOfAnInstanceThatNoNodeRuns(t *testing.T) {
	countCalls := func(callCount base.RecordID) checker.EpochTotals {
		totals := make(checker.EpochTotals)
		for counter := range callCount {
			totals.AddCall(base.CallID{Epoch: 7, Counter: counter + 1})
		}
		return totals
	}
	mergeReplicas := func(isRunning bool, rowCounts ...base.RecordID) *Report {
		var summaries []*Summary
		for index, rowCount := range rowCounts {
			summaries = append(summaries, &Summary{
				HostIndex: index, HostCount: 3, InstanceCount: 1, MovableCount: 1, Check: checker.Summary{ConfirmedCalls: countCalls(100)},
				Standbys: []Standby{{
					Instance: "trucks.0", Progress: instance.Progress{RowCount: int64(rowCount)}, Check: checker.Summary{StoredCalls: countCalls(rowCount)},
				}},
			})
		}
		if isRunning {
			summaries[0].RunningInstances = []string{"trucks.0"}
		}
		result, err := Merge(summaries...)
		require.NoError(t, err)
		return result
	}
	require.NoError(t, mergeReplicas(true, 90, 100).Err())
	stopped := mergeReplicas(false, 100, 90)
	require.Zero(t, stopped.CommitsLost+stopped.Violations)
	require.ErrorContains(t, stopped.Err(), "no node ran 1 of the instances")
	require.EqualValues(t, 3, mergeReplicas(true, 90, 97).CommitsLost)
}

func TestDeletionThatLeavesAMinorityOfCopiesIsAViolation(t *testing.T) {
	plan := &scenario.Plan{Instances: []scenario.Instance{{Name: "trucks.0", Service: "trucks"}}}
	plan.Services = []scenario.Service{{Name: "trucks", Instances: 1, Nodes: 3}}
	newCopy := func(node string, from, to float64, isDestroyed bool) *supervisor.CopyRecord {
		return &supervisor.CopyRecord{
			Node: node, Instance: "trucks.0", From: convertOffset(from).Time(), To: convertOffset(to).Time(), IsDestroyed: isDestroyed,
		}
	}
	copies := []*supervisor.CopyRecord{newCopy("trucks-1", 0, 5, true), newCopy("trucks-2", 0, 8, false), newCopy("trucks-3", 0, 60, true)}
	messages := listUnsafeDeletions(plan, copies, testStart)
	require.Equal(t, []string{"the deletion of the copy on trucks-2 at 8.0 s left trucks.0 with 1 of its 3 copies"}, messages)
	require.EqualValues(t, 1, BuildHostReport(&Summary{Processes: processFigures{UnsafeDeletions: messages}}).Violations)
	require.Empty(t, listUnsafeDeletions(plan, append(copies, newCopy("trucks-4", 7, 60, true)), testStart))
}

// The checker's part of a summary has the other 24 KiB.
func TestCallFiguresFitInHalfOfASummary(t *testing.T) {
	var wide histogram.Histogram
	wide.Record(time.Minute)
	for index := range wide.Counts {
		wide.Counts[index] = 999
	}
	busy := histogram.Counts(slices.Repeat([]int64{9999}, maxIntervalCount))
	content, err := json.Marshal(callFigures{
		Untouched: wide, Touched: wide, WarmUp: wide, CancelRaces: wide, Backlog: backlogFigures{Fresh: wide},
		Goodput: goodputFigures{Done: busy, MajorityMs: busy},
	})
	require.NoError(t, err)
	require.Less(t, len(content), 22<<10)
}
