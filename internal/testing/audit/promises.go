package main

import (
	"fmt"
	"io"
	"time"
)

type promise int

const (
	commitIsSaved promise = iota
	doneHasOneEffect
	unsuccessfulHasNoEffect
	rollbackLeavesNothing
	callEnds
	finalStateIsImmutable
	observersAgree
	cancelStops
	cancelFindsFinished
	cancelIsAnswered
	revisionsIncrease
	revisionsSurviveRestart
	unreachableCallWaits
	powerLossKeepsCommits
	oldDatabaseIsFenced
	lossCausesNoDuplicate
	doubtNeedsLoss
	recoveryListsLosses
	restartNeedsNoOperator
	outcomeHasCause
	errorsAreRetried
	resultHookCommitsOnce
	abortHookCommitsOnce
	abortFollowsAttempts
	compensationCommitsOnce
	disableCancelHolds
	stepIsSaved
	runKeyIsStable
	callIDIsUnique
	nothingIsEarly
	timerFiresOnce
	deadlineCancels
	idempotencyKeyHolds
	orderingKeyHolds
	routingKeyHolds
	descendantJoinsOrder
	deadlockNeedsCycle
	uncommittedCancelIsUnknown
	exitFailsOnlyItsFunction
	dataBelongsToCall
	pollsAreConsistent
	followUpIsPartOfEffect
	expiredAttemptIsFenced
	drainEndsOwnWork
	removalStrandsNothing
	shardMoveIsRefused
	detachedChildContinues
	sameInstanceHolds
	concurrencyLimitHolds
	storedPayloadsAreIntact
	methodWaitCycleEnds
	keySurvivesRestart
	indexedKeyHolds
	keyRetentionIsKept
	keyLastsWithRecord
	onlyFinishedCallExpires
	retentionIsKept
	clockStepIsHarmless
	fullDiskCommitsNothing
	handshakeOverloadEnds
	// These apply only to a replicated topology.
	replicaLossKeepsCommits
	nothingIsInDoubt
	copiesAreRestored
	minorityOutageIsTolerated
	unknownCommitIsAtomic
	registersAreLinearizable
	failedUpdatesAreLinearizable
	queriesAreLinearizable
	signalsArriveInOrder
	selectionIsSaved
	tickFiresOnce
	uniqueTimerHolds
	redriveContinuesRun
	searchFindsCalls
	crashesDoNotStall
	waitIsFinalRevision
	takeoverKeepsReturnedWait
	// These apply only to failoverTopology.
	movedCommitsNothing
	deposedLeaderAnswersNothing
	deposedLeaderStops
	olderSchemaNeverRuns
	submissionMakesOneCall
	readinessPermitsReplacement
	shutdownReleasesDisk
	serviceFormsOnce
	// The remaining promises apply only to a run with an upgrade.
	oldReleaseCallsNew
	newReleaseCallsOld
	upgradeContinuesCalls
	upgradeContinuesRuns
	upgradeKeepsCancelIDs
	upgradeKeepsKeys
	downgradeIsRefused
	promiseCount
)

var promiseTexts = [promiseCount]string{
	commitIsSaved:                "G1 a committed call is saved with its transaction's rows",
	doneHasOneEffect:             "G1 a done call has exactly one effect, whose response it returns",
	unsuccessfulHasNoEffect:      "G1 a failed or cancelled call has no effect",
	rollbackLeavesNothing:        "G1 an error from Update means that nothing was saved or sent",
	callEnds:                     "G2 every call reaches a final state",
	finalStateIsImmutable:        "G2 a final state never changes",
	observersAgree:               "G2 status, Wait, OnResult and the callee agree",
	cancelStops:                  "G3 at most one cancel reports stopped, and then there is no effect",
	cancelFindsFinished:          "G3 any other cancel reports the final state",
	cancelIsAnswered:             "G3 a committed cancel has one outcome, also after a restart",
	revisionsIncrease:            "G4 a watch yields increasing revisions",
	revisionsSurviveRestart:      "G4 no restart, power loss or recovery lowers or reuses a revision",
	unreachableCallWaits:         "G5 a call to an unreachable instance waits, and runs on one instance",
	powerLossKeepsCommits:        "G7 what was acknowledged just before a power loss survives it",
	oldDatabaseIsFenced:          "G8 an old or empty database is fenced, and runs and answers nothing",
	lossCausesNoDuplicate:        "G8 a lost disk causes no second effect",
	doubtNeedsLoss:               "G8 only a lost disk puts a call in doubt",
	recoveryListsLosses:          "recovery lists every lost effect and every lost call that took effect",
	restartNeedsNoOperator:       "no other fault fences or stops an instance",
	outcomeHasCause:              "a call fails or is cancelled only for its own cause, with that code",
	errorsAreRetried:             "an error is retried up to MaxAttempts",
	resultHookCommitsOnce:        "OnResult commits exactly once",
	abortHookCommitsOnce:         "OnAbort commits once for a started run that is not done, else never",
	abortFollowsAttempts:         "OnAbort starts after the last attempt has returned",
	compensationCommitsOnce:      "OnCompensate commits once for a done child of an aborted parent, else never",
	disableCancelHolds:           "no cancel or deadline stops a call after DisableCancel",
	stepIsSaved:                  "a saved step keeps its result and does not run again",
	runKeyIsStable:               "Run.IdempotencyKey is the same in every attempt and in OnAbort",
	callIDIsUnique:               "a call or child has one id in every attempt, and no other call has it",
	nothingIsEarly:               "no sleep, delayed call or timer ends early",
	timerFiresOnce:               "a timer fires exactly once unless its cancel reported stopped",
	deadlineCancels:              "a deadline cancels a call, and not before its time",
	idempotencyKeyHolds:          "an idempotency key returns the first call, or a conflict",
	orderingKeyHolds:             "calls with one ordering key run one after another",
	routingKeyHolds:              "a routing key always reaches the same instance",
	descendantJoinsOrder:         "a descendant with its ancestor's ordering key runs as part of that call",
	deadlockNeedsCycle:           "ErrDeadlock needs a cycle through another call's ordering key or Method.Wait",
	uncommittedCancelIsUnknown:   "the id of a cancel that did not commit stays unknown",
	exitFailsOnlyItsFunction:     "Update returns the error, panic or Goexit of its own function only",
	dataBelongsToCall:            "ids, requests, metadata and error messages belong to their call",
	pollsAreConsistent:           "G4 lookups under ending contexts see no revision decrease or change",
	followUpIsPartOfEffect:       "a call on a handler's Tx exists if and only if the effect does",
	expiredAttemptIsFenced:       "an attempt that timed out commits nothing",
	drainEndsOwnWork:             "Drain returns after the instance's calls, timers and hooks have ended",
	removalStrandsNothing:        "after Drain, the instance runs nothing and no peer depends on it",
	shardMoveIsRefused:           "a node refuses a directory that moves its shards, and the drain of their owner",
	detachedChildContinues:       "a detached child continues when its parent ends",
	sameInstanceHolds:            "WithSameInstanceAs reaches only the instance of the earlier call",
	concurrencyLimitHolds:        "no more attempts work at once than WithConcurrencyLimit allows",
	storedPayloadsAreIntact:      "GetResult returns the stored request and response unchanged",
	methodWaitCycleEnds:          "a cycle through Method.Wait and an ordering key ends with ErrDeadlock",
	keySurvivesRestart:           "a batch of idempotency keys holds after a restart, power loss or recovery",
	indexedKeyHolds:              "a batch of idempotency keys holds after 65,536 newer keys",
	keyRetentionIsKept:           "no idempotency key expires before IdempotencyKeyRetention has ended",
	keyLastsWithRecord:           "an idempotency key lasts as long as its call's record",
	onlyFinishedCallExpires:      "only a finished call expires, and every later lookup says expired",
	retentionIsKept:              "no call expires before its retention has ended",
	clockStepIsHarmless:          "G6 a call that is open during a clock step keeps every promise",
	fullDiskCommitsNothing:       "ErrDiskFull means that nothing was committed",
	handshakeOverloadEnds:        "peers reconnect to a node that is overloaded with handshakes",
	replicaLossKeepsCommits:      "G9 what was acknowledged just before a disk was lost, rolled back or damaged survives it",
	nothingIsInDoubt:             "G8 no call is in doubt while a majority of the replicas survives",
	copiesAreRestored:            "G9 every instance returns to its number of current copies without an operator",
	minorityOutageIsTolerated:    "instances commit while one node is down or paused; under OpenNode, its own too",
	unknownCommitIsAtomic:        "ErrCommitUnknown needs an ended context or kernel, and the call exists if its row does",
	registersAreLinearizable:     "G7 writes, Views and Updates that write nothing are linearizable",
	failedUpdatesAreLinearizable: "G7 so are Updates whose function returns an error",
	queriesAreLinearizable:       "so are queries, which fail only at their deadline",
	signalsArriveInOrder:         "a handler receives exactly the committed signals, once and in order",
	selectionIsSaved:             "every attempt gets the same result of Select",
	tickFiresOnce:                "each tick of a schedule with FireAllMissed has exactly one effect",
	uniqueTimerHolds:             "a unique key has one pending timer, which fires once",
	redriveContinuesRun:          "a failed call has one re-drive, which keeps its step and repeats no child",
	searchFindsCalls:             "FindCalls yields exactly a call and its re-drive for their label",
	waitIsFinalRevision:          "G4 no read shows a call as open once its Wait has returned",
	takeoverKeepsReturnedWait:    "G4 nor does a read in the next process, whether or not the outcome was committed",
	movedCommitsNothing:          "ErrMoved means that nothing was committed",
	deposedLeaderAnswersNothing:  "G4 a kernel answers no read or write that begins after its successor's first commit",
	deposedLeaderStops:           "a deposed leader executes no handler 2 s after it could have noticed",
	olderSchemaNeverRuns:         "a node with a lower SchemaVersion never runs the instance",
	submissionMakesOneCall:       "Submit at any nodes, and again later, makes exactly one call",
	crashesDoNotStall:            "G11 an instance commits within 2 s once a majority of its crashed processes runs",
	readinessPermitsReplacement:  "G10 every host can be replaced with an empty one as soon as all nodes are ready",
	shutdownReleasesDisk:         "G10 nodes can leave together, and lose each disk for which Shutdown returns nil",
	serviceFormsOnce:             "G10 a start, and init, with a partial directory or DNS answer creates no instance",
	oldReleaseCallsNew:           "upgrade: a call from the old release to the new keeps every promise",
	newReleaseCallsOld:           "upgrade: a call from the new release to the old keeps every promise",
	upgradeContinuesCalls:        "upgrade: open calls and timers continue",
	upgradeContinuesRuns:         "upgrade: open runs continue",
	upgradeKeepsCancelIDs:        "upgrade: a stored cancel id keeps its outcome",
	upgradeKeepsKeys:             "upgrade: a batch of idempotency keys of the old release holds",
	downgradeIsRefused:           "upgrade: the old release refuses a migrated database",
}

const (
	maxPrintedViolations  = 5
	clockStepFaultName    = "clock_step"
	departureFaultName    = "leave_together"
	partialStartFaultName = "partial_start"
	replacementFaultName  = "replace_when_ready"
	fullDiskFaultName     = "full_disk"
	partitionFaultName    = "partition"
	removalFaultName      = "removal"
	retentionFaultName    = "short_retention"
	upgradeFaultName      = "upgrade"
)

type verdict struct {
	observationCount int
	// violations holds the token of the call, or the name of the instance, for each violation.
	violations []string
}

type report struct {
	verdicts       [promiseCount]verdict
	violationCount int
	callCount      int
	// resubmittedKeyCount sums the keys of all probes of batches.
	resubmittedKeyCount int
	faultCounts         map[string]int
	topology            topology
	maxResumptionDelay  time.Duration
}

// isApplicable reports whether a run with r.faultCounts has to keep the promise.
func (r *report) isApplicable(tested promise) bool {
	stepsClocks, hasShortRetention := r.faultCounts[clockStepFaultName] > 0, r.faultCounts[retentionFaultName] > 0
	switch tested {
	case nothingIsEarly, deadlineCancels:
		return !stepsClocks
	case clockStepIsHarmless:
		return stepsClocks
	case oldDatabaseIsFenced, lossCausesNoDuplicate, doubtNeedsLoss, recoveryListsLosses:
		return !hasShortRetention && !r.topology.isReplicated()
	case indexedKeyHolds:
		return !hasShortRetention
	case drainEndsOwnWork, removalStrandsNothing, shardMoveIsRefused:
		return r.topology != failoverTopology
	case replicaLossKeepsCommits, nothingIsInDoubt, copiesAreRestored, minorityOutageIsTolerated, unknownCommitIsAtomic,
		registersAreLinearizable, failedUpdatesAreLinearizable, queriesAreLinearizable, signalsArriveInOrder, selectionIsSaved,
		tickFiresOnce, uniqueTimerHolds, redriveContinuesRun, crashesDoNotStall, waitIsFinalRevision, takeoverKeepsReturnedWait:
		return r.topology.isReplicated()
	case searchFindsCalls:
		return r.topology.isReplicated() && !hasShortRetention
	case movedCommitsNothing, deposedLeaderAnswersNothing, deposedLeaderStops, olderSchemaNeverRuns, readinessPermitsReplacement:
		return r.topology == failoverTopology
	case shutdownReleasesDisk, serviceFormsOnce:
		return r.topology == failoverTopology && r.faultCounts[upgradeFaultName] == 0
	case submissionMakesOneCall:
		return r.topology == failoverTopology && !hasShortRetention
	case onlyFinishedCallExpires, keyLastsWithRecord:
		return hasShortRetention
	case retentionIsKept, keyRetentionIsKept:
		return hasShortRetention && !stepsClocks
	}
	return tested < oldReleaseCallsNew || r.faultCounts[upgradeFaultName] > 0
}

func (r *report) observe(tested promise, subject string, holds bool) {
	if !r.isApplicable(tested) {
		return
	}
	r.verdicts[tested].observationCount++
	if !holds {
		r.violationCount++
		r.verdicts[tested].violations = append(r.verdicts[tested].violations, subject)
	}
}

// printVerdicts returns an error if a promise was violated or never tested.
func (r *report) printVerdicts(output io.Writer) error {
	fmt.Fprintf(output, "%d calls and timers; %d keys resubmitted in batches; faults: %v\n", r.callCount, r.resubmittedKeyCount, r.faultCounts)
	if r.isApplicable(crashesDoNotStall) {
		fmt.Fprintln(output, "longest resumption after crashes:", r.maxResumptionDelay.Round(time.Millisecond))
	}
	fmt.Fprintln(output, "verdict  observations violations promise")
	failureCount := 0
	for index, v := range r.verdicts {
		if !r.isApplicable(promise(index)) {
			continue
		}
		label := "ok"
		if len(v.violations) > 0 {
			label = "VIOLATED"
		} else if v.observationCount == 0 {
			label = "UNTESTED"
		}
		if label != "ok" {
			failureCount++
		}
		fmt.Fprintf(output, "%-8s %12d %10d %s\n", label, v.observationCount, len(v.violations), promiseTexts[index])
		for _, subject := range v.violations[:min(len(v.violations), maxPrintedViolations)] {
			fmt.Fprintf(output, "%33s%s\n", "", subject)
		}
	}
	if failureCount > 0 {
		return fmt.Errorf("%d promises were violated or not tested", failureCount)
	}
	return nil
}
