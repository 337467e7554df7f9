package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// timeline is a record whose events have times, in seconds.
type timeline map[int64][]event

func (l timeline) listViolations(tested promise) []string {
	events := []event{failoverRun}
	for second := range int64(100) {
		for _, e := range l[second] {
			e.Time = time.Unix(second, int64(len(events)))
			events = append(events, e)
		}
	}
	return checkRecord(events).verdicts[tested].violations
}

func planShortCall(token string) event {
	return event{Kind: callPlanned, Token: token, Instance: "caller", Plan: &plan{Token: token, Kind: shortCall}}
}

func TestScheduleMustFireThroughoutLoad(t *testing.T) {
	buildTimeline := func(firstTick, lastTick int64) timeline {
		l := timeline{0: {planShortCall("a")}, 60: {planShortCall("b")}}
		for second := firstTick; second <= lastTick; second++ {
			l[second] = append(l[second], event{Kind: tickRow, Token: "-", Since: time.Unix(second, 0)})
		}
		return l
	}
	require.Empty(t, buildTimeline(2, 58).listViolations(tickFiresOnce))
	require.NotEmpty(t, buildTimeline(2, 2).listViolations(tickFiresOnce), "it fires once")
	require.NotEmpty(t, buildTimeline(30, 58).listViolations(tickFiresOnce), "it starts late")
	require.NotEmpty(t, buildTimeline(1, 0).listViolations(tickFiresOnce), "it never fires")
}

func TestDeposedLeaderMustStop(t *testing.T) {
	buildTimeline := func(faultName string, executionSecond int64) timeline {
		return timeline{
			1:               {{Kind: faultStarted, Instance: "old", Value: faultName}},
			2:               {{Kind: instanceTakenOver, Instance: "callee", Node: "new", Process: 2}},
			30:              {{Kind: faultEnded, Instance: "old", Value: faultName}},
			executionSecond: {{Kind: stepExecuted, Token: "a", Instance: "callee", Node: "old", Process: 1}},
		}
	}
	require.Empty(t, buildTimeline(partitionFaultName, 3).listViolations(deposedLeaderStops))
	require.NotEmpty(t, buildTimeline(partitionFaultName, 5).listViolations(deposedLeaderStops))
	require.NotEmpty(t, buildTimeline("overload", 5).listViolations(deposedLeaderStops))
	require.Empty(t, buildTimeline("pause", 31).listViolations(deposedLeaderStops))
	require.NotEmpty(t, buildTimeline("pause", 50).listViolations(deposedLeaderStops))
}

func TestOnlyShutdownOfRunningProcessExcusesSecondCallee(t *testing.T) {
	buildTimeline := func(node string, shutdownSecond int64) timeline {
		l := timeline{
			0:  {planShortCall("a"), {Kind: callCommitted, Token: "a"}, {Kind: callRow, Token: "a", Instance: "caller"}},
			10: {{Kind: attemptStarted, Token: "a", Instance: "callee", Caller: "caller", Node: "first", Process: 1}},
			15: {{Kind: processStarted, Instance: "second"}},
			20: {{Kind: instanceTakenOver, Instance: "callee", Node: "second", Process: 2}},
			30: {{Kind: attemptStarted, Token: "a", Instance: "other", Caller: "caller", Node: "third", Process: 1}},
		}
		l[shutdownSecond] = []event{{Kind: shutdownSignaled, Instance: node}}
		return l
	}
	require.Empty(t, buildTimeline("first", 11).listViolations(unreachableCallWaits))
	require.Empty(t, buildTimeline("second", 21).listViolations(unreachableCallWaits))
	require.NotEmpty(t, buildTimeline("second", 5).listViolations(unreachableCallWaits), "an earlier process was shut down")
	require.NotEmpty(t, buildTimeline("first", 25).listViolations(unreachableCallWaits), "the instance had left the node")
}
