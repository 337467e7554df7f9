package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestValidHistoriesPass(t *testing.T) {
	for name, events := range map[string][]Event{
		"done":                buildDoneCall(),
		"cancelled":           buildCancelledCall(),
		"resent result":       buildDoneCall(Event{Kind: KindRunEnded, State: base.StateDone, Number: 5}),
		"late cancel":         buildDoneCall(Event{Kind: KindCancelRow, Number: 1}, Event{Kind: KindCancelOutcome, Number: 1, State: base.StateDone}),
		"lookup after GC":     buildDoneCall(Event{Kind: KindLookupFailed, Code: base.CodeExpired}),
		"child":               buildDoneCall(buildDoneChild(0)...),
		"compensated child":   buildCancelledCall(buildDoneChild(1)...),
		"ordered calls":       buildTwoCalls(firstID, secondID, func(e *Event) { e.OrderingKey = 1 }),
		"rejected":            {{Kind: KindCallRow}, {Kind: KindStatus, State: base.StateFailed, Code: base.CodeUnknownMethod}},
		"cancelled unbound":   {{Kind: KindCallRow, Flags: FlagDeadline}, {Kind: KindStatus, State: base.StateCancelled, Instance: callerName}},
		"timer that fires":    {{Kind: KindTimerSetRow}, {Kind: KindTimerFiredRow}},
		"timer that is ended": {{Kind: KindTimerSetRow}, {Kind: KindTimerStoppedRow}},
	} {
		t.Run(name, func(t *testing.T) {
			history := completeEvents(events)
			require.NoError(t, Merge(checkHistory(t, history, Options{})).Err())
			require.NoError(t, Merge(checkPerMachine(t, history)...).Err())
		})
	}
}

func TestInvalidPayloadIsViolationUnlessRequestTypesHaveChanged(t *testing.T) {
	history := completeEvents([]Event{{Kind: KindCallRow}, {Kind: KindStatus, State: base.StateFailed, Code: base.CodeInvalidPayload}})
	require.ErrorContains(t, Merge(checkHistory(t, history, Options{})).Err(), "its handler returns no error")
	require.NoError(t, Merge(checkHistory(t, history, Options{HasUndecodableRequests: true})).Err())
}

func TestViolationsAreReported(t *testing.T) {
	setFailed := func(e *Event) { e.State = base.StateFailed }
	for _, test := range []struct {
		property Property
		message  string
		events   []Event
	}{
		{G1, "has 2 effects", buildDoneCall(Event{Kind: KindEffectRow, Digest: testDigest})},
		{G1, "callee has no effect", removeKinds(buildDoneCall(), KindEffectRow, KindRunEnded)},
		{G1, "the call was lost", []Event{{Kind: KindCallRow}, {Kind: KindLookupFailed, Code: base.CodeUnknownCall}}},
		{G1, "but committed the effect", buildCancelledCall(Event{Kind: KindEffectRow})},
		{G1, "caller has no such call", []Event{{Kind: KindRolledBack}, {Kind: KindEffectRow}}},
		{G1, "the client saw it refused", buildDoneCall(Event{Kind: KindRefused, CallID: firstID, Code: base.CodeDiskFull})},
		{G1, "the same call id", buildDoneCall(Event{Kind: KindCallRow})},
		{G1, "every attempt returned an error", editKinds(buildDoneCall(), func(e *Event) { e.Flags |= FlagMustFail })},
		{G2, "caller has state cancelled, but the callee has state failed", editKinds(buildCancelledCall(), setFailed, KindRunEnded)},
		{G2, "no effect and no final state", removeKinds(buildCancelledCall(), KindRunEnded)},
		{G2, "changed from done to failed", buildDoneCall(Event{Kind: KindStatus, State: base.StateFailed})},
		{G2, "running after final state", buildDoneCall(Event{Kind: KindStatus, State: base.StateRunning})},
		{G2, "two different responses", buildDoneCall(Event{Kind: KindStatus, State: base.StateDone, Digest: 1})},
		{G2, "the request or the response", editKinds(buildDoneCall(), func(e *Event) { e.Digest++ }, KindEffectRow)},
		{G2, "callee changed its final state", buildDoneCall(Event{Kind: KindRunEnded, State: base.StateFailed})},
		{G2, "its handler returns no error", editKinds([]Event{{Kind: KindCallRow}, {Kind: KindRunEnded}, {Kind: KindStatus}}, setFailed)},
		{G3, "both stopped and already finished", buildCancelledCall(Event{Kind: KindCancelOutcome, State: base.StateCancelled, Number: 1})},
		{G3, "stopped, but the call finished", buildDoneCall(Event{Kind: KindCancelOutcome, State: base.StateDone, Flags: FlagStopped})},
		{G3, "2 cancel requests", buildCancelledCall(Event{Kind: KindCancelOutcome, State: base.StateCancelled, Number: 2, Flags: FlagStopped})},
		{G3, "every cancel request reported", editKinds(buildCancelledCall(), func(e *Event) { e.Flags = 0 })},
		{G3, "without a cancel request", removeKinds(buildCancelledCall(), KindCancelRow, KindCancelCommitted)},
		{G3, "after DisableCancel", buildCancelledCall(Event{Kind: KindCancelDisabled})},
		{G4, "decreased from 3 to 2", buildDoneCall(Event{Kind: KindStatus, State: base.StateDone, Revision: 2})},
		{G4, "revision 1 had state pending", editKinds(buildDoneCall(), func(e *Event) { e.Revision = 1 }, KindResultRow)},
		{G5, "a second run", buildCancelledCall(Event{Kind: KindRunEnded, State: base.StateCancelled, Number: 6})},
		{G5, "without a code", []Event{{Kind: KindRefused}}},
		{G7, "Update returned nil", removeKinds(buildDoneCall(), KindCallRow)},
		{G7, "cancel request 1 was committed", removeKinds(buildCancelledCall(), KindCancelRow)},
		{G7, "effect is not in its database", removeKinds(buildDoneCall(), KindEffectRow)},
		{G8, "no disk was lost", slices.Insert(buildDoneCall(), 3, Event{Kind: KindStatus, State: base.StateInDoubt})},
		{Hooks, "one result_row, found none", removeKinds(buildDoneCall(), KindResultRow)},
		{Hooks, "one result_row, found 2", buildDoneCall(Event{Kind: KindResultRow, State: base.StateDone})},
		{Hooks, "one abort_row, found none", removeKinds(buildCancelledCall(), KindAbortRow)},
		{Hooks, "no abort_row", buildDoneCall(Event{Kind: KindAbortRow})},
		{Hooks, "was not compensated", buildCancelledCall(buildDoneChild(0)...)},
		{Hooks, "one compensation_row, found 2", buildCancelledCall(buildDoneChild(2)...)},
		{Hooks, "its parent is done", buildDoneCall(buildDoneChild(1)...)},
		{Hooks, "one timer_fired_row, found none", []Event{{Kind: KindTimerSetRow}}},
		{Hooks, "one timer_fired_row, found 2", []Event{{Kind: KindTimerSetRow}, {Kind: KindTimerFiredRow}, {Kind: KindTimerFiredRow}}},
		{Hooks, "no timer_fired_row", []Event{{Kind: KindTimerSetRow}, {Kind: KindTimerStoppedRow}, {Kind: KindTimerFiredRow}}},
		{Routing, "instead of payments-2", editKinds(buildDoneCall(), func(e *Event) { e.Owner = "payments-2" })},
		{Ordering, "the result_row of call", buildTwoCalls(secondID, firstID, func(e *Event) { e.OrderingKey = 1 })},
		{Ordering, "the effect_row of call", buildTwoCalls(secondID, firstID, func(e *Event) { e.OrderingKey, e.Flags = 1, FlagHookFails })},
		{Idempotency, "one request became", buildTwoCalls(firstID, secondID, func(e *Event) { e.Token, e.Flags = 1, FlagIdempotent })},
		{Idempotency, "step 0 ran again", buildDoneCall(Event{Kind: KindStepSaved, Digest: 1}, Event{Kind: KindStepSaved, Digest: 2})},
	} {
		t.Run(test.message, func(t *testing.T) {
			history := completeEvents(test.events)
			for _, report := range []Report{Merge(checkHistory(t, history, Options{})), Merge(checkPerMachine(t, history)...)} {
				require.ErrorContains(t, report.Err(), test.message)
				assert.Contains(t, report.Verdicts[test.property].String(), "VIOLATED")
			}
		})
	}
}

func TestPendingHooksPassWhileInProgress(t *testing.T) {
	history := completeEvents(append(removeKinds(buildDoneCall(), KindResultRow), Event{Kind: KindTimerSetRow, CallID: secondID}))
	require.NoError(t, Merge(checkHistory(t, history, Options{InProgress: true})).Err())
}

func TestOrderedChildMayFailOnlyWithDeadlock(t *testing.T) {
	checkFailure := func(flags Flags, code base.Code) error {
		events := []Event{
			{Kind: KindCallRow, Flags: flags}, {Kind: KindStatus, State: base.StateFailed, Code: code}, {Kind: KindRunEnded, State: base.StateFailed},
		}
		return Merge(checkHistory(t, completeEvents(events), Options{})).Err()
	}
	require.NoError(t, checkFailure(FlagMayDeadlock, base.CodeDeadlock))
	require.ErrorContains(t, checkFailure(0, base.CodeDeadlock), `failed with code "deadlock"`)
	require.ErrorContains(t, checkFailure(FlagMayDeadlock, base.CodePanic), `failed with code "panic"`)
}
