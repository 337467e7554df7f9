package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func (k *checker) checkAttempts(c *call) {
	first, hasOneCallee := c.events[attemptStarted][0], k.hasOneCallee(c)
	if !hasOneCallee || first.Instance != c.caller && k.hasFault(first.getNode(), c.plannedAt) {
		k.observe(unreachableCallWaits, c.Token, hasOneCallee && len(c.events[effectRow]) <= 1)
	}
	if c.Delay > 0 {
		k.observe(nothingIsEarly, c.Token, first.Time.Sub(c.plannedAt) >= c.Delay)
	}
	for _, e := range c.events[sleepReturned] {
		k.observe(nothingIsEarly, c.Token, e.Time.Sub(first.Time) >= c.Sleep)
	}
	if c.RoutingKey != "" {
		k.checkRoutingKey(c, first)
	}
	k.checkOrder(c)
	k.checkSameInstance(c)
	k.checkConcurrencyLimit(c)
	for _, expired := range c.events[attemptExpired] {
		isFromExpired := func(row event) bool { return row.Attempt == expired.Attempt }
		k.observe(expiredAttemptIsFenced, c.Token, c.countEvents(effectRow, isFromExpired) == 0)
	}
	if followUp := k.callsByToken[c.planFollowUp().Token]; followUp != nil {
		// A follow-up that was lost with its caller's disk may not have been sent.
		hasEffect := followUp.has(effectRow) || followUp.has(callResolved) || followUp.countEvents(callRow, isLost) > 0
		k.observe(followUpIsPartOfEffect, c.Token, hasEffect == c.has(effectRow))
	}
}

// hasOneCallee reports whether a rejection can explain each move of c from one instance to another.
func (k *checker) hasOneCallee(c *call) bool {
	attempts := c.events[attemptStarted]
	for index, attempt := range attempts {
		offset := slices.IndexFunc(attempts[index:], func(e event) bool { return e.Instance != attempt.Instance })
		if offset > 0 && !k.mayBeRejected(c, attempt, attempts[index+offset]) {
			return false
		}
	}
	return true
}

// mayBeRejected reports whether attempt was a short handler in a batch that did not commit, and its
// instance had a reason to reject the call before next. The instance has no record of that batch.
func (k *checker) mayBeRejected(c *call, attempt, next event) bool {
	if c.Kind != shortCall || c.hasCommittedRun(attempt, next) {
		return false
	}
	// A drain and a shutdown accept the calls of the instance itself.
	isRemote := attempt.Caller != attempt.Instance
	if attempt.Node != "" {
		return isRemote && k.isDiscardedBeforeShutdown(attempt, next)
	}
	hasRemovalReason := isRemote && k.hasDrainBetween(attempt, next)
	if k.isRolledBackByGoexit(attempt, next) {
		return hasRemovalReason || isRemote && slices.ContainsFunc(k.instanceEvents[shutdownSignaled], func(e event) bool {
			return e.getProcessID() == attempt.getProcessID() && e.Time.Before(next.Time)
		})
	}
	isRestarted := k.hasEventBetween(attempt.Instance, processStarted, attempt.Time, next.Time)
	isInLastBatch := !slices.ContainsFunc(k.rowTimes[attempt.getProcessID()], func(at time.Time) bool { return !at.Before(attempt.Time) })
	isSuccessorShutDown := slices.ContainsFunc(k.instanceEvents[shutdownSignaled], func(e event) bool {
		// The caller sends the call again when it first reaches a later process, which rejects it if it is shutting down.
		return e.Instance == attempt.Instance && e.Process > attempt.Process && e.Time.Before(next.Time)
	})
	return isRestarted && isInLastBatch && (hasRemovalReason || isRemote && isSuccessorShutDown)
}

// hasCommittedRun reports whether a retry, or a status before next, proves that the run of attempt had committed.
func (c *call) hasCommittedRun(attempt, next event) bool {
	isRunning := func(status event) bool {
		return status.State == callkernel.StateRunning && status.Callee == attempt.Instance && status.Time.Before(next.Time)
	}
	return attempt.Attempt > 1 || c.countEvents(statusSeen, isRunning)+c.countEvents(statusPolled, isRunning) > 0
}

// isRolledBackByGoexit reports whether the process of attempt called runtime.Goexit before next, and committed no
// row in between.
func (k *checker) isRolledBackByGoexit(attempt, next event) bool {
	id := attempt.getProcessID()
	return slices.ContainsFunc(k.instanceEvents[functionExited], func(exit event) bool {
		return exit.getProcessID() == id && exit.Time.After(attempt.Time) && exit.Time.Before(next.Time) &&
			!slices.ContainsFunc(k.rowTimes[id], func(at time.Time) bool { return !at.Before(attempt.Time) && at.Before(exit.Time) })
	})
}

// hasDrainBetween requires a process start, because a removal kills its instance before the drain.
func (k *checker) hasDrainBetween(attempt, next event) bool {
	return slices.ContainsFunc(k.removals, func(r *removal) bool {
		return r.instance == attempt.Instance && r.drainedAt.After(attempt.Time) && k.hasEventBetween(r.instance, processStarted, r.startedAt, next.Time)
	})
}

func (k *checker) checkRoutingKey(c *call, attempt event) {
	k.routingOwners[c.RoutingKey] = cmp.Or(k.routingOwners[c.RoutingKey], attempt.Instance)
	k.observe(routingKeyHolds, c.Token, k.routingOwners[c.RoutingKey] == attempt.Instance)
}

// listCountedAttempts leaves out the executions of a short handler that were repeated because another
// function of their batch called runtime.Goexit.
func (k *checker) listCountedAttempts(c *call) (counted []event) {
	var previous event
	for _, e := range c.events[attemptStarted] {
		isRepeated := c.Kind == shortCall && e.Attempt == previous.Attempt && e.getProcessID() == previous.getProcessID() &&
			k.hasEventBetween(e.Instance, functionExited, previous.Time, e.Time)
		if previous = e; !isRepeated {
			counted = append(counted, e)
		}
	}
	return counted
}

func hasOneValue(events []event) bool {
	return !slices.ContainsFunc(events, func(e event) bool { return e.Value != events[0].Value })
}

func (k *checker) checkSteps(c *call) {
	if uses := slices.Concat(c.events[attemptStarted], c.events[abortStarted]); len(uses) > 1 {
		k.observe(runKeyIsStable, c.Token, hasOneValue(uses))
	}
	if returns := c.events[stepReturned]; len(returns) > 0 && len(c.events[attemptStarted]) > 1 {
		repeatCount := c.countEvents(stepExecuted, func(e event) bool { return e.Time.After(returns[0].Time) })
		k.observe(stepIsSaved, c.Token, hasOneValue(returns) && repeatCount == 0)
	}
}

// mayLoseRun reports whether the callee lost its disk after the run had started. The hooks of such a
// run are promised at most once.
func (k *checker) mayLoseRun(c *call) bool {
	return c.countEvents(attemptStarted, func(e event) bool { return k.losesDisk(e.Instance, e.Time) }) > 0
}

// checkHook checks that rows has one entry if isExpected, and none otherwise. run is the call whose
// end triggers the hook.
func (k *checker) checkHook(tested promise, token string, run *call, rows []event, isExpected bool) {
	switch {
	case !isExpected:
		k.observe(tested, token, len(rows) == 0)
	case len(rows) > 0 || !k.mayLoseRun(run):
		k.observe(tested, token, len(rows) > 0 && !k.hasDuplicate(rows))
	}
}

func (k *checker) checkAbort(c *call) {
	// A run can count as started although its process died before the handler's first statement.
	if c.has(attemptStarted) {
		k.checkHook(abortHookCommitsOnce, c.Token, c, c.events[abortRow], !c.has(effectRow))
	}
	for _, abort := range c.events[abortStarted] {
		isLater := func(e event) bool { return e.Time.After(abort.Time) }
		k.observe(abortFollowsAttempts, c.Token, c.countEvents(attemptStarted, isLater)+c.countEvents(attemptReturned, isLater) == 0)
	}
}

func (k *checker) checkCompensation(child, parent *call) {
	k.checkHook(compensationCommitsOnce, child.Token, parent, child.events[compensationRow], child.has(effectRow) && !parent.has(effectRow))
}
