package main

import (
	"slices"
	"time"
)

// removal is the time from the start of an instance's drain until the instance starts again.
type removal struct {
	instance                      string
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
		case moveAttempted:
			k.observe(shardMoveIsRefused, e.Instance+": "+e.Value, e.Value == "")
		case instanceRemoved:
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
