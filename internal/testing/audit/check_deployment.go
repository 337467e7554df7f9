package main

import (
	"slices"
	"time"
)

// removal is the time from the start of an instance's drain until it is in the directory again.
type removal struct {
	instance, successor           string
	startedAt, drainedAt, addedAt time.Time
}

func (k *checker) checkRemovals(events []event) {
	latest := map[string]*removal{}
	for _, e := range events {
		switch e.Kind {
		case faultStarted:
			if e.Value == removalFaultName {
				latest[e.Instance] = &removal{instance: e.Instance, startedAt: e.Time}
			}
		case drainFinished:
			latest[e.Instance].drainedAt = e.Time
			k.checkDrain(e)
		case instanceRemoved:
			latest[e.Instance].successor = e.Callee
			k.observe(removalStrandsNothing, e.Instance+": "+e.Value, e.Value == "")
		case instanceAdded:
			latest[e.Instance].addedAt = e.Time
			k.removals = append(k.removals, latest[e.Instance])
		}
	}
}

func (k *checker) checkDrain(drained event) {
	isLater := func(e event) bool { return e.Instance == drained.Instance && e.Time.After(drained.Time) }
	isEarlier := func(e event) bool { return e.Instance == drained.Instance && !isLater(e) }
	for _, c := range k.calls {
		// Only a later process may execute anything, and only for a call that is new to the instance.
		wasCaller, wasCallee := c.countEvents(callCommitted, isEarlier)+c.countEvents(callRow, isEarlier) > 0, c.countEvents(attemptStarted, isEarlier) > 0
		if wasCaller || wasCallee {
			k.observe(drainEndsOwnWork, c.Token, !slices.ContainsFunc(executionKinds, func(kind eventKind) bool { return c.countEvents(kind, isLater) > 0 }))
		} else if c.countEvents(attemptStarted, func(e event) bool { return isLater(e) && e.Process == drained.Process }) > 0 {
			k.observe(removalStrandsNothing, c.Token, false)
		}
	}
}

var executionKinds = []eventKind{attemptStarted, effectRow, resultRow, abortRow, compensationRow, fireRow}

// listPredecessors returns the instances whose shards successor had at some time from start to end.
func (k *checker) listPredecessors(successor string, start, end time.Time) (instances []string) {
	for _, r := range k.removals {
		if r.successor == successor && r.drainedAt.Before(end) && r.addedAt.After(start) {
			instances = append(instances, r.instance)
		}
	}
	return instances
}

// mayPrecedeRelease reports whether attempt can be a call that an open run waited for, after the successor of r had been told to
// give the shard back. A run of the shard must have been open there since then, and its next owner must not have started one.
func (k *checker) mayPrecedeRelease(c *call, attempt event, r *removal) bool {
	if r.successor != attempt.Instance || attempt.Time.Before(r.addedAt) || c.Parent == "" && c.OrderingKey == "" {
		return false
	}
	end, hasOpenRun := c.getLastExecutionTime(attempt.Instance), false
	for _, other := range k.callsByShard[getShard(c.RoutingKey)] {
		isAtNextOwner := func(e event) bool { return e.Instance == r.instance && e.Time.After(r.addedAt) && e.Time.Before(end) }
		if other.countEvents(attemptStarted, isAtNextOwner) > 0 {
			return false
		}
		hasOpenRun = hasOpenRun || other.plannedAt.Before(r.addedAt) && other.getLastExecutionTime(r.successor).After(r.addedAt) && other != c
	}
	return hasOpenRun && k.isAwaitedByKeyedRun(c, attempt)
}

// isAwaitedByKeyedRun reports whether a run with a routing key on the instance of attempt can have waited for c until attempt.
func (k *checker) isAwaitedByKeyedRun(c *call, attempt event) bool {
	search := cycleSearch{checker: k, victim: c, end: attempt.Time, visited: map[*call]bool{}}
	isEarlier := func(e event) bool { return e.Instance == attempt.Instance && e.Time.Before(attempt.Time) }
	return slices.ContainsFunc(k.calls, func(other *call) bool {
		return other != c && other.RoutingKey != "" && other.countEvents(attemptStarted, isEarlier) > 0 && search.reachesVictim(other)
	})
}

func (c *call) getLastExecutionTime(instance string) (last time.Time) {
	for _, e := range slices.Concat(c.events[attemptStarted], c.events[effectRow], c.events[abortRow]) {
		if e.Instance == instance && e.Time.After(last) {
			last = e.Time
		}
	}
	return last
}

// checkUpgrade repeats the verdict on c for each way in which both releases took part in it.
func (k *checker) checkUpgrade(c *call, keepsPromises bool) {
	isOld := func(kind eventKind) bool {
		return c.countEvents(kind, func(e event) bool { return e.IsOldRelease }) > 0
	}
	isNew := func(kind eventKind) bool {
		return c.countEvents(kind, func(e event) bool { return !e.IsOldRelease }) > 0
	}
	observe := func(tested promise, applies bool) {
		if applies {
			k.observe(tested, c.Token, keepsPromises)
		}
	}
	observe(oldReleaseCallsNew, isOld(resultRow) && isNew(attemptStarted))
	observe(newReleaseCallsOld, isNew(callCommitted) && isOld(attemptStarted))
	observe(upgradeContinuesCalls, isOld(callCommitted) && (isNew(resultRow) || isNew(fireRow)))
	observe(upgradeContinuesRuns, isOld(attemptStarted) && isNew(attemptStarted))
	observe(upgradeKeepsCancelIDs, isOld(cancelRow) && isNew(cancelAnswered))
}
