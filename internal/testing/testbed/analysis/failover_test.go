package analysis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// step is an activation on node, with its times in seconds.
type step struct {
	node                string
	opened, firstResult float64
}

// reportTakeovers analyzes a service of 3 nodes and 3 instances. trucks.0 has steps, and the others stay on trucks-1.
func reportTakeovers(t *testing.T, hostCount int, faults []scenario.Fault, steps []step, calls ...checker.Call) *Report {
	t.Helper()
	plan, err := scenario.NewPlan(&scenario.Scenario{
		Duration: 50 * time.Second, Services: []scenario.Service{{Name: "trucks", Instances: 3, Nodes: 3}}, Faults: faults,
		Loads: []scenario.Load{{Schedule: workload.Schedule{{Duration: time.Second}}}},
	}, 1)
	require.NoError(t, err)
	records := make([]instance.ActivationRecord, len(steps))
	for index, current := range steps {
		records[index] = instance.ActivationRecord{
			Node: current.node, OpenedAt: convertOffset(current.opened).Time(), FirstResultAt: convertOffset(current.firstResult).Time(),
		}
		if index > 0 {
			records[index].PreviousNode, records[index].PreviousOpenedAt = steps[index-1].node, records[index-1].OpenedAt
		}
	}
	fixed := convertActivations([]instance.ActivationRecord{{Node: "trucks-1", OpenedAt: testStart.Add(-time.Second)}}, testStart)
	activations := map[string][]activation{"trucks.0": convertActivations(records, testStart), "trucks.1": fixed, "trucks.2": fixed}
	manifest := &instance.Manifest{Plan: *plan, HostCount: hostCount}
	analyzer := newCallAnalyzer(manifest, &supervisor.Ledger{EndedAt: testStart.Add(time.Minute)}, testStart, activations)
	for _, call := range calls {
		analyzer.visitCall(call)
	}
	return BuildHostReport(&Summary{MeasuredDuration: plan.Duration, Calls: analyzer.finishFigures()})
}

func TestFailoverRunsFromTheFaultWhileACallWaits(t *testing.T) {
	kill := []scenario.Fault{{Kind: scenario.Kill, Targets: []string{"trucks-2"}, At: 10 * time.Second, For: 5 * time.Second}}
	steps := []step{{"trucks-2", -1, 0}, {"trucks-3", 10.5, 10.75}, {"trucks-2", 16, 16}}
	early, late := newCall("trucks.0", base.StateDone, 9.9, 10.8), newCall("trucks.0", base.StateDone, 10.6, 10.9)
	result := reportTakeovers(t, 1, kill, steps, early, late,
		newCall("trucks.1", base.StateDone, 11, 11.1), newCall("trucks.0", base.StateDone, 14, 14.1))
	expected := Mobility{Failovers: 1, FailoverMaxSeconds: 0.8, FailoverSlowest: "trucks.0 after kill of trucks-2 at 10s", Moves: 1}
	require.Equal(t, expected, result.Mobility)
	require.EqualValues(t, 2, result.CallsTouched, "neither another node's instance nor one that has been taken over is touched")
	require.InDelta(t, 0.3, reportTakeovers(t, 1, kill, steps, late).FailoverMaxSeconds, 1e-9)
	require.InDelta(t, 0.75, reportTakeovers(t, 2, kill, steps).FailoverMaxSeconds, 1e-9)
}

func TestInstanceThatWaitsForAPauseToEndIsAMissedFailover(t *testing.T) {
	pause := []scenario.Fault{{Kind: scenario.Pause, Targets: []string{"trucks-2"}, At: 10 * time.Second, For: 5 * time.Second}}
	require.Equal(t, Mobility{FailoversMissed: 1}, reportTakeovers(t, 1, pause, []step{{"trucks-2", -1, 0}}).Mobility)
}

func TestMoveTouchesNoCallAndBalanceIsMeasuredAfterScaling(t *testing.T) {
	scaling := []scenario.Fault{{Kind: scenario.AddNode, Targets: []string{"trucks"}, At: 10 * time.Second}}
	result := reportTakeovers(t, 1, scaling, []step{{"trucks-1", -1, 0}, {"trucks-4", 11, 11}}, newCall("trucks.0", base.StateDone, 10.9, 11.1))
	require.Equal(t, Mobility{Moves: 1, BusiestNodeExcess: 1.25}, result.Mobility)
	require.Zero(t, result.CallsTouched)
}
