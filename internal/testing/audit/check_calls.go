package main

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel"
)

func (k *checker) checkCall(c *call) {
	k.checkCallID(c)
	k.checkData(c)
	if c.IsSubmitted {
		k.checkSubmission(c)
		return
	}
	k.checkUpdateError(c)
	k.checkUnknownCommit(c)
	// A call without a row was rolled back, or its process died before the commit.
	lacksCommit := c.Parent == "" && !c.has(callRow) && !c.has(callCommitted)
	if c.has(callRolledBack) || lacksCommit {
		k.checkRollback(c)
		return
	}
	if c.Parent == "" && c.has(callCommitted) {
		k.checkCommit(c)
	}
	k.checkStatuses(c)
	k.checkExpiry(c)
	if c.Kind == timerCall {
		k.checkTimer(c)
		return
	}
	k.checkCompletion(c)
	k.checkLosses(c)
	k.checkIdempotencyKey(c)
	k.checkPolls(c)
	k.checkUncommittedCancels(c)
	k.checkDeadlock(c)
	k.checkMethodWaitCycle(c)
	if result := c.getResult(); result.State.IsFinal() {
		k.checkEffects(c, result)
		k.checkOutcome(c, result)
		k.checkCancels(c, result)
		k.checkDetachedChild(c, result)
	}
	if c.has(attemptStarted) {
		k.checkAttempts(c)
	}
	if c.Kind == longCall {
		k.checkSteps(c)
		k.checkAbort(c)
	}
	if c.Parent != "" {
		k.checkCompensation(c, k.callsByToken[c.Parent])
	}
}

func (k *checker) checkRollback(c *call) {
	wrongCodeCount := c.countEvents(lookupFailed, func(e event) bool { return e.Code != callkernel.CodeUnknownCall })
	hasTrace := slices.ContainsFunc([]eventKind{callRow, statusSeen, attemptStarted, effectRow, resultRow, fireRow}, c.has)
	k.observe(rollbackLeavesNothing, c.Token, !hasTrace && wrongCodeCount == 0)
}

func (k *checker) checkCommit(c *call) {
	isSaved := len(c.events[callRow]) == 1 && !c.has(lookupFailed)
	k.observe(commitIsSaved, c.Token, isSaved)
	if k.precedesPowerLoss(c.callerNode, c.plannedAt) {
		k.observe(powerLossKeepsCommits, c.Token, isSaved)
	}
	if k.precedesReplicaLoss(c.plannedAt) {
		k.observe(replicaLossKeepsCommits, c.Token, isSaved)
	}
}

func (k *checker) checkCallID(c *call) {
	uses := slices.Concat(c.events[callCommitted], c.events[attemptStarted], c.events[resultRow])
	if len(uses) > 0 {
		isStable := !slices.ContainsFunc(uses, func(e event) bool { return e.CallID != uses[0].CallID })
		k.observe(callIDIsUnique, c.Token, isStable && cmp.Or(k.tokensByID[uses[0].CallID], c.Token) == c.Token)
	}
}

// isRetained reports whether the caller's final database is known to hold the call.
func (k *checker) isRetained(c *call) bool {
	return c.countEvents(callRow, isKept) > 0 || c.has(callCommitted) && !k.losesDisk(c.caller, c.plannedAt)
}

func (k *checker) checkCompletion(c *call) {
	if k.isRetained(c) || c.countEvents(resultRow, isKept) > 0 {
		k.observe(resultHookCommitsOnce, c.Token, c.countEvents(resultRow, isKept) == 1 && !k.hasDuplicate(c.events[resultRow]))
	}
	if statuses := c.events[statusSeen]; k.isRetained(c) && c.Parent == "" {
		k.observe(callEnds, c.Token, c.has(lookupExpired) || len(statuses) > 0 && getLatestStatus(statuses).State.IsFinal())
	}
}

// getLatestStatus returns the last status of the watch that began last.
func getLatestStatus(statuses []event) (latest event) {
	for _, status := range statuses {
		if !status.Since.Before(latest.Since) {
			latest = status
		}
	}
	return latest
}

// hasDuplicate reports whether a hook committed again although its database still had the earlier row.
func (k *checker) hasDuplicate(rows []event) bool {
	for index := 1; index < len(rows); index++ {
		first, second := rows[index-1], rows[index]
		lossCount := k.countInstanceEvents(first.Instance, diskRecovered, first.Time) - k.countInstanceEvents(first.Instance, diskRecovered, second.Time)
		if !first.Lost || lossCount == 0 {
			return true
		}
	}
	return false
}

func (k *checker) checkStatuses(c *call) {
	if k.topology.isReplicated() {
		k.checkConcurrentStatuses(c)
		return
	}
	var previous, final event
	for index, status := range c.events[statusSeen] {
		if index > 0 && status.Process == previous.Process {
			k.observe(revisionsIncrease, c.Token, status.Revision > previous.Revision)
		} else if index > 0 {
			isSame := hasSameStatus(status, previous)
			k.observe(revisionsSurviveRestart, c.Token, status.Revision > previous.Revision || status.Revision == previous.Revision && isSame)
		}
		if status.State == callkernel.StateInDoubt {
			k.observe(doubtNeedsLoss, c.Token, k.losesDisk(c.caller, c.plannedAt) || k.losesDisk(status.Callee, c.plannedAt))
		}
		// A final state that was lost with the caller's disk is in doubt until it is recovered or resolved.
		isForgotten := k.losesDisk(c.caller, final.Time) && (status.State == callkernel.StateInDoubt || c.has(callResolved))
		if final.State.IsFinal() && !isForgotten {
			k.observe(finalStateIsImmutable, c.Token, status.State == final.State && status.Code == final.Code)
		}
		previous = status
		if status.State.IsFinal() {
			final = status
		}
	}
}

func (k *checker) checkEffects(c *call, result event) {
	effects := c.events[effectRow]
	if result.State != callkernel.StateDone {
		k.observe(unsuccessfulHasNoEffect, c.Token, len(effects) == 0)
		return
	}
	hasOneEffect := len(effects) == 1 && effects[0].Value == result.Value
	k.observe(doneHasOneEffect, c.Token, hasOneEffect)
	if k.precedesReplicaLoss(result.Time) {
		k.observe(replicaLossKeepsCommits, c.Token, hasOneEffect)
	}
	if attempts := c.events[attemptStarted]; len(attempts) > 0 && k.precedesPowerLoss(attempts[0].getNode(), result.Time) {
		k.observe(powerLossKeepsCommits, c.Token, hasOneEffect)
	}
}

// listCurrentEvents leaves out what was observed before an operator decided the call's outcome.
func (c *call) listCurrentEvents(kind eventKind) []event {
	return slices.DeleteFunc(slices.Clone(c.events[kind]), func(e event) bool {
		return c.has(callResolved) && e.Time.Before(c.events[callResolved][0].Time)
	})
}

func (k *checker) checkOutcome(c *call, result event) {
	for _, e := range c.listCurrentEvents(waitReturned) {
		k.observe(observersAgree, c.Token, e.Value == result.Value && e.Code == result.Code)
	}
	for _, e := range slices.Concat(c.listCurrentEvents(statusSeen), c.listCurrentEvents(statusPolled), c.listCurrentEvents(abortRow)) {
		if e.State.IsFinal() {
			k.observe(observersAgree, c.Token, e.State == result.State)
		}
	}
	if c.countEvents(callResolved, func(e event) bool { return e.State == result.State }) > 0 {
		return
	}
	k.observe(outcomeHasCause, c.Token, k.hasCause(c, result))
	if c.has(cancelDisabled) && (c.has(cancelRow) || c.Timeout > 0 || c.Parent != "") {
		k.observe(disableCancelHolds, c.Token, result.State != callkernel.StateCancelled)
	}
	if c.Sleep == overdueSleep && !k.losesDisk(c.caller, c.plannedAt) {
		k.observe(deadlineCancels, c.Token, result.State == callkernel.StateCancelled)
	}
	switch result.Code {
	case callkernel.CodeDeadlineExceeded:
		k.observe(deadlineCancels, c.Token, result.Time.Sub(c.plannedAt) >= c.Timeout)
	case codeBusy, callkernel.CodePanic:
		attempts := k.listCountedAttempts(c)
		// Attempts that a crash or a shutdown interrupted do not count. A paused leader can write its event after its successor's.
		isInterrupted := len(attempts) > maxAttempts &&
			slices.ContainsFunc(attempts[1:], func(attempt event) bool { return k.isInterruptedBetween(attempts[0], attempt) })
		k.observe(errorsAreRetried, c.Token, len(attempts) == maxAttempts || isInterrupted)
	}
}

// getParentCode returns the code of a call whose handler returned the error of a resolved child.
func getParentCode(childCode callkernel.Code) callkernel.Code {
	if childCode == callkernel.CodeCancelled {
		return callkernel.CodeHandlerFailed
	}
	return childCode
}

func (k *checker) hasCause(c *call, result event) bool {
	switch result.State {
	case callkernel.StateDone:
		return c.Failure == "" || c.Failure == failTwice
	case callkernel.StateCancelled:
		isOrphan := c.Parent != "" && !c.IsDetached && !k.callsByToken[c.Parent].has(effectRow)
		if result.Code == callkernel.CodeCancelled {
			return c.has(cancelRow) || c.has(cancelRequested) || isOrphan
		}
		return result.Code == callkernel.CodeDeadlineExceeded && c.Timeout > 0
	}
	for index := range c.ChildCount {
		child := k.callsByToken[c.planChild(index).Token]
		if child != nil && child.isFailedByOperator() && getParentCode(child.getResult().Code) == result.Code {
			return true
		}
	}
	if result.Code == callkernel.CodeDeadlock {
		return c.Parent != "" && c.OrderingKey != "" // checkDeadlock looks for the cycle.
	}
	if c.Failure == failPermanently {
		return result.Code == codeDeclined
	}
	return c.Failure == failAlways && result.Code == c.getFailureCode()
}

// isFailedByOperator reports whether c was resolved, or has passed on the error of a descendant that
// was. hasCause checks the latter for c itself.
func (c *call) isFailedByOperator() bool {
	return c.has(callResolved) || c.ChildCount > 0 && c.getResult().Code == callkernel.CodeHandlerFailed
}

func (k *checker) checkUncommittedCancels(c *call) {
	for _, probe := range c.events[cancelProbed] {
		hasSameID := func(e event) bool { return e.CancelID == probe.CancelID }
		// The process can die between a commit and its cancelCommitted, but a rollback is certain.
		if probe.Value == rolledBackValue || c.countEvents(cancelRow, hasSameID) == 0 {
			k.observe(uncommittedCancelIsUnknown, c.Token, probe.Code == callkernel.CodeUnknownCall)
		}
	}
}

func (k *checker) checkCancels(c *call, result event) {
	outcomes, stoppers := map[callkernel.CancelID]bool{}, map[callkernel.CancelID]bool{}
	for _, e := range c.listCurrentEvents(cancelAnswered) {
		if stopped, ok := outcomes[e.CancelID]; ok {
			k.observe(cancelIsAnswered, c.Token, stopped == e.Stopped)
		}
		outcomes[e.CancelID] = e.Stopped
		if e.Stopped {
			stoppers[e.CancelID] = true
			isCancelled := e.State == callkernel.StateCancelled && result.State == e.State
			k.observe(cancelStops, c.Token, isCancelled && len(stoppers) == 1 && !c.has(effectRow))
		} else {
			k.observe(cancelFindsFinished, c.Token, e.State == result.State)
		}
	}
	if c.countEvents(cancelRow, isLost) > 0 {
		return
	}
	hasExpiredOutcome := c.has(lookupExpired) && len(outcomes) < len(c.events[cancelRow])
	for _, e := range slices.Concat(c.events[cancelCommitted], c.events[cancelRow]) {
		_, isAnswered := outcomes[e.CancelID]
		needsStopper := result.State == callkernel.StateCancelled && result.Code == callkernel.CodeCancelled && !c.has(callResolved)
		k.observe(cancelIsAnswered, c.Token, hasExpiredOutcome || isAnswered && (!needsStopper || len(stoppers) > 0))
	}
}

func (k *checker) checkLosses(c *call) {
	hasLostEffect, hasLostCall := c.countEvents(effectRow, isLost) > 0, c.countEvents(callRow, isLost) > 0
	if hasLostEffect || hasLostCall || c.has(callReported) {
		k.observe(lossCausesNoDuplicate, c.Token, len(c.events[effectRow]) <= 1)
	}
	if hasLostEffect && k.isRetained(c) {
		k.observe(recoveryListsLosses, c.Token, c.isReported("lost_effects", "in_doubt"))
	}
	if hasLostCall && c.countEvents(effectRow, isKept) > 0 {
		k.observe(recoveryListsLosses, c.Token, c.isReported("lost_calls"))
	}
}

func (k *checker) checkIdempotencyKey(c *call) {
	for _, e := range c.events[callResubmitted] {
		k.observe(idempotencyKeyHolds, c.Token, e.Code == "" && c.countEvents(callRow, func(row event) bool { return row.CallID == e.CallID }) == 1)
	}
	for _, e := range c.events[keyReused] {
		k.observe(idempotencyKeyHolds, c.Token, e.Code == callkernel.CodeIdempotencyConflict)
	}
}

func (k *checker) checkTimer(c *call) {
	for _, row := range c.events[fireRow] {
		k.observe(nothingIsEarly, c.Token, row.Time.Sub(c.plannedAt) >= c.Delay)
	}
	// A timer that the operator resolved as cancelled had fired, or been stopped, in the lost commits.
	expectedCount := 1
	if c.countEvents(callResolved, func(e event) bool { return e.State == callkernel.StateCancelled }) > 0 {
		expectedCount = 0
	}
	if k.isRetained(c) {
		stopCount := c.countEvents(cancelRow, func(row event) bool { return row.Stopped && !row.Lost })
		k.observe(timerFiresOnce, c.Token, c.countEvents(fireRow, isKept)+stopCount == expectedCount && !k.hasDuplicate(c.events[fireRow]))
	}
}
