package checker

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	callerName      = "booking-1"
	calleeName      = "payments-1"
	otherCalleeName = "payments-2"
	testDigest      = 77
)

var (
	firstID  = base.CallID{Epoch: 0xabc, Counter: 1}
	secondID = base.CallID{Epoch: 0xabc, Counter: 2}
	childID  = base.CallID{Epoch: 0xdef, Counter: 9}

	plannedHosts = map[string]int{callerName: 0, calleeName: 1, otherCalleeName: 2}
)

// completeEvents gives events increasing times, and defaults for the call id and the instances.
func completeEvents(events []Event) History {
	history := History(slices.Clone(events))
	for index := range history {
		event := &history[index]
		event.Time = base.WallTime(1000 * (index + 1))
		if event.CallID.IsZero() && event.Kind != KindRefused {
			event.CallID = firstID
		}
		if event.Instance == "" {
			event.Instance, event.Peer = callerName, calleeName
			if slices.Contains([]Kind{KindAttemptStarted, KindStepSaved, KindCancelDisabled, KindRunEnded, KindEffectRow, KindAbortRow}, event.Kind) {
				event.Instance, event.Peer = calleeName, callerName
			}
		}
	}
	return history
}

func buildDoneCall(additions ...Event) []Event {
	return append([]Event{
		{Kind: KindCallRow, Flags: FlagResultHook},
		{Kind: KindCommitted},
		{Kind: KindStatus, State: base.StatePending, Revision: 1},
		{Kind: KindEffectRow, Digest: testDigest, Owner: calleeName},
		{Kind: KindRunEnded, State: base.StateDone, Number: 5},
		{Kind: KindResultRow, State: base.StateDone, Revision: 3, Digest: testDigest},
		{Kind: KindStatus, State: base.StateDone, Revision: 3},
	}, additions...)
}

func buildCancelledCall(additions ...Event) []Event {
	return append([]Event{
		{Kind: KindCallRow},
		{Kind: KindAttemptStarted, Number: 1},
		{Kind: KindCancelRow, Number: 1},
		{Kind: KindCancelCommitted, Number: 1},
		{Kind: KindRunEnded, State: base.StateCancelled, Number: 5},
		{Kind: KindAbortRow},
		{Kind: KindStatus, State: base.StateCancelled, Revision: 3, Code: base.CodeCancelled},
		{Kind: KindCancelOutcome, State: base.StateCancelled, Number: 1, Flags: FlagStopped},
	}, additions...)
}

// buildDoneChild returns a child that the callee makes to the caller.
func buildDoneChild(compensationCount int) []Event {
	result := Event{Kind: KindResultRow, Instance: calleeName, Peer: callerName, CallID: childID, Parent: firstID, State: base.StateDone}
	compensation := result
	compensation.Kind = KindCompensationRow
	effect := Event{Kind: KindEffectRow, Instance: callerName, Peer: calleeName, CallID: childID}
	return append([]Event{effect, result}, slices.Repeat([]Event{compensation}, compensationCount)...)
}

func removeKinds(events []Event, kinds ...Kind) []Event {
	return slices.DeleteFunc(events, func(event Event) bool { return slices.Contains(kinds, event.Kind) })
}

// editKinds applies edit to the events of kinds, or to all if there are no kinds.
func editKinds(events []Event, edit func(*Event), kinds ...Kind) []Event {
	for index := range events {
		if len(kinds) == 0 || slices.Contains(kinds, events[index].Kind) {
			edit(&events[index])
		}
	}
	return events
}

func buildTwoCalls(earlier, later base.CallID, edit func(*Event)) []Event {
	return editKinds(slices.Concat(
		editKinds(buildDoneCall(), func(e *Event) { e.CallID = earlier }),
		editKinds(buildDoneCall(), func(e *Event) { e.CallID = later }),
	), edit)
}

func checkHistory(t testing.TB, history History, options Options) Summary {
	t.Helper()
	checker := New("")
	history.Replay(checker)
	summary, err := checker.Check(options)
	require.NoError(t, err)
	return summary
}

// checkPerMachine checks each instance alone and passes its summary through JSON.
func checkPerMachine(t *testing.T, history History) []Summary {
	t.Helper()
	return checkPerMachineWithPending(t, history, nil)
}

func checkPerMachineWithPending(t *testing.T, history History, pending *PendingWork) (summaries []Summary) {
	t.Helper()
	instances := []string{callerName, calleeName, otherCalleeName}
	for hostIndex, instance := range instances {
		local := slices.DeleteFunc(slices.Clone(history), func(event Event) bool { return event.Instance != instance })
		encoded, err := json.Marshal(checkHistory(t, local, Options{
			Hosts: &Hosts{Index: hostIndex, Planned: plannedHosts, Local: map[string]bool{instance: true}}, Pending: pending,
		}))
		require.NoError(t, err)
		require.Less(t, len(encoded), 24<<10)
		summaries = append(summaries, Summary{})
		require.NoError(t, json.Unmarshal(encoded, &summaries[len(summaries)-1]))
	}
	return summaries
}

func buildManyCalls(callCount int, hasEffect func(index int) bool) (history History) {
	for index := range callCount {
		events := editKinds(buildDoneCall(), func(e *Event) { e.CallID = base.CallID{Epoch: 1, Counter: base.RecordID(index + 1)} })
		if !hasEffect(index) {
			events = removeKinds(events, KindEffectRow, KindRunEnded)
		}
		history = append(history, completeEvents(events)...)
	}
	return history
}

func TestCountsAndVisitedCalls(t *testing.T) {
	events := slices.Concat(buildCancelledCall(), editKinds(buildDoneCall(), func(e *Event) { e.CallID, e.HandlerNanoseconds = secondID, 7 }),
		[]Event{{Kind: KindRefused, Code: base.CodeBacklogFull}, {Kind: KindRolledBack, CallID: childID}})
	var calls []Call
	report := Merge(checkHistory(t, completeEvents(events), Options{VisitCall: func(call Call) { calls = append(calls, call) }}))
	require.NoError(t, report.Err())
	assert.Equal(t, Counts{Offered: 3, Committed: 2, Done: 1, Cancelled: 1, Refused: 1, RolledBack: 1, Cancels: 1, CancelsStopped: 1}, report.Counts)
	assert.ElementsMatch(t, []Call{
		{ID: firstID, Caller: callerName, Callee: calleeName, State: base.StateCancelled, ScheduledAt: 1000, CancelledAt: 3000, FinishedAt: 7000,
			CommittedAt: 1000, AttemptsStartedAt: []base.WallTime{2000}},
		{ID: secondID, Caller: callerName, Callee: calleeName, State: base.StateDone, ScheduledAt: 9000, FinishedAt: 15000,
			CommittedAt: 10000, HookRanAt: 14000, HandlerDuration: 7},
		{Caller: callerName, FinishedAt: 16000},
	}, calls)
	assert.Contains(t, report.Verdicts[G1].String(), "ok, 2 checked")
	assert.Contains(t, report.Verdicts[G8].String(), "not exercised")
}

func TestUnfinishedCallIsAnErrorButNoViolation(t *testing.T) {
	history := completeEvents(removeKinds(buildDoneCall(), KindResultRow, KindStatus))
	for _, report := range []Report{Merge(checkHistory(t, history, Options{})), Merge(checkPerMachine(t, history)...)} {
		require.ErrorContains(t, report.Err(), "0 violations and 1 unfinished calls")
	}
}

func TestViolationHasTimeline(t *testing.T) {
	history := completeEvents([]Event{{Kind: KindRolledBack}, {Kind: KindEffectRow, Digest: testDigest}})
	report := Merge(checkHistory(t, history, Options{SteppedClocks: []string{calleeName}}))
	require.Len(t, report.Examples, 1)
	assert.Equal(t, `G1: the caller has no such call, but the callee has state done (call 0000000000000abc-1)
    00:00:00.000001 booking-1    rolled_back       peer=payments-1
    00:00:00.000002 payments-1   effect_row        peer=booking-1 digest=4d`, report.Examples[0].String())
	assert.EqualValues(t, 1, report.Verdicts[G6].ViolationCount)
}

func TestMergeListsDifferencesBetweenMachines(t *testing.T) {
	summaries := checkPerMachine(t, buildManyCalls(2000, func(index int) bool { return index%40 != 0 }))
	assert.EqualValues(t, 50, Merge(summaries...).Verdicts[G1].ViolationCount)
	require.NoError(t, BuildLocalReport(summaries[0]).Err())
	require.ErrorContains(t, Merge(summaries[0]).Err(), "hosts 0 and 1 disagree")
}

func TestSpilledHistoryGivesTheSameReport(t *testing.T) {
	history := buildManyCalls(20_000, func(index int) bool { return index != 12_345 })
	checker := New(t.TempDir())
	defer checker.Close()
	history.Replay(checker)
	require.Positive(t, checker.partitions.spillBytes)
	summary, err := checker.Check(Options{})
	require.NoError(t, err)
	assert.EqualValues(t, 1, summary.ViolationCount)
	assert.Equal(t, checkHistory(t, history, Options{}), summary)
}

// BenchmarkCheck reports the time to record and check one call of seven events.
func BenchmarkCheck(b *testing.B) {
	checker := New(b.TempDir())
	defer checker.Close()
	history := completeEvents(buildDoneCall())
	for index := range b.N {
		editKinds(history, func(e *Event) { e.CallID.Counter = base.RecordID(index) })
		history.Replay(checker)
	}
	summary, err := checker.Check(Options{})
	require.NoError(b, err)
	require.NoError(b, Merge(summary).Err())
	require.EqualValues(b, b.N, summary.Done)
}
