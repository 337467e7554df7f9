package analysis

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
		Duration: 50 * time.Second, Services: []scenario.Service{{Name: "trucks", Instances: 3, Nodes: 3}, {Name: "booking", Instances: 1}},
		Faults: faults, Loads: []scenario.Load{{Schedule: workload.Schedule{{Duration: time.Second}}}},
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
	const slowest = "trucks.0 after kill of trucks-2 at 10s"
	expected := Mobility{
		Failovers: 1, Moves: 1, FailoverMaxSeconds: 0.8, FailoverSlowest: slowest, FailoverFromFaultMaxSeconds: 0.8, FailoverFromFaultSlowest: slowest,
		FailoverWithMajorityMaxSeconds: 0.8, FailoverWithMajoritySlowest: slowest,
	}
	require.Equal(t, expected, result.Mobility)
	require.EqualValues(t, 2, result.CallsTouched, "neither another node's instance nor one that has been taken over is touched")
	require.InDelta(t, 0.3, reportTakeovers(t, 1, kill, steps, late).FailoverMaxSeconds, 1e-9)
	require.InDelta(t, 0.75, reportTakeovers(t, 2, kill, steps).FailoverMaxSeconds, 1e-9)
}

func TestFailoverFromFaultIgnoresAnEarlierSlowdown(t *testing.T) {
	slowdown := newFault(scenario.SlowCPU, 1, 50, "trucks-2")
	slowdown.Share = 0.1
	faults, steps := []scenario.Fault{slowdown, newFault(scenario.Kill, 10, 15, "trucks-2")}, []step{{"trucks-2", -1, 0}, {"trucks-3", 11, 11.5}}
	result := reportTakeovers(t, 1, faults, steps, newCall("trucks.0", base.StateDone, 4, 12))
	require.InDelta(t, 8, result.FailoverMaxSeconds, 1e-9)
	require.InDelta(t, 2, result.FailoverFromFaultMaxSeconds, 1e-9)
	require.Equal(t, "trucks.0 after kill of trucks-2 at 10s", result.FailoverFromFaultSlowest)
}

func TestTakeoverIsAFailoverHoweverLateItComes(t *testing.T) {
	steps := []step{{"trucks-2", -1, 0}, {"trucks-3", 40, 40}}
	waiting := newCall("trucks.0", base.StateDone, 10, 40)
	for _, kind := range []scenario.Kind{scenario.Kill, scenario.Pause, scenario.Partition} {
		result := reportTakeovers(t, 1, []scenario.Fault{newFault(kind, 10, 11, "trucks-2")}, steps, waiting)
		require.Equal(t, []float64{1, 0, 30}, []float64{float64(result.Failovers), float64(result.Moves), result.FailoverMaxSeconds}, kind)
	}
	// The instance has recovered on its node, so the later change is a move.
	result := reportTakeovers(t, 1, []scenario.Fault{newFault(scenario.Pause, 10, 11, "trucks-2")}, steps,
		newCall("trucks.0", base.StateDone, 10, 11), newCall("trucks.0", base.StateDone, 12, 12.1), newCall("trucks.0", base.StateDone, 39.9, 40.1))
	const slowest = "trucks.0 after pause of trucks-2 at 10s"
	require.Equal(t, Mobility{
		Moves: 1, FailoverMaxSeconds: 1, FailoverSlowest: slowest, FailoverWithMajorityMaxSeconds: 1, FailoverWithMajoritySlowest: slowest,
		FailoverFromFaultMaxSeconds: 1, FailoverFromFaultSlowest: slowest,
	}, result.Mobility)
}

func TestFailoverWithMajorityEndsWhenTheMajorityIsLost(t *testing.T) {
	steps, waiting := []step{{"trucks-2", -1, 0}, {"trucks-3", 30, 30}}, newCall("trucks.0", base.StateDone, 10, 30)
	for secondKillSeconds, expectedSeconds := range map[int]float64{5: 0, 14: 4, 35: 20} {
		faults := []scenario.Fault{newFault(scenario.Kill, 10, 30, "trucks-2"), newFault(scenario.Kill, secondKillSeconds, 40, "trucks-1")}
		result := reportTakeovers(t, 1, faults, steps, waiting)
		assert.InDelta(t, 20, result.FailoverMaxSeconds, 1e-9, secondKillSeconds)
		assert.InDelta(t, expectedSeconds, result.FailoverWithMajorityMaxSeconds, 1e-9, secondKillSeconds)
	}
}

func TestFailoverLastsUntilTheLastWaitingCallIsServed(t *testing.T) {
	kill := []scenario.Fault{newFault(scenario.Kill, 10, 15, "trucks-2")}
	steps := []step{{"trucks-2", -1, 0}, {"trucks-3", 10.5, 10.5}}
	first, stuck := newCall("trucks.0", base.StateDone, 10, 10.6), newCall("trucks.0", base.StateDone, 10.1, 35)
	for _, hostCount := range []int{1, 2} {
		require.InDelta(t, 25, reportTakeovers(t, hostCount, kill, steps, first, stuck).FailoverMaxSeconds, 1e-9)
	}
	pausedClient := stuck
	pausedClient.CommittedAt, pausedClient.HookRanAt = convertOffset(35), convertOffset(10.8)
	require.InDelta(t, 0.6, reportTakeovers(t, 1, kill, steps, first, pausedClient).FailoverMaxSeconds, 1e-9)
	// A long handler is being served from the start of its attempt, whatever happens to that.
	stuck.HandlerDuration, stuck.AttemptsStartedAt = 5*time.Second, []base.WallTime{convertOffset(10.7), convertOffset(30)}
	require.InDelta(t, 0.7, reportTakeovers(t, 1, kill, steps, first, stuck).FailoverMaxSeconds, 1e-9)
}

func TestInstanceThatWaitsForAPauseToEndIsAMissedFailover(t *testing.T) {
	pause := []scenario.Fault{{Kind: scenario.Pause, Targets: []string{"trucks-2"}, At: 10 * time.Second, For: 5 * time.Second}}
	require.Equal(t, Mobility{FailoversMissed: 1}, reportTakeovers(t, 1, pause, []step{{"trucks-2", -1, 0}}).Mobility)
	served := reportTakeovers(t, 1, pause, []step{{"trucks-2", -1, 0}},
		newCall("trucks.0", base.StateDone, 10, 10.01), newCall("trucks.0", base.StateDone, 10.2, 10.21))
	require.InDelta(t, 0.01, served.FailoverMaxSeconds, 1e-9)
	waited := reportTakeovers(t, 1, pause, []step{{"trucks-2", -1, 0}}, newCall("trucks.0", base.StateDone, 11, 15))
	require.InDelta(t, 4, waited.FailoverMaxSeconds, 1e-9)
}

func TestMoveTouchesNoCallAndBalanceIsMeasuredAfterScaling(t *testing.T) {
	scaling := []scenario.Fault{{Kind: scenario.AddNode, Targets: []string{"trucks"}, At: 10 * time.Second}}
	result := reportTakeovers(t, 1, scaling, []step{{"trucks-1", -1, 0}, {"trucks-4", 11, 11}}, newCall("trucks.0", base.StateDone, 10.9, 11.1))
	require.Equal(t, Mobility{Moves: 1, BusiestNodeExcess: 1.25}, result.Mobility)
	require.Zero(t, result.CallsTouched)
}

func TestShortOutageOfTheCallerHidesNoFailover(t *testing.T) {
	faults := []scenario.Fault{newFault(scenario.Kill, 10, 11, "trucks-2"), newFault(scenario.Kill, 38, 39, "booking-1")}
	waiting := newCall("trucks.0", base.StateDone, 10, 45)
	require.InDelta(t, 30, reportTakeovers(t, 1, faults, []step{{"trucks-2", -1, 0}, {"trucks-3", 40, 45}}, waiting).FailoverMaxSeconds, 1e-9)
	require.InDelta(t, 28, reportTakeovers(t, 1, faults, []step{{"trucks-2", -1, 0}}, waiting).FailoverMaxSeconds, 1e-9)
}

func TestCallsThatEndUnservedHideNoFailover(t *testing.T) {
	pause, steps := []scenario.Fault{newFault(scenario.Pause, 10, 11, "trucks-2")}, []step{{"trucks-2", -1, 0}, {"trucks-3", 40, 40}}
	refused := newCall("", 0, 10, 10)
	refused.Caller = "trucks.0"
	cancelled := newCall("trucks.0", base.StateCancelled, 20, 20.1)
	cancelled.CancelledAt = convertOffset(20)
	for name, calls := range map[string][]checker.Call{
		"refused":                      {refused},
		"failed before the takeover":   {newCall("trucks.0", base.StateFailed, 10, 12), newCall("trucks.0", base.StateFailed, 20, 22)},
		"failed at the takeover":       {newCall("trucks.0", base.StateFailed, 10, 40)},
		"cancelled without the callee": {newCall("trucks.0", base.StateDone, 10, 40), cancelled},
	} {
		result := reportTakeovers(t, 1, pause, steps, calls...)
		assert.Equal(t, []float64{1, 30}, []float64{float64(result.Failovers), result.FailoverMaxSeconds}, name)
	}
}

// The 8 nodes have one instance each, and trucks-1 waits from 10 s to 20 s.
func TestSeveralHostsJudgeAnInstanceByItsPlacedNodes(t *testing.T) {
	newPlan := func(faults ...scenario.Fault) *scenario.Plan {
		plan, err := scenario.NewPlan(&scenario.Scenario{
			Duration: 50 * time.Second, Services: []scenario.Service{{Name: "trucks", Instances: 8, Failover: true}, {Name: "booking", Instances: 1}},
			Faults: faults, Loads: []scenario.Load{{Schedule: workload.Schedule{{Duration: time.Second}}}},
		}, 1)
		require.NoError(t, err)
		require.NoError(t, plan.PlaceNodes(9, 1))
		return plan
	}
	measure := func(plan *scenario.Plan) [2]float64 {
		analyzer := newCallAnalyzer(&instance.Manifest{Plan: *plan, HostCount: 9}, &supervisor.Ledger{EndedAt: testStart.Add(time.Minute)}, testStart, nil)
		analyzer.visitCall(newCall("trucks-1", base.StateDone, 10, 20))
		mobility := analyzer.finishFigures().Mobility
		return [2]float64{mobility.FailoverMaxSeconds, mobility.FailoverWithMajorityMaxSeconds}
	}
	plan := newPlan()
	placed := plan.ListPlacedNodes(plan.GetService("trucks"))["trucks-1"]
	others := slices.DeleteFunc(plan.SelectNodes([]string{"trucks"}), func(node string) bool { return slices.Contains(placed, node) })
	assert.Equal(t, [2]float64{0, 0}, measure(newPlan(newFault(scenario.Kill, 10, 20, others...))))
	assert.Equal(t, [2]float64{10, 10}, measure(newPlan(newFault(scenario.Partition, 10, 20, placed[1], others[0]))))
	assert.Equal(t, [2]float64{10, 0}, measure(newPlan(newFault(scenario.Partition, 10, 20, placed[:2]...))))

	plan = newPlan(newFault(scenario.Kill, 10, 10, placed[0]))
	plan.AddExternalFault(placed[1:2], time.Second, 0)
	assert.Equal(t, [2]float64{10, 0}, measure(plan), "a destroyed node never returns, and a restart takes time")
}
