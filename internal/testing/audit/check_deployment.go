package main

import (
	"cmp"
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

// maxReleaseDelay bounds the time that an instance needs to notice that its last waiting record has closed: two handoff steps.
const maxReleaseDelay = 2 * time.Second

// mayPrecedeRelease reports whether the successor of r can have owned the shard of c at attempt, after it had been told to give that back.
// The next owner must not have started a call of the shard until c has ended. The release must also have been delayed from the start, and
// c must have had a reason to be accepted: a run waited for it, or a record was waiting to which it might have sent a signal or a cancel.
func (k *checker) mayPrecedeRelease(c *call, attempt event, r *removal) bool {
	if r.successor != attempt.Instance || attempt.Time.Before(r.addedAt) || cmp.Or(k.routingOwners[c.RoutingKey], r.instance) != r.instance {
		return false
	}
	end := c.getLastExecutionTime(attempt.Instance)
	isAtNextOwner := func(e event) bool { return e.Instance == r.instance && e.Time.After(r.addedAt) && e.Time.Before(end) }
	for _, other := range k.callsByShard[getShard(c.RoutingKey)] {
		if other.countEvents(attemptStarted, isAtNextOwner) > 0 {
			return false
		}
	}
	wasDelayed, hasWaitingRecord := false, false
	for _, other := range k.calls {
		if other.Token == c.Token || other.plannedAt.After(attempt.Time) {
			continue
		}
		closedAt, isWaiting := k.getShardRecordEnd(other, r)
		wasDelayed = wasDelayed || other.plannedAt.Before(r.addedAt) && closedAt.After(r.addedAt)
		hasWaitingRecord = hasWaitingRecord || isWaiting && closedAt.After(r.addedAt) && c.plannedAt.Sub(closedAt) < maxReleaseDelay
	}
	mayBeAwaited := c.Parent != "" || c.OrderingKey != ""
	return wasDelayed && (hasWaitingRecord || mayBeAwaited && k.isAwaitedByKeyedRun(c, attempt))
}

// getShardRecordEnd returns until when c kept a shard of r at its successor, or the zero time. It can do so as a run, or as the child of
// one, until its hooks have run. isWaiting is false for the run of a short handler.
func (k *checker) getShardRecordEnd(c *call, r *removal) (closedAt time.Time, isWaiting bool) {
	if k.routingOwners[c.RoutingKey] == r.instance {
		closedAt = c.getLastExecutionTime(r.successor)
		isWaiting = c.Kind != shortCall
	}
	if parent := k.callsByToken[c.Parent]; parent != nil && k.routingOwners[parent.RoutingKey] == r.instance {
		if hookTime := c.getLastEventTime(r.successor, resultRow, compensationRow); hookTime.After(closedAt) {
			return hookTime, true
		}
	}
	return closedAt, isWaiting
}

// isAwaitedByKeyedRun reports whether a run with a routing key on the instance of attempt can have waited for c until attempt.
func (k *checker) isAwaitedByKeyedRun(c *call, attempt event) bool {
	search := cycleSearch{checker: k, victim: c, end: attempt.Time, visited: map[*call]bool{}}
	isEarlier := func(e event) bool { return e.Instance == attempt.Instance && e.Time.Before(attempt.Time) }
	return slices.ContainsFunc(k.calls, func(other *call) bool {
		return other != c && other.RoutingKey != "" && other.countEvents(attemptStarted, isEarlier) > 0 && search.reachesVictim(other)
	})
}

func (c *call) getLastExecutionTime(instance string) time.Time {
	return c.getLastEventTime(instance, attemptStarted, effectRow, abortRow)
}

func (c *call) getLastEventTime(instance string, kinds ...eventKind) (last time.Time) {
	for _, kind := range kinds {
		for _, e := range c.events[kind] {
			if e.Instance == instance && e.Time.After(last) {
				last = e.Time
			}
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
