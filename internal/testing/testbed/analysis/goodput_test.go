package analysis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// newOverloadPlan offers three nodes 10 calls a second, and 400 from 10 to 40 s.
func newOverloadPlan(t *testing.T, faults ...scenario.Fault) *scenario.Plan {
	t.Helper()
	schedule := workload.Schedule{
		{Duration: 10 * time.Second, Rate: 10}, {Duration: 30 * time.Second, Rate: 400}, {Duration: 60 * time.Second, Rate: 10},
	}
	plan, err := scenario.NewPlan(&scenario.Scenario{
		Duration: 100 * time.Second, Faults: faults, Loads: []scenario.Load{{From: []string{"booking"}, Schedule: schedule}},
		Services: []scenario.Service{{Name: "booking", Instances: 1}, {Name: "trucks", Instances: 1, Nodes: 3}},
	}, 1)
	require.NoError(t, err)
	return plan
}

// summarizeQueue passes the load of plan through a queue that ends getRate(second) calls in each second, in the returned state.
func summarizeQueue(plan *scenario.Plan, getRate func(second int) (int, base.State)) *Summary {
	var arrivals []float64
	var start time.Duration
	for _, phase := range plan.Loads[0].Schedule {
		for index := range int(phase.Rate * phase.Duration.Seconds()) {
			arrivals = append(arrivals, start.Seconds()+float64(index)/phase.Rate)
		}
		start += phase.Duration
	}
	analyzer := newCallAnalyzer(&instance.Manifest{Plan: *plan, HostCount: 1}, &supervisor.Ledger{EndedAt: testStart.Add(time.Hour)}, testStart, nil)
	for second := range int(plan.Duration / time.Second) {
		rate, state := getRate(second)
		for ; rate > 0 && len(arrivals) > 0 && arrivals[0] < float64(second+1); rate, arrivals = rate-1, arrivals[1:] {
			analyzer.visitCall(newCall("trucks.0", state, arrivals[0], max(arrivals[0], float64(second))))
		}
	}
	for _, arrival := range arrivals {
		analyzer.visitCall(newCall("trucks.0", base.StatePending, arrival, 0))
	}
	return &Summary{Calls: analyzer.finishFigures()}
}

// reportGoodput has a capacity of 100 calls a second, and ends only rate calls a second in state from start to end.
func reportGoodput(plan *scenario.Plan, start, end, rate int, state base.State) Goodput {
	plan.Capacity.PerSecond = 100
	return BuildHostReport(summarizeQueue(plan, func(second int) (int, base.State) {
		if start <= second && second < end {
			return rate, state
		}
		return 100, base.StateDone
	})).Goodput
}

func TestGoodputComparesTheDoneCallsOfTheOverloadWithTheCapacity(t *testing.T) {
	plan := newOverloadPlan(t)
	require.Equal(t, Goodput{
		CapacityPerSecond: new(100.0), GoodputRatio: new(0.9), GoodputWorstRatio: new(0.4),
		GoodputBestPerSecond: 100, GoodputWorstAtSeconds: 30, OverloadSeconds: 30,
	}, reportGoodput(plan, 30, 35, 40, base.StateDone))
	require.Equal(t, new(0.5), reportGoodput(plan, 10, 100, 50, base.StateDone).GoodputRatio, "a drain that is as slow raises nothing")
	require.Equal(t, new(0.0), reportGoodput(plan, 10, 40, 400, base.StateFailed).GoodputRatio, "failed calls are no goodput")

	plan.Capacity.HoldsOverload = true
	require.Nil(t, reportGoodput(plan, 0, 0, 0, base.StateDone).GoodputRatio)
}

func TestGoodputLeavesOutOnlyTheTimeWithoutAMajority(t *testing.T) {
	majorityDown := newOverloadPlan(t, newFault(scenario.Kill, 20, 25, "trucks-1", "trucks-2"))
	result := reportGoodput(majorityDown, 20, 25, 0, base.StateDone)
	require.Equal(t, []float64{1, 1, 25}, []float64{*result.GoodputRatio, *result.GoodputWorstRatio, result.OverloadSeconds})
	result = reportGoodput(majorityDown, 20, 29, 0, base.StateDone)
	require.Equal(t, []float64{0.84, 0.2}, []float64{*result.GoodputRatio, *result.GoodputWorstRatio}, "a slow recovery counts")
	result = reportGoodput(majorityDown, 25, 30, 0, base.StateDone)
	require.Equal(t, []float64{0.8, 0}, []float64{*result.GoodputRatio, *result.GoodputWorstRatio}, "calls in the omitted time are omitted too")

	minorityDown := newOverloadPlan(t, newFault(scenario.Kill, 20, 25, "trucks-1"))
	require.Equal(t, new(0.0), reportGoodput(minorityDown, 20, 25, 0, base.StateDone).GoodputWorstRatio)
}

func TestCapacityIsTheRateAtWhichTheQueueBeginsToGrow(t *testing.T) {
	plan := newOverloadPlan(t, newFault(scenario.SlowCPU, 0, 100, "trucks-1"), newFault(scenario.Kill, 5, 15, "trucks-2"))
	overload, isFound := plan.FindOverload()
	require.True(t, isFound)
	search := plan.BuildCapacityPlan(overload)
	require.Len(t, search.Events, 1, "the search has the limit of the CPU, and no kill")
	measure := func(getRate func(second int) int) scenario.Capacity {
		return summarizeQueue(search, func(second int) (int, base.State) { return getRate(second), base.StateDone }).MeasureCapacity(search)
	}
	require.Equal(t, scenario.Capacity{PerSecond: 100}, measure(func(int) int { return 100 }))
	require.Equal(t, scenario.Capacity{PerSecond: 400, HoldsOverload: true}, measure(func(int) int { return 1000 }))
	// Larger batches finish more calls, but only once the queue is seconds long.
	require.Equal(t, scenario.Capacity{PerSecond: 100}, measure(func(second int) int { return 100 + 50*(second/60) }))
}
