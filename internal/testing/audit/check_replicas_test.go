package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

var (
	failoverRun = event{Kind: runStarted, Token: "-", Value: string(failoverTopology)}
	// recordStart is before the first event of checkEvents, and recordEnd after its last.
	recordStart, recordEnd = time.UnixMilli(-1), time.UnixMilli(1000)
)

func buildTakeover(process, schemaVersion int) event {
	return event{Kind: instanceTakenOver, Token: "-", Node: "node", Process: process, Attempt: schemaVersion}
}

// buildAccess returns an operation that began at the event with sinceIndex, and read value.
func buildAccess(kind eventKind, token string, mode accessMode, sinceIndex int64, value string) event {
	return event{Kind: kind, Token: token, Access: &registerAccess{Mode: mode}, Since: time.UnixMilli(sinceIndex), Value: value}
}

func buildFailedSwap(code callkernel.Code) event {
	return event{Kind: registerAccessed, Token: "w", Node: "node", Access: &registerAccess{Mode: swapAccess, HasFailed: true}, Code: code}
}

func listRegisterCases() []violationCase {
	var (
		row, swap = buildAccess(registerRow, "w", swapAccess, 0, ""), buildAccess(registerAccessed, "w", swapAccess, 0, "")
		// The swap returns at index 5, so only the first of these overlaps it.
		concurrentView, staleView = buildAccess(registerAccessed, "r", viewAccess, 4, ""), buildAccess(registerAccessed, "r", viewAccess, 6, "")
		freshView                 = buildAccess(registerAccessed, "r", viewAccess, 4, "w")
		fullDisk                  = event{Kind: faultStarted, Token: "-", Instance: "node", Value: fullDiskFaultName}
	)
	return []violationCase{
		{registersAreLinearizable, plan{}, []event{failoverRun, row, swap, concurrentView, staleView}},
		{registersAreLinearizable, plan{}, []event{failoverRun, row, swap, buildAccess(registerAccessed, "r", emptyUpdateAccess, 6, "")}},
		// A read of a swap that never committed, a swap that is seen and then lost, and a lost update.
		{registersAreLinearizable, plan{}, []event{failoverRun, buildFailedSwap(callkernel.CodeCommitUnknown), freshView}},
		{registersAreLinearizable, plan{}, []event{failoverRun, row, freshView, concurrentView, staleView}},
		{registersAreLinearizable, plan{}, []event{failoverRun, row, swap, buildAccess(registerRow, "x", swapAccess, 0, "")}},
		{failedUpdatesAreLinearizable, plan{}, []event{failoverRun, row, swap, buildAccess(registerAccessed, "r", failedUpdateAccess, 6, "")}},
		{commitIsSaved, plan{}, []event{failoverRun, swap}},
		{replicaLossKeepsCommits, plan{}, []event{failoverRun, swap, {Kind: replicaLost, Token: "-"}}},
		{movedCommitsNothing, plan{}, []event{failoverRun, buildFailedSwap(callkernel.CodeMoved), row}},
		{fullDiskCommitsNothing, plan{}, []event{buildFailedSwap(callkernel.CodeDiskFull), row}},
		{rollbackLeavesNothing, plan{}, []event{buildFailedSwap(""), row}},
		{unknownCommitIsAtomic, plan{}, []event{failoverRun, buildFailedSwap(callkernel.CodeCommitUnknown)}},
		{exitFailsOnlyItsFunction, plan{}, []event{buildFailedSwap(callkernel.CodeDiskFull)}},
		{exitFailsOnlyItsFunction, plan{}, []event{fullDisk, buildFailedSwap(callkernel.CodeDiskFull), buildFailedSwap(callkernel.CodeCorrupt)}},
		{deposedLeaderAnswersNothing, plan{}, []event{failoverRun, buildTakeover(2, 0), concurrentView, staleView}},
		{deposedLeaderStops, plan{}, []event{
			failoverRun, buildTakeover(2, 0), {Kind: stepExecuted, Process: 1}, {Kind: stepExecuted, Process: 1, Time: recordEnd.Add(deposedTimeout)},
		}},
	}
}

func listReplicaCases(t *testing.T) []violationCase {
	otherID, err := callkernel.ParseCallID("546da32f94b71780-6")
	require.NoError(t, err)
	buildStatus := func(process int, since time.Time, revision uint64, state callkernel.State) event {
		return event{Kind: statusSeen, Process: process, Since: since, Revision: revision, State: state}
	}
	buildWaits := func(condition waitCondition) []event {
		ended := event{Kind: waitEnded, Token: "-", Value: string(condition)}
		timedOut := ended
		timedOut.Message = "timeout"
		return []event{failoverRun, ended, timedOut}
	}
	var (
		onNode             = event{Kind: attemptStarted, Instance: "callee", Node: "node", Caller: "caller"}
		elsewhere          = event{Kind: attemptStarted, Instance: "other", Node: "node-2"}
		running, submitted = callkernel.StateRunning, plan{IsSubmitted: true}
		final, result      = buildStatus(2, recordStart, 3, done), event{Kind: resultRow, State: done}
	)
	return []violationCase{
		{revisionsSurviveRestart, plan{}, []event{failoverRun, final, buildStatus(1, recordStart, 2, running), buildStatus(3, recordEnd, 2, running)}},
		{revisionsSurviveRestart, plan{}, []event{failoverRun, final, buildStatus(1, recordStart, 3, running)}},
		{revisionsIncrease, plan{}, []event{failoverRun, final, final}},
		{finalStateIsImmutable, plan{}, []event{failoverRun, final, buildStatus(1, recordStart, 2, failed)}},
		{finalStateIsImmutable, plan{}, []event{failoverRun, final, buildStatus(1, recordStart, 4, running)}},
		{nothingIsInDoubt, plan{}, []event{failoverRun, buildStatus(1, recordStart, 1, callkernel.StateInDoubt)}},
		{replicaLossKeepsCommits, plan{}, []event{failoverRun, result, {Kind: replicaLost, Token: "-"}}},
		{movedCommitsNothing, plan{}, []event{failoverRun, {Kind: callRolledBack, Code: callkernel.CodeMoved}}},
		{exitFailsOnlyItsFunction, plan{}, []event{
			{Kind: callRolledBack, Code: callkernel.CodeMoved, Node: "node"}, {Kind: callRolledBack, Code: callkernel.CodeMoved},
		}},
		{unknownCommitIsAtomic, plan{}, []event{failoverRun, {Kind: commitUnknown, Stopped: true}}},
		{unknownCommitIsAtomic, plan{}, []event{failoverRun, result, {Kind: commitUnknown, Stopped: true}, {Kind: commitUnknown}}},
		{olderSchemaNeverRuns, plan{}, []event{failoverRun, buildTakeover(1, 0), buildTakeover(2, 1), buildTakeover(3, 0)}},
		{commitIsSaved, plan{}, []event{failoverRun, buildTakeover(1, 0), buildTakeover(1, 0)}},
		{submissionMakesOneCall, submitted, []event{failoverRun, result, result}},
		{submissionMakesOneCall, submitted, []event{failoverRun, result, {Kind: callCommitted, CallID: otherID}}},
		// Only an execution on a deposed leader may follow the abort hook.
		{abortFollowsAttempts, plan{}, []event{
			failoverRun, buildTakeover(2, 0), {Kind: abortStarted, Process: 2}, {Kind: attemptReturned, Process: 1}, {Kind: attemptReturned, Process: 2},
		}},
		{unreachableCallWaits, plan{Kind: shortCall}, []event{failoverRun, onNode, elsewhere}},
		{unreachableCallWaits, plan{Kind: shortCall}, []event{
			failoverRun, {Kind: shutdownSignaled, Token: "-", Instance: "node"}, onNode, elsewhere, {Kind: abortRow, Instance: "callee"},
		}},
		{copiesAreRestored, plan{}, buildWaits(copiesCondition)},
		{minorityOutageIsTolerated, plan{}, buildWaits(outageCondition)},
		{handshakeOverloadEnds, plan{}, buildWaits(reconnectCondition)},
	}
}
