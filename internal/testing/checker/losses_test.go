package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestEffectRepeatedAfterLoss(t *testing.T) {
	history := completeEvents(buildDoneCall(Event{Kind: KindEffectRow, Digest: testDigest, Flags: FlagLost}))
	for name, test := range map[string]struct {
		loss                    Loss
		violations, withinLimit int64
	}{
		"detected":         {Loss{Instance: calleeName, To: 5000}, 1, 0},
		"undetected":       {Loss{Instance: calleeName, To: 5000, Undetected: true}, 0, 1},
		"another instance": {Loss{Instance: "docks-1", To: 5000, Undetected: true}, 1, 0},
		"before the call":  {Loss{Instance: calleeName, To: 500, Undetected: true}, 1, 0},
		"after the call":   {Loss{Instance: calleeName, From: 90_000, To: 99_000, Undetected: true}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			summary := checkHistory(t, history, Options{Losses: []Loss{test.loss}})
			assert.Equal(t, test.violations, summary.ViolationCount)
			assert.Equal(t, test.withinLimit, summary.WithinLimit)
			assert.EqualValues(t, 1, summary.LostEffects)
		})
	}
}

func TestLimitOfConfirmedCopyExcludesSurvivingDuplicates(t *testing.T) {
	history := completeEvents(buildDoneCall(Event{Kind: KindEffectRow, Digest: testDigest}))
	loss := Loss{Instance: callerName, To: 5000, Undetected: true}
	assert.EqualValues(t, 1, checkHistory(t, history, Options{Losses: []Loss{loss}}).DuplicatesWithinLimit)
	loss.Confirmed = true
	assert.EqualValues(t, 1, checkHistory(t, history, Options{Losses: []Loss{loss}}).Violations[G8])
}

func TestRepeatedChildIsWithinLimitOnlyIfAncestorCanRunAgain(t *testing.T) {
	parentID := base.CallID{Epoch: 0xdef, Counter: 1}
	history := completeEvents(append(
		buildTwoCalls(firstID, secondID, func(e *Event) { e.Token, e.Parent = 1, parentID }),
		Event{Kind: KindAttemptStarted, CallID: parentID, Instance: callerName, Peer: "docks-1"},
	))
	for name, test := range map[string]struct {
		loss       Loss
		violations int64
	}{
		"rollback of the parent's caller": {Loss{Instance: "docks-1"}, 0},
		"unrelated rollback":              {Loss{Instance: "trucks-1"}, 1},
		"confirmed copy":                  {Loss{Instance: "docks-1", Confirmed: true}, 1},
		"double loss":                     {Loss{Instance: "docks-1", Confirmed: true, PeersWithoutEvidence: []string{callerName}}, 0},
		"unrelated double loss":           {Loss{Instance: "docks-1", Confirmed: true, PeersWithoutEvidence: []string{"trucks-1"}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			test.loss.To, test.loss.Undetected = 99_000, true
			summary := checkHistory(t, history, Options{Losses: []Loss{test.loss}})
			assert.Equal(t, test.violations, summary.Violations[Idempotency])
			assert.Equal(t, 1-test.violations, summary.RepeatedChildrenWithinLimit)
		})
	}
}

func TestLossExcusesOnlyWhatItCanCause(t *testing.T) {
	buildFailedCall := func(code base.Code) []Event {
		return []Event{{Kind: KindCallRow}, {Kind: KindStatus, State: base.StateFailed, Code: code}, {Kind: KindRunEnded, State: base.StateFailed}}
	}
	for _, test := range []struct {
		lostInstance string
		isUndetected bool
		message      string
		events       []Event
	}{
		{calleeName, true, "the revision decreased", buildDoneCall(Event{Kind: KindStatus, State: base.StateDone, Revision: 2})},
		{calleeName, false, "the caller has no such call", []Event{{Kind: KindEffectRow}}},
		{callerName, true, "its row is not in the database", removeKinds(buildDoneCall(), KindCallRow)},
		{"docks-1", true, `failed with code "resolved"`, buildFailedCall(base.CodeResolved)},
		{"docks-1", true, `failed with code "backlog_full"`, buildFailedCall(base.CodeBacklogFull)},
		{"docks-1", true, "the effect_row of call", buildTwoCalls(childID, firstID, func(e *Event) { e.OrderingKey, e.Flags = 1, FlagHookFails })},
	} {
		t.Run(test.message, func(t *testing.T) {
			loss := Loss{Instance: test.lostInstance, To: 99_000, Undetected: test.isUndetected}
			require.ErrorContains(t, checkWithLoss(t, test.events, loss), test.message)
		})
	}
}

func TestUnseenChildThatStartsAfterTheRecoveryMustBeInItsReport(t *testing.T) {
	events, loss := []Event{{Kind: KindEffectRow}}, Loss{Instance: callerName, From: 1, To: 2}
	require.ErrorContains(t, checkWithLoss(t, events, loss), "the caller has no such call")
	loss.ReportedCalls = []base.CallID{secondID}
	require.ErrorContains(t, checkWithLoss(t, events, loss), "the caller has no such call")
	loss.ReportedCalls = []base.CallID{firstID}
	require.NoError(t, checkWithLoss(t, events, loss))
}

func TestLossDoesNotAffectCallThatWasCancelledBeforeTheBackup(t *testing.T) {
	events := removeKinds(buildCancelledCall(Event{Kind: KindResultRow, State: base.StateCancelled}), KindAbortRow)
	loss := Loss{Instance: calleeName, From: 1, To: 99_000}
	require.NoError(t, checkWithLoss(t, events, loss))
	loss.From = 90_000
	require.ErrorContains(t, checkWithLoss(t, events, loss), "one abort_row, found none")
}

func TestCallAfterTheFenceMayOnlyBeInDoubt(t *testing.T) {
	repeatedEffect := buildDoneCall(Event{Kind: KindEffectRow, Digest: testDigest})
	loss := Loss{Instance: calleeName, FencedAt: 1500, To: 99_000, Undetected: true}
	require.NoError(t, checkWithLoss(t, repeatedEffect, loss))
	loss.FencedAt = 500
	require.ErrorContains(t, checkWithLoss(t, repeatedEffect, loss), "has 2 effects")
	require.NoError(t, checkWithLoss(t, slices.Insert(buildDoneCall(), 3, Event{Kind: KindStatus, State: base.StateInDoubt}), loss))
}

func TestOnlyRestoredCallsMayFinishBeforeTheirPredecessors(t *testing.T) {
	events := editKinds(buildTwoCalls(secondID, firstID, func(*Event) {}), func(e *Event) { e.OrderingKey = 1 }, KindResultRow)
	require.NoError(t, checkWithLoss(t, events, Loss{Instance: callerName, To: 99_000}))
	for _, loss := range []Loss{{Instance: callerName, FencedAt: 500, To: 99_000}, {Instance: calleeName, To: 99_000, Undetected: true}} {
		require.ErrorContains(t, checkWithLoss(t, events, loss), "the result_row of call")
	}
}

func checkWithLoss(t *testing.T, events []Event, loss Loss) error {
	t.Helper()
	return Merge(checkHistory(t, completeEvents(events), Options{Losses: []Loss{loss}})).Err()
}
