package main

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

const (
	done      = callkernel.StateDone
	failed    = callkernel.StateFailed
	cancelled = callkernel.StateCancelled
)

// checkEvents checks a record that starts with the commit of call "a". Its events are 1 ms apart,
// and belong to that call and to instance "caller" unless they say otherwise. Token "-" is no call.
func checkEvents(p plan, events ...event) *report {
	p.Token, p.Kind = "a", cmp.Or(p.Kind, longCall)
	record := append([]event{{Kind: callPlanned, Plan: &p}, {Kind: callCommitted}, {Kind: callRow}}, events...)
	for index := range record {
		e := &record[index]
		e.Time, e.Instance, e.Token = cmp.Or(e.Time, time.UnixMilli(int64(index))), cmp.Or(e.Instance, "caller"), cmp.Or(e.Token, "a")
	}
	return checkRecord(record)
}

type violationCase struct {
	violated promise
	plan     plan
	// events keep the promise until the last one.
	events []event
}

func listViolationCases(t *testing.T) []violationCase {
	otherID, err := callkernel.ParseCallID("546da32f94b71780-6")
	require.NoError(t, err)
	var (
		effect, lostEffect = event{Kind: effectRow}, event{Kind: effectRow, Lost: true}
		attempt, abort     = event{Kind: attemptStarted, Instance: "callee"}, event{Kind: abortRow, State: cancelled}
		doneResult         = event{Kind: resultRow, State: done}
		cancelledResult    = event{Kind: resultRow, State: cancelled, Code: callkernel.CodeCancelled}
		doneStatus         = event{Kind: statusSeen, State: done, Revision: 3}
		stopped            = event{Kind: cancelAnswered, Stopped: true, State: cancelled}
		second             = event{Kind: callPlanned, Token: "b", Plan: &plan{Token: "b", Parent: "a", RoutingKey: "k"}}
		compensation       = event{Kind: compensationRow, Token: "b"}
		childEffect        = event{Kind: effectRow, Token: "b"}
		replaced           = event{Kind: diskReplaced, Token: "-"}
		timer, fire        = plan{Kind: timerCall, Delay: time.Second}, event{Kind: fireRow}
	)
	return []violationCase{
		{commitIsSaved, plan{}, []event{{Kind: lookupFailed, Code: callkernel.CodeUnknownCall}}},
		{commitIsSaved, plan{}, []event{{Kind: callPlanned, Token: "b", Plan: &plan{}}, {Kind: callCommitted, Token: "b"}}},
		{doneHasOneEffect, plan{}, []event{doneResult}},
		{doneHasOneEffect, plan{}, []event{effect, doneResult, effect}},
		{doneHasOneEffect, plan{}, []event{{Kind: effectRow, Value: "another response"}, doneResult}},
		{unsuccessfulHasNoEffect, plan{}, []event{cancelledResult, effect}},
		{rollbackLeavesNothing, plan{}, []event{{Kind: callRolledBack}}},
		{callEnds, plan{}, []event{doneStatus, {Kind: statusSeen, State: callkernel.StateRunning}}},
		{finalStateIsImmutable, plan{}, []event{doneStatus, {Kind: statusSeen, State: failed}}},
		{observersAgree, plan{}, []event{doneResult, {Kind: waitReturned, Value: "another response"}}},
		{observersAgree, plan{}, []event{doneResult, abort}},
		{cancelStops, plan{}, []event{doneResult, stopped}},
		{cancelStops, plan{}, []event{
			cancelledResult, stopped, {Kind: cancelAnswered, Stopped: true, State: cancelled, CancelID: callkernel.CancelID{Number: 2}},
		}},
		{cancelFindsFinished, plan{}, []event{doneResult, {Kind: cancelAnswered, State: failed}}},
		{cancelIsAnswered, plan{}, []event{doneResult, {Kind: cancelRow}}},
		{cancelIsAnswered, plan{}, []event{cancelledResult, stopped, {Kind: cancelAnswered, State: cancelled}}},
		{revisionsIncrease, plan{}, []event{doneStatus, doneStatus}},
		{revisionsSurviveRestart, plan{}, []event{doneStatus, {Kind: statusSeen, Process: 2, State: done, Revision: 2}}},
		{revisionsSurviveRestart, plan{}, []event{doneStatus, {Kind: statusSeen, Process: 2, State: failed, Revision: 3}}},
		{unreachableCallWaits, plan{}, []event{attempt, {Kind: attemptStarted, Instance: "other"}}},
		{powerLossKeepsCommits, plan{}, []event{{Kind: cacheDropped, Token: "-"}, {Kind: lookupFailed}}},
		{oldDatabaseIsFenced, plan{}, []event{replaced, {Kind: attemptStarted}}},
		{oldDatabaseIsFenced, plan{}, []event{replaced, {Kind: diskRecovered, Token: "-"}}},
		{lossCausesNoDuplicate, plan{}, []event{lostEffect, effect}},
		{doubtNeedsLoss, plan{}, []event{{Kind: statusSeen, State: callkernel.StateInDoubt}}},
		{recoveryListsLosses, plan{}, []event{lostEffect}},
		{recoveryListsLosses, plan{}, []event{{Kind: callRow, Lost: true}, effect}},
		{restartNeedsNoOperator, plan{}, []event{{Kind: instanceStopped, Token: "-", Code: callkernel.CodeFenced}}},
		{outcomeHasCause, plan{}, []event{cancelledResult}},
		{outcomeHasCause, plan{Failure: failTwice}, []event{{Kind: resultRow, State: failed, Code: codeBusy}}},
		{errorsAreRetried, plan{}, []event{attempt, {Kind: resultRow, State: failed, Code: codeBusy}}},
		{resultHookCommitsOnce, plan{}, []event{doneResult, doneResult}},
		{resultHookCommitsOnce, plan{}, []event{doneResult, second, {Kind: callCommitted, Token: "b"}}},
		{abortHookCommitsOnce, plan{}, []event{attempt}},
		{abortHookCommitsOnce, plan{}, []event{attempt, abort, abort}},
		{abortHookCommitsOnce, plan{}, []event{attempt, effect, abort}},
		{abortFollowsAttempts, plan{}, []event{attempt, {Kind: abortStarted}, {Kind: attemptReturned}}},
		{compensationCommitsOnce, plan{}, []event{second, childEffect}},
		{compensationCommitsOnce, plan{}, []event{second, childEffect, compensation, compensation}},
		{compensationCommitsOnce, plan{}, []event{second, childEffect, effect, compensation}},
		{disableCancelHolds, plan{}, []event{{Kind: cancelDisabled}, {Kind: cancelRow}, cancelledResult}},
		{stepIsSaved, plan{}, []event{attempt, {Kind: stepReturned}, attempt, {Kind: stepExecuted}}},
		{stepIsSaved, plan{}, []event{attempt, {Kind: stepReturned}, attempt, {Kind: stepReturned, Value: "another result"}}},
		{runKeyIsStable, plan{}, []event{attempt, {Kind: abortStarted, Value: "another key"}}},
		{callIDIsUnique, plan{}, []event{{Kind: attemptStarted, CallID: otherID}}},
		{nothingIsEarly, timer, []event{fire}},
		{nothingIsEarly, plan{Delay: time.Second}, []event{attempt}},
		{nothingIsEarly, plan{Sleep: time.Second}, []event{attempt, {Kind: sleepReturned}}},
		{timerFiresOnce, timer, []event{fire, fire}},
		{timerFiresOnce, timer, []event{{Kind: cancelRow, Stopped: true}, fire}},
		{deadlineCancels, plan{Timeout: time.Second}, []event{{Kind: resultRow, State: cancelled, Code: callkernel.CodeDeadlineExceeded}}},
		{deadlineCancels, plan{Timeout: time.Second, Sleep: overdueSleep}, []event{doneResult}},
		{idempotencyKeyHolds, plan{}, []event{{Kind: callResubmitted, CallID: otherID}}},
		{idempotencyKeyHolds, plan{}, []event{{Kind: keyReused}}},
		{orderingKeyHolds, plan{OrderingKey: "k"}, []event{
			attempt, planOrderedCall("b", ""), {Kind: callRow, Token: "b"}, {Kind: attemptStarted, Token: "b"}, effect,
		}},
		{routingKeyHolds, plan{RoutingKey: "k"}, []event{attempt, second, {Kind: attemptStarted, Token: "b"}}},
	}
}

func listDataCases() []violationCase {
	var (
		hash       = (&plan{Token: "a", Kind: longCall}).buildRequest().computeHash()
		attempt    = event{Kind: attemptStarted, Method: "ledger.long", Caller: "caller", RequestHash: hash}
		ownAttempt = attempt
		unknown    = event{Kind: cancelProbed, Code: callkernel.CodeUnknownCall}
		exit       = event{Kind: functionExited, Token: "-"}
	)
	ownAttempt.Metadata = map[string]string{tokenMetadataKey: "a"}
	startAttempt := func(number int) event { return event{Kind: attemptStarted, Attempt: number} }
	return []violationCase{
		{uncommittedCancelIsUnknown, plan{}, []event{unknown, {Kind: cancelProbed}}},
		{uncommittedCancelIsUnknown, plan{}, []event{{Kind: cancelRow}, {Kind: cancelProbed}, {Kind: cancelProbed, Value: rolledBackValue}}},
		{exitFailsOnlyItsFunction, plan{}, []event{{Kind: callRolledBack, Code: callkernel.CodePanic}}},
		{errorsAreRetried, plan{Kind: shortCall}, []event{
			{Kind: resultRow, State: failed, Code: callkernel.CodePanic},
			startAttempt(1), exit, startAttempt(1), startAttempt(2), startAttempt(3), startAttempt(4), startAttempt(4),
		}},
		{dataBelongsToCall, plan{}, []event{ownAttempt, attempt}},
		{dataBelongsToCall, plan{}, []event{{Kind: resultRow, RequestHash: hash}, {Kind: resultRow}}},
		{dataBelongsToCall, plan{}, []event{{Kind: statusPolled, Method: "ledger.long"}, {Kind: statusPolled, Method: "ledger.short"}}},
		{dataBelongsToCall, plan{}, []event{{Kind: waitReturned, Code: codeBusy, Message: "a"}, {Kind: waitReturned, Code: codeBusy, Message: "b"}}},
		{storedPayloadsAreIntact, plan{}, []event{{Kind: resultRead, RequestHash: hash}, {Kind: resultRead}}},
		{storedPayloadsAreIntact, plan{}, []event{{Kind: resultRead, RequestHash: hash}, {Kind: resultRow, Value: "another response"}}},
		{pollsAreConsistent, plan{}, []event{{Kind: statusPolled, Revision: 2}, {Kind: statusPolled, Revision: 1}}},
		{pollsAreConsistent, plan{}, []event{{Kind: statusPolled, State: done}, {Kind: statusSeen, State: failed}}},
		{followUpIsPartOfEffect, plan{}, []event{attempt, planOrderedCall("a/follow-up", ""), {Kind: effectRow}}},
		{followUpIsPartOfEffect, plan{}, []event{attempt, planOrderedCall("a/follow-up", ""), {Kind: effectRow, Token: "a/follow-up"}}},
		{expiredAttemptIsFenced, plan{}, []event{attempt, {Kind: attemptExpired, Attempt: 1}, {Kind: effectRow, Attempt: 1}}},
	}
}

func planOrderedCall(token, parent string) event {
	return event{Kind: callPlanned, Token: token, Plan: &plan{Token: token, Parent: parent, OrderingKey: "k", ChildCount: 2}}
}

func listOrderingCases() []violationCase {
	start := func(token string) event { return event{Kind: attemptStarted, Token: token} }
	commit := func(token string) event { return event{Kind: callCommitted, Token: token} }
	root, child := plan{OrderingKey: "k", ChildCount: 2}, planOrderedCall("a/0", "a")
	deadlock := event{Kind: resultRow, Token: "a/0", State: failed, Code: callkernel.CodeDeadlock}
	crossingChild := planOrderedCall("b/0", "b")
	crossingChild.Plan.OrderingKey = "other"
	return []violationCase{
		{orderingKeyHolds, root, []event{start("a"), child, commit("a/0"), planOrderedCall("a/1", "a"), start("a/1"), start("a/0")}},
		{orderingKeyHolds, root, []event{
			planOrderedCall("b", ""), {Kind: callRow, Token: "b"}, planOrderedCall("c", ""), commit("c"), start("c"), start("b"),
		}},
		{descendantJoinsOrder, root, []event{start("a"), planOrderedCall("b", ""), commit("b"), child, start("a/0"), start("b"), start("a/0")}},
		{methodWaitCycleEnds, plan{OrderingKey: "k", ChildCount: 2, UsesMethodWait: true}, []event{start("a"), child, commit("a/0")}},
		{deadlockNeedsCycle, root, []event{start("a"), planOrderedCall("b", ""), child, deadlock}},
		{deadlockNeedsCycle, plan{ChildCount: 2}, []event{start("a"), planOrderedCall("b", ""), start("b"), child, deadlock}},
		{deadlockNeedsCycle, plan{OrderingKey: "other", ChildCount: 2}, []event{
			start("a"), planOrderedCall("b", ""), start("b"), child, crossingChild, deadlock, start("a/0"),
		}},
	}
}

func listDeploymentCases() []violationCase {
	var (
		removal             = event{Kind: faultStarted, Token: "-", Value: removalFaultName}
		upgrade             = event{Kind: faultStarted, Token: "-", Value: upgradeFaultName}
		drained             = event{Kind: drainFinished, Token: "-"}
		attempt, oldAttempt = event{Kind: attemptStarted}, event{Kind: attemptStarted, IsOldRelease: true}
		other               = event{Kind: callPlanned, Token: "b", Plan: &plan{Token: "b", Parent: "a", RoutingKey: "k"}}
	)
	return []violationCase{
		{unreachableCallWaits, plan{Kind: shortCall}, []event{attempt, {Kind: attemptStarted, Instance: "other"}}},
		{unreachableCallWaits, plan{Kind: shortCall}, []event{
			attempt, removal, {Kind: processStarted, Token: "-"}, {Kind: attemptStarted, Instance: "other"},
			drained, {Kind: instanceAdded, Token: "-"}, {Kind: fireRow, Token: "-"},
		}},
		{unreachableCallWaits, plan{Kind: shortCall}, []event{
			attempt, removal, drained, {Kind: instanceAdded, Token: "-"}, {Kind: attemptStarted, Instance: "other"},
		}},
		{drainEndsOwnWork, plan{}, []event{removal, drained, {Kind: resultRow}}},
		{removalStrandsNothing, plan{}, []event{removal, drained, other, {Kind: attemptStarted, Token: "b"}}},
		{removalStrandsNothing, plan{}, []event{removal, drained, {Kind: instanceRemoved, Token: "-", Value: "1 bound call"}}},
		{shardMoveIsRefused, plan{}, []event{{Kind: moveAttempted, Token: "-", Value: "Drain returns <nil>"}}},
		{routingKeyHolds, plan{RoutingKey: "k"}, []event{
			attempt, removal, drained, {Kind: instanceRemoved, Token: "-"},
			other, {Kind: attemptStarted, Token: "b", Instance: "other"},
		}},
		// Call "a" has no final status, which counts once a clock step or both releases have affected it.
		{clockStepIsHarmless, plan{}, []event{{Kind: clockStepped, Token: "-"}, {Kind: resultRow}}},
		{oldReleaseCallsNew, plan{}, []event{upgrade, attempt, {Kind: resultRow, IsOldRelease: true}}},
		{newReleaseCallsOld, plan{}, []event{upgrade, oldAttempt}},
		{upgradeContinuesCalls, plan{}, []event{upgrade, {Kind: callCommitted, IsOldRelease: true}, {Kind: resultRow}}},
		{upgradeContinuesRuns, plan{}, []event{upgrade, oldAttempt, attempt}},
		{upgradeKeepsCancelIDs, plan{}, []event{upgrade, {Kind: cancelRow, IsOldRelease: true}, {Kind: cancelAnswered}}},
		{downgradeIsRefused, plan{}, []event{upgrade, {Kind: downgradeStarted, Token: "-"}, {Kind: instanceStopped, Token: "-"}}},
	}
}

func listOptionCases() []violationCase {
	var (
		child     = event{Kind: callPlanned, Token: "b", Plan: &plan{Token: "b", Parent: "a", IsDetached: true, SameInstanceAs: "a"}}
		effect    = event{Kind: effectRow, Instance: "callee"}
		result    = event{Kind: resultRow, State: done}
		retention = event{Kind: faultStarted, Token: "-", Value: retentionFaultName}
		expired   = event{Kind: lookupExpired, Retention: time.Millisecond}
	)
	return []violationCase{
		{detachedChildContinues, plan{}, []event{child, effect, {Kind: resultRow, Token: "b", State: cancelled, Code: callkernel.CodeCancelled}}},
		{sameInstanceHolds, plan{}, []event{effect, child, {Kind: attemptStarted, Token: "b", Instance: "callee"}, {Kind: attemptStarted, Token: "b"}}},
		{concurrencyLimitHolds, plan{}, []event{
			{Kind: attemptStarted}, {Kind: workStarted, WorkingCount: concurrencyLimit}, {Kind: workStarted, WorkingCount: concurrencyLimit + 1},
		}},
		{onlyFinishedCallExpires, plan{}, []event{retention, expired}},
		{onlyFinishedCallExpires, plan{Kind: timerCall}, []event{retention, {Kind: cancelRow}, expired}},
		{onlyFinishedCallExpires, plan{}, []event{retention, result, expired, {Kind: lookupFailed, Code: callkernel.CodeUnknownCall}}},
		{onlyFinishedCallExpires, plan{}, []event{retention, result, expired, {Kind: statusSeen, Process: 2, State: done}}},
		{retentionIsKept, plan{}, []event{retention, result, {Kind: lookupExpired, Retention: time.Second}}},
		{cancelIsAnswered, plan{}, []event{
			retention, {Kind: cancelRow}, {Kind: resultRow, State: cancelled, Code: callkernel.CodeCancelled}, expired, {Kind: cancelAnswered},
		}},
	}
}

// listRejectionCases varies a short handler that a Goexit rolled back, and that ran elsewhere after a shutdown.
func listRejectionCases() []violationCase {
	var (
		short                  = plan{Kind: shortCall}
		first, other           = event{Kind: attemptStarted, Attempt: 1}, event{Kind: attemptStarted, Attempt: 1, Instance: "other"}
		exit, shutdown         = event{Kind: functionExited, Token: "-"}, event{Kind: shutdownSignaled, Token: "-"}
		restart, laterShutdown = event{Kind: processStarted, Token: "-"}, event{Kind: shutdownSignaled, Token: "-", Process: 9}
	)
	return []violationCase{
		{unreachableCallWaits, short, []event{first, exit, shutdown, other, {Kind: attemptStarted, Instance: "third"}}},
		{unreachableCallWaits, short, []event{first, restart, laterShutdown, other, {Kind: attemptStarted, Instance: "third"}}},
		{unreachableCallWaits, short, []event{first, restart, other}},
		{unreachableCallWaits, short, []event{first, {Kind: fireRow, Token: "-"}, restart, laterShutdown, other}},
		{unreachableCallWaits, short, []event{first, exit, other}},
		{unreachableCallWaits, short, []event{first, shutdown, other}},
		{unreachableCallWaits, short, []event{exit, first, shutdown, other}},
		{unreachableCallWaits, short, []event{first, {Kind: fireRow, Token: "-"}, exit, shutdown, other}},
		{unreachableCallWaits, short, []event{first, {Kind: attemptStarted, Attempt: 2}, exit, shutdown, other}},
		{unreachableCallWaits, plan{}, []event{first, exit, shutdown, other}},
	}
}

func listKeyCases() []violationCase {
	var (
		retention = event{Kind: faultStarted, Token: "-", Value: retentionFaultName}
		upgrade   = event{Kind: faultStarted, Token: "-", Value: upgradeFaultName}
	)
	buildProbe := func(keyRetention time.Duration, probe keyProbe) event {
		probe.KeyCount = 2
		return event{Kind: keysProbed, Token: "-", Probe: &probe, Retention: keyRetention}
	}
	// loseKey returns a probe that finds both keys, and one that finds only one.
	loseKey := func(keyRetention time.Duration, probe keyProbe) []event {
		complete, incomplete := buildProbe(keyRetention, probe), buildProbe(keyRetention, probe)
		complete.Probe.KeptCount, incomplete.Probe.KeptCount = 2, 1
		return []event{complete, incomplete}
	}
	return []violationCase{
		{idempotencyKeyHolds, plan{}, []event{{Kind: keysRefused, Token: "-"}}},
		{idempotencyKeyHolds, plan{}, []event{buildProbe(0, keyProbe{ExpiredCount: 2})}},
		{keySurvivesRestart, plan{}, loseKey(0, keyProbe{IsAfterRestart: true})},
		{indexedKeyHolds, plan{}, loseKey(0, keyProbe{NewerKeyCount: replayedKeyCount})},
		{upgradeKeepsKeys, plan{}, append([]event{upgrade}, loseKey(0, keyProbe{IsFromOldRelease: true})...)},
		{keyLastsWithRecord, plan{}, append([]event{retention}, loseKey(time.Second, keyProbe{Age: time.Second})...)},
		{keyRetentionIsKept, plan{}, []event{
			retention, buildProbe(time.Second, keyProbe{ExpiredCount: 2, Age: time.Second}), buildProbe(time.Second, keyProbe{ExpiredCount: 2}),
		}},
	}
}

func TestCheckerReportsEachViolation(t *testing.T) {
	covered := map[promise]bool{}
	cases := slices.Concat(listViolationCases(t), listDataCases(), listOrderingCases(), listDeploymentCases(), listOptionCases(),
		listKeyCases(), listRejectionCases(), listRegisterCases(), listReplicaCases(t), listWorkflowCases(), listOperationCases(),
		listEarlyResultCases())
	for _, c := range cases {
		covered[c.violated] = true
		t.Run(promiseTexts[c.violated], func(t *testing.T) {
			require.Empty(t, checkEvents(c.plan, c.events[:len(c.events)-1]...).verdicts[c.violated].violations)
			require.NotEmpty(t, checkEvents(c.plan, c.events...).verdicts[c.violated].violations)
		})
	}
	require.Len(t, covered, int(promiseCount))
}

func TestUntestedOrViolatedPromiseFailsRun(t *testing.T) {
	r := report{faultCounts: map[string]int{upgradeFaultName: 1}, topology: failoverTopology}
	for tested := range promiseCount {
		require.Error(t, r.printVerdicts(io.Discard))
		r.observe(tested, "a", true)
	}
	require.NoError(t, r.printVerdicts(io.Discard))

	r.observe(callEnds, "stuck-call", false)
	var output strings.Builder
	require.Error(t, r.printVerdicts(&output))
	require.Contains(t, output.String(), "stuck-call")
}
