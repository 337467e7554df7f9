package main

import (
	"cmp"
	"slices"
)

func (k *checker) checkAttempts(c *call) {
	attempts := c.events[attemptStarted]
	first := attempts[0]
	hasOneCallee := !slices.ContainsFunc(attempts, func(e event) bool { return e.Instance != first.Instance })
	if !hasOneCallee || first.Instance != c.caller && k.hasFault(first.Instance, c.plannedAt) {
		k.observe(unreachableCallWaits, c.Token, hasOneCallee && len(c.events[effectRow]) <= 1)
	}
	if c.Delay > 0 {
		k.observe(nothingIsEarly, c.Token, first.Time.Sub(c.plannedAt) >= c.Delay)
	}
	for _, e := range c.events[sleepReturned] {
		k.observe(nothingIsEarly, c.Token, e.Time.Sub(first.Time) >= c.Sleep)
	}
	if c.RoutingKey != "" {
		k.routingOwners[c.RoutingKey] = cmp.Or(k.routingOwners[c.RoutingKey], first.Instance)
		k.observe(routingKeyHolds, c.Token, first.Instance == k.routingOwners[c.RoutingKey])
	}
	if c.OrderingKey != "" {
		if previous, ok := k.orderedUntil[c.OrderingKey]; ok {
			k.observe(orderingKeyHolds, c.Token, first.Time.After(previous))
		}
		executions := slices.Concat(attempts, c.events[effectRow])
		k.orderedUntil[c.OrderingKey] = executions[len(executions)-1].Time
	}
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
