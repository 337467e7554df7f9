package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newDrainModel(t *testing.T, callerCount, callsPerCaller int) *model {
	m := newModel(t, callerCount, 50, 2*tick)
	for _, caller := range m.callers {
		caller.backlogCalls = callsPerCaller
	}
	return m
}

// measureSharedHost drains modelCalleeCount callees from a host that commits callsPerSecond, with one fresh call per callee and
// freshInterval. It returns the host's utilization in percent and the mean wait there, in the second half of duration.
func measureSharedHost(
	t *testing.T, callsPerSecond, callsPerCaller int, duration, freshInterval time.Duration,
) (utilization int, meanWait time.Duration) {
	host := &callerHost{callDuration: time.Second / time.Duration(callsPerSecond)}
	var models []*model
	for range modelCalleeCount {
		m := newDrainModel(t, 40, callsPerCaller)
		m.host, models = host, append(models, m)
	}
	var startCount int
	var totalWait time.Duration
	for elapsed := time.Duration(0); elapsed < duration; elapsed += tick {
		for index, m := range models {
			newCalls := 0
			if freshInterval != 0 && elapsed%freshInterval == time.Duration(index)*tick {
				newCalls = 1
			}
			if m.run(tick, newCalls); elapsed >= duration/2 {
				startCount += m.startCount
			}
		}
		if elapsed >= duration/2 {
			totalWait += host.getQueueDelay(models[0].now)
		}
	}
	return 100 * startCount / int(duration/2/host.callDuration), totalWait / (duration / 2 / tick)
}

func TestDrainFollowsCapacityOfCallers(t *testing.T) {
	for _, callsPerSecond := range []int{8_000, 30_000, 200_000} {
		callsPerCaller := callsPerSecond / 50 // The drain would take 12 s.
		utilization, meanWait := measureSharedHost(t, callsPerSecond, callsPerCaller, 4*time.Second, 100*tick)
		t.Logf("%d calls per second: %d%% utilization, and a wait of %s", callsPerSecond, utilization, meanWait)
		require.GreaterOrEqual(t, utilization, 70)
		require.Less(t, meanWait, 30*tick)
	}
}

func TestDrainIsNotPacedWithoutFreshCalls(t *testing.T) {
	utilization, meanWait := measureSharedHost(t, 30_000, 1000, 2*time.Second, 0)
	require.GreaterOrEqual(t, utilization, 95)
	require.Greater(t, meanWait, 2*maxQueueDelay)
}

func TestDrainOfManyCallersIsPacedBeforeFirstFreshCall(t *testing.T) {
	_, meanWait := measureSharedHost(t, 30_000, 1000, freshCallMemory, 0)
	require.Less(t, meanWait, maxQueueDelay)
}

func TestDrainBehindPlanQueuesUpToMaxQueueDelay(t *testing.T) {
	_, meanWait := measureSharedHost(t, 30_000, 1_000_000, 3*maxDrainLag, 100*tick)
	require.InDelta(t, maxQueueDelay, meanWait, float64(maxQueueDelay/2))
}

func TestJitterDoesNotSlowDrainOfFewCallers(t *testing.T) {
	m := newDrainModel(t, 12, 1_000_000)
	utilization := 0
	for index := range 40 {
		m.delay = tick + time.Duration(index%2)*3*tick
		utilization += m.run(50*tick, 1)
	}
	require.GreaterOrEqual(t, utilization/40, 70)
}

func TestBaselineIncludesCommitOfCallee(t *testing.T) {
	m := newDrainModel(t, 100, 1_000_000)
	m.capacity, m.commitDuration = 10, 40*tick
	m.run(100*tick, 1) // The callee is idle, so these turns meet none of its commits.
	m.delay = 20 * tick
	m.run(time.Second, 1)
	require.GreaterOrEqual(t, m.run(500*tick, 1), 70)
}

// measureWithDelay returns the utilization of a callee with 100 callers, whose turns take 2 ms at first and roundTrip later.
func measureWithDelay(t *testing.T, callsPerCaller, calleeCount int, roundTrip time.Duration) (utilization int) {
	m := newDrainModel(t, 100, callsPerCaller)
	m.limits.CalleeCount = calleeCount
	m.run(time.Second, 1)
	m.delay = roundTrip / 2
	m.run(time.Second, 1)
	return m.run(500*tick, 1)
}

func TestShortQueueDoesNotSlowDrainOfFewCallees(t *testing.T) {
	require.GreaterOrEqual(t, measureWithDelay(t, 1_000_000, fewCallees, 10*tick), 70)
	require.Less(t, measureWithDelay(t, 1_000_000, modelCalleeCount, 10*tick), 10)
}

func TestDrainAheadOfPlanYieldsToJitter(t *testing.T) {
	require.GreaterOrEqual(t, measureWithDelay(t, 1_000_000, modelCalleeCount, 4*tick), 70)
	require.Less(t, measureWithDelay(t, 1500, modelCalleeCount, 4*tick), 30)
}

func TestLastTurnOfCallerIsNoBaseline(t *testing.T) {
	var p pacer
	p.observeBaseline(50*tick, true)
	p.observeBaseline(40*tick, false)
	p.observeBaseline(tick, true)
	require.Equal(t, 40*tick, p.minTurnaround)
}

func TestBacklogYieldsToDelayOnPathUntilThatPersists(t *testing.T) {
	m := newModel(t, 20, 10, 2*tick)
	for _, caller := range m.callers {
		caller.backlogCalls = 1_000_000
	}
	require.GreaterOrEqual(t, m.run(time.Second, 1), 90)
	m.delay = 40 * tick
	require.Less(t, m.run(1500*tick, 1), 50)
	m.run(4*time.Second, 1)
	require.GreaterOrEqual(t, m.run(time.Second, 1), 90)
}

func TestConnectingCallersLimitTurns(t *testing.T) {
	m := newModel(t, 100, 50, 2*tick)
	utilization := 0
	for _, caller := range m.callers {
		caller.backlogCalls = 1_000_000
		utilization = m.run(20*tick, 1)
	}
	require.Less(t, utilization, 25)
	m.run(time.Second, 1)
	require.GreaterOrEqual(t, m.run(time.Second, 1), 90)
}

func TestShortBacklogsOfManyCallersAreNotPaced(t *testing.T) {
	m := newModel(t, 130, 50, 240*tick)
	m.run(time.Second, 1)
	for _, caller := range m.callers {
		caller.backlogCalls = minDemandCalls / 2
	}
	m.run(3*time.Second, 1)
	for index, caller := range m.callers {
		require.Zero(t, caller.backlogCalls, "caller %d", index)
	}
}

// An occasional short turnaround keeps the long ones from becoming the baseline.
func TestLateDrainServesCallersDespiteDelaysThatItDoesNotCause(t *testing.T) {
	const callsPerCaller = 2 * minDemandCalls
	m := newDrainModel(t, 100, callsPerCaller)
	for range 20 {
		m.delay = 2 * tick
		m.run(10*tick, 1)
		m.delay = 120 * tick
		m.run(time.Second, 1)
	}
	waitingCount := 0
	for _, caller := range m.callers {
		if caller.backlogCalls >= callsPerCaller {
			waitingCount++
		}
	}
	require.Zero(t, waitingCount)
}
