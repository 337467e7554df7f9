package checker

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestPendingHookFailsTheRunButIsNoViolation(t *testing.T) {
	for hook, events := range map[PendingHook][]Event{
		{firstID, KindResultRow}:       removeKinds(buildDoneCall(Event{Kind: KindStatus, State: base.StateDone, Digest: testDigest}), KindResultRow),
		{firstID, KindAbortRow}:        removeKinds(buildCancelledCall(), KindAbortRow),
		{childID, KindCompensationRow}: buildCancelledCall(buildDoneChild(0)...),
		{firstID, KindTimerFiredRow}:   {{Kind: KindTimerSetRow}},
	} {
		pending := NewPendingWork()
		pending.Hooks[PendingHook{secondID, hook.RowKind}] = true
		lost := Merge(checkPerMachineWithPending(t, completeEvents(events), pending)...)
		assert.ErrorContains(t, lost.Err(), "1 violations and 0 unfinished calls, 0 pending hooks", hook.RowKind)
		pending.Hooks[hook] = true
		late := Merge(checkPerMachineWithPending(t, completeEvents(events), pending)...)
		assert.ErrorContains(t, late.Err(), "0 violations and 0 unfinished calls, 1 pending hooks", hook.RowKind)
	}
}

func TestDoneCallWithAnUnreadResponseIsUnfinished(t *testing.T) {
	pending := &PendingWork{Callees: map[base.CallID]string{firstID: calleeName}, Hooks: map[PendingHook]bool{{firstID, KindResultRow}: true}}
	history := completeEvents(removeKinds(buildDoneCall(), KindResultRow))
	require.ErrorContains(t, Merge(checkPerMachineWithPending(t, history, pending)...).Err(), "0 violations and 1 unfinished calls")
}

func TestUnfinishedCallWithoutARecordIsLost(t *testing.T) {
	history := completeEvents([]Event{{Kind: KindCallRow}})
	require.ErrorContains(t, Merge(checkHistory(t, history, Options{Pending: NewPendingWork()})).Err(), "no open record of it")
}

// buildUndeliveredResults returns calls that calleeName has finished, and whose results have not reached the caller.
func buildUndeliveredResults(callCount int) (History, *PendingWork) {
	history := History(removeKinds(buildManyCalls(callCount, func(int) bool { return true }), KindResultRow, KindStatus))
	pending := NewPendingWork()
	for _, event := range history {
		pending.Callees[event.CallID] = calleeName
	}
	return history, pending
}

// 80 calls exceed the list of unfinished ids, and 5,000 exceed the sketch too.
func TestManyUndeliveredResultsAreNoViolation(t *testing.T) {
	for _, callCount := range []int{80, 5000} {
		history, pending := buildUndeliveredResults(callCount)
		report := Merge(checkPerMachineWithPending(t, history, pending)...)
		require.Error(t, report.Err())
		assert.Zero(t, report.ViolationCount)
		assert.EqualValues(t, callCount, report.Unfinished)
		assert.EqualValues(t, 1, report.LinksNotCompared)
	}
}

func TestUndeliveredResultsDoNotHideADisagreementOfOtherHosts(t *testing.T) {
	history, pending := buildUndeliveredResults(5000)
	other := completeEvents(buildDoneCall())
	editKinds(other, func(e *Event) { e.Peer = otherCalleeName }, KindResultRow, KindStatus)
	editKinds(other, func(e *Event) { e.Instance, e.Owner = otherCalleeName, "" }, KindEffectRow, KindRunEnded)
	assert.Zero(t, Merge(checkPerMachineWithPending(t, slices.Concat(history, other), pending)...).ViolationCount)
	editKinds(other, func(e *Event) { e.Digest++ }, KindEffectRow)
	require.ErrorContains(t, Merge(checkPerMachineWithPending(t, slices.Concat(history, other), pending)...).Err(), "hosts 0 and 2 disagree")
}

func TestSummaryOfTheLargestRunFitsIn24KiB(t *testing.T) {
	history, pending := buildUndeliveredResults(100)
	for counter := range base.RecordID(maxExampleCount + 1) {
		effect := Event{Kind: KindEffectRow, Instance: callerName, Peer: calleeName, CallID: base.CallID{Epoch: 1, Counter: counter + 1}}
		history = append(history, slices.Repeat([]Event{effect}, 100)...)
	}
	summary := checkPerMachineWithPending(t, history, pending)[0]
	summary.Links.markUnfinished(maxLinkCount - 1)
	encoded, err := json.Marshal(summary)
	require.NoError(t, err)
	require.Len(t, summary.Examples, maxExampleCount)
	require.Less(t, len(encoded), 24<<10)
}
