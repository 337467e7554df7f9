package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// replicaLossWindow exceeds the age of the image to which a disk is rolled back.
const replicaLossWindow = 5 * time.Second

// deposedTimeout is how long a deposed leader that runs may take to notice. It is the bound of docs/nodes.md.
const deposedTimeout = 2 * time.Second

// pausingFaultNames lists the faults that send SIGSTOP to a process, and later SIGCONT.
var pausingFaultNames = []string{"pause", longPauseFaultName, "majority_pause", "clone", "rollback"}

// removeDeposedExecutions drops what the handlers of a deposed leader did outside the database within deposedTimeout after its
// successor's first commit, which docs/nodes.md permits. Everything that the kernel returned to them stays.
func (k *checker) removeDeposedExecutions(events []event) []event {
	kinds := []eventKind{attemptStarted, attemptReturned, attemptExpired, stepExecuted, abortStarted}
	faultCounts, faultEndTimes := map[string]int{}, map[string]time.Time{}
	return slices.DeleteFunc(slices.Clone(events), func(e event) bool {
		switch {
		case e.Kind == runStarted:
			k.topology = topology(e.Value)
		case e.Kind == instanceTakenOver:
			k.takeovers[e.Instance] = append(k.takeovers[e.Instance], e)
		case e.Kind == faultStarted && slices.Contains(pausingFaultNames, e.Value):
			faultCounts[e.Instance]++
		case e.Kind == faultEnded && slices.Contains(pausingFaultNames, e.Value):
			faultCounts[e.Instance]--
			faultEndTimes[e.Instance] = e.Time
		case slices.Contains(kinds, e.Kind) && k.isDeposedAt(e, e.Time):
			earliest := e.Time.Add(-deposedTimeout)
			isPermitted := !k.isDeposedAt(e, earliest) || faultCounts[e.Node] > 0 || faultEndTimes[e.Node].After(earliest)
			k.observe(deposedLeaderStops, fmt.Sprintf("%s: %s of %s on %s", e.Token, e.Kind, e.Instance, e.Node), isPermitted)
			return isPermitted
		}
		return false
	})
}

// isDeposedAt reports whether a successor of the kernel that recorded e had committed before at.
func (k *checker) isDeposedAt(e event, at time.Time) bool {
	return slices.ContainsFunc(k.takeovers[e.Instance], func(next event) bool { return next.Process > e.Process && next.Time.Before(at) })
}

func (k *checker) checkTakeovers() {
	for instance, takeovers := range k.takeovers {
		for _, next := range takeovers {
			k.observe(deposedLeaderStops, instance, true) // removeDeposedExecutions reports the violations.
			// Two leaders that commit the same number have diverged.
			sameNumberCount := 0
			for _, other := range takeovers {
				if other.Process == next.Process {
					sameNumberCount++
				}
			}
			k.observe(commitIsSaved, instance+" repeated a takeover's number", sameNumberCount == 1)
			k.observe(olderSchemaNeverRuns, instance+" on "+next.Node, !slices.ContainsFunc(takeovers, func(earlier event) bool {
				return earlier.Process < next.Process && earlier.Attempt > next.Attempt
			}))
		}
	}
}

// checkWaits turns the supervisor's bounded waits into verdicts.
func (k *checker) checkWaits() {
	promises := map[waitCondition]promise{
		copiesCondition: copiesAreRestored, outageCondition: minorityOutageIsTolerated, reconnectCondition: handshakeOverloadEnds,
	}
	for _, e := range k.instanceEvents[waitEnded] {
		k.observe(promises[waitCondition(e.Value)], e.Message, e.Message == "")
	}
}

func (k *checker) precedesReplicaLoss(at time.Time) bool {
	return slices.ContainsFunc(k.instanceEvents[replicaLost], func(e event) bool { return e.Time.After(at) && e.Time.Sub(at) < replicaLossWindow })
}

// getCommitFailurePromise returns the promise that a transaction with the error code committed nothing.
func getCommitFailurePromise(code callkernel.Code) promise {
	switch code {
	case callkernel.CodeMoved:
		return movedCommitsNothing
	case callkernel.CodeDiskFull:
		return fullDiskCommitsNothing
	}
	return rollbackLeavesNothing
}

// hasFaultCause reports whether the code of a failed transaction fits its kernel and its node's disk.
func (k *checker) hasFaultCause(failure event) bool {
	return failure.Code == callkernel.CodeMoved && failure.Node != "" ||
		failure.Code == callkernel.CodeDiskFull && k.hasFullDiskBetween(failure.getNode(), failure.Time.Add(-maxAccessTimeout), failure.Time)
}

func (k *checker) hasFullDiskBetween(node string, start, end time.Time) bool {
	countFaults := func(kind eventKind, before time.Time) (count int) {
		for _, e := range k.instanceEvents[kind] {
			if e.Instance == node && e.Value == fullDiskFaultName && e.Time.Before(before) {
				count++
			}
		}
		return count
	}
	return countFaults(faultStarted, end) > countFaults(faultEnded, start)
}

// isInterruptedBetween reports whether a crash, a takeover, a new term or a failed commit can have discarded an
// attempt between first and last.
func (k *checker) isInterruptedBetween(first, last event) bool {
	return first.getProcessID() != last.getProcessID() || k.hasFullDiskBetween(first.getNode(), first.Time, last.Time) ||
		slices.ContainsFunc(k.instanceEvents[kernelRestarted], func(restart event) bool {
			return restart.getProcessID() == first.getProcessID() && restart.Time.After(first.Time) && restart.Since.Before(last.Time)
		})
}

// isDiscardedBeforeShutdown is mayBeRejected under OpenNode, where the only reason for a rejection is the shutdown of the
// node that runs the instance. The batch of attempt must have been rolled back, or been the last of its kernel.
func (k *checker) isDiscardedBeforeShutdown(attempt, next event) bool {
	isInLastBatch := !slices.ContainsFunc(k.rowTimes[attempt.getProcessID()], func(at time.Time) bool { return !at.Before(attempt.Time) })
	if !isInLastBatch && !k.isRolledBackByGoexit(attempt, next) {
		return false
	}
	runner := attempt
	for _, takeover := range k.takeovers[attempt.Instance] {
		if takeover.Process > runner.Process && takeover.Time.Before(next.Time) {
			if k.isShutDownWhileRunning(runner, takeover.Time) {
				return true
			}
			runner = takeover
		}
	}
	return k.isShutDownWhileRunning(runner, next.Time)
}

// isShutDownWhileRunning reports whether the very process that recorded runner was told to shut down before end.
func (k *checker) isShutDownWhileRunning(runner event, end time.Time) bool {
	return slices.ContainsFunc(k.instanceEvents[shutdownSignaled], func(e event) bool {
		return e.Instance == runner.Node && e.Time.Before(end) &&
			k.countInstanceEvents(e.Instance, processStarted, e.Time) == k.countInstanceEvents(e.Instance, processStarted, runner.Time)
	})
}

// checkUnknownCommit leaves it to checkCall that a call with a row keeps every promise, and one without has no trace.
func (k *checker) checkUnknownCommit(c *call) {
	for _, e := range c.events[commitUnknown] {
		hasResult := c.has(resultRow) || c.has(fireRow) || c.has(cancelRow)
		k.observe(unknownCommitIsAtomic, c.Token, e.Stopped && hasResult == c.has(callRow))
	}
}

// checkConcurrentStatuses is checkStatuses for watches that overlap, as those of a paused leader and its successor do.
func (k *checker) checkConcurrentStatuses(c *call) {
	statuses := c.events[statusSeen]
	for index, status := range statuses {
		k.observe(nothingIsInDoubt, c.Token, status.State != callkernel.StateInDoubt)
		var isFirstOfWatch, followsFinal, keepsRevision, keepsFinal = true, false, true, true
		for _, earlier := range statuses[:index] {
			if earlier.getProcessID() == status.getProcessID() && earlier.Since.Equal(status.Since) {
				isFirstOfWatch = false
				k.observe(revisionsIncrease, c.Token, status.Revision > earlier.Revision)
			}
			if earlier.Revision == status.Revision {
				keepsRevision = keepsRevision && hasSameStatus(earlier, status)
			} else if earlier.Time.Before(status.Since) {
				keepsRevision = keepsRevision && status.Revision > earlier.Revision
			}
			lower, higher := earlier, status
			if lower.Revision > higher.Revision {
				lower, higher = higher, lower
			}
			if lower.State.IsFinal() {
				followsFinal, keepsFinal = true, keepsFinal && higher.State == lower.State && higher.Code == lower.Code
			}
		}
		if index > 0 && (isFirstOfWatch || !keepsRevision) {
			k.observe(revisionsSurviveRestart, c.Token, keepsRevision)
		}
		if followsFinal {
			k.observe(finalStateIsImmutable, c.Token, keepsFinal)
		}
	}
}

// checkSubmission checks a call that several nodes submit, watch and cancel. It has no callRow and no cancelRow.
func (k *checker) checkSubmission(c *call) {
	commits, results := c.events[callCommitted], c.events[resultRow]
	hasOtherID := slices.ContainsFunc(commits, func(e event) bool { return len(results) != 1 || e.CallID != results[0].CallID })
	k.observe(submissionMakesOneCall, c.Token, !hasOtherID && len(results) <= 1 && len(c.events[effectRow]) <= len(results) && !c.has(lookupFailed))
	k.checkStatuses(c)
	if result := c.getResult(); result.State.IsFinal() {
		k.checkEffects(c, result)
		k.checkOutcome(c, result)
		k.checkCancels(c, result)
	}
	if c.has(attemptStarted) {
		k.checkAttempts(c)
	}
	if c.Kind == longCall {
		k.checkSteps(c)
		k.checkAbort(c)
	}
}
