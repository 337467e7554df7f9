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

func newFault(kind scenario.Kind, startSecond, endSecond int, nodes ...string) scenario.Fault {
	start, end := time.Duration(startSecond)*time.Second, time.Duration(endSecond)*time.Second
	return scenario.Fault{Kind: kind, Targets: nodes, Count: len(nodes), At: start, For: end - start}
}

// reportStalls analyzes 100 s of load on trucks.0, which has its copies on the first three of five nodes.
func reportStalls(t *testing.T, faults []scenario.Fault, calls ...checker.Call) Stalls {
	t.Helper()
	plan, err := scenario.NewPlan(&scenario.Scenario{
		Duration: 100 * time.Second, Faults: faults, Loads: []scenario.Load{{Schedule: workload.Schedule{{Duration: time.Second}}}},
		Services: []scenario.Service{{Name: "booking", Instances: 1}, {Name: "trucks", Instances: 1, Nodes: 5}},
	}, 1)
	require.NoError(t, err)
	ledger := &supervisor.Ledger{EndedAt: convertOffset(110).Time()}
	for _, node := range []string{"trucks-1", "trucks-2", "trucks-3"} {
		ledger.Copies = append(ledger.Copies, &supervisor.CopyRecord{Node: node, Instance: "trucks.0", From: convertOffset(-5).Time()})
	}
	analyzer := newCallAnalyzer(&instance.Manifest{Plan: *plan, HostCount: 1}, ledger, testStart, nil)
	for _, call := range calls {
		analyzer.visitCall(call)
	}
	return analyzer.finishFigures().Stalls
}

func TestStalledShareCountsOnlyTheTimeWithASettledMajority(t *testing.T) {
	waitUntil := func(finished float64) checker.Call { return newCall("trucks.0", base.StateDone, 10, finished) }
	majorityDown := []scenario.Fault{newFault(scenario.Kill, 10, 28, "trucks-1"), newFault(scenario.Kill, 10, 60, "trucks-2")}
	require.Zero(t, reportStalls(t, majorityDown, waitUntil(30)))
	// The restarted node waits for the third voter.
	require.Equal(t, Stalls{0.375, "trucks.0", [2]float64{30, 60}}, reportStalls(t, majorityDown, waitUntil(60), waitUntil(50)))

	otherNodesDown := []scenario.Fault{newFault(scenario.Kill, 10, 60, "trucks-3", "trucks-4", "trucks-5")}
	require.InDelta(t, 0.5, reportStalls(t, otherNodesDown, waitUntil(60)).StalledShare, 0)
	require.Zero(t, reportStalls(t, otherNodesDown, waitUntil(11)), "a wait of 1 s is no stall")

	split := []scenario.Fault{newFault(scenario.Partition, 10, 60, "trucks-1"), newFault(scenario.Pause, 10, 60, "trucks-2")}
	require.Zero(t, reportStalls(t, split, waitUntil(62)))
	majorityOnOneSide := []scenario.Fault{newFault(scenario.Partition, 10, 60, "trucks-1", "trucks-2")}
	require.Equal(t, [2]float64{10, 60}, reportStalls(t, majorityOnOneSide, waitUntil(60)).StalledAtSeconds)
}

func TestStallIsChargedToTheSideForWhichTheCallWaits(t *testing.T) {
	lateCommit := newCall("trucks.0", base.StateDone, 10, 20.1)
	lateCommit.CommittedAt = convertOffset(20)
	require.Equal(t, Stalls{0.1, "booking-1", [2]float64{10, 20}}, reportStalls(t, nil, lateCommit))

	callerDown := []scenario.Fault{newFault(scenario.Kill, 10, 20, "booking-1")}
	require.Zero(t, reportStalls(t, callerDown, newCall("trucks.0", base.StateDone, 10, 21)))

	longHandler := newCall("trucks.0", base.StateDone, 10, 20.1)
	longHandler.HandlerDuration = 10 * time.Second
	require.Zero(t, reportStalls(t, nil, longHandler))
	longHandler.AttemptsStartedAt = []base.WallTime{convertOffset(20)}
	require.Zero(t, reportStalls(t, nil, longHandler), "the attempt after a durable sleep")
	longHandler.HandlerDuration, longHandler.AttemptsStartedAt = time.Second, []base.WallTime{convertOffset(15), convertOffset(19)}
	require.Equal(t, Stalls{0.05, "trucks.0", [2]float64{10, 15}}, reportStalls(t, nil, longHandler))
}

func TestCallThatFailsAfterItsWaitShowsAStall(t *testing.T) {
	require.Equal(t, Stalls{0.3, "trucks.0", [2]float64{10, 40}}, reportStalls(t, nil, newCall("trucks.0", base.StateFailed, 10, 40)))
}
