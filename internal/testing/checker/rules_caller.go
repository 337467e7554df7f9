package checker

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// checkCall applies the rules of a call. Each rule but checkAgreement reads the events of one side
// only, so it gives the same answer when the other side is on another machine.
func (e *evaluator) checkCall() {
	e.countCheck(G6, e.hasSteppedClock)
	e.countCheck(G8, e.isAffectedByLoss)
	// No loss at the callee excuses a caller that contradicts itself.
	isAnyLossUndetected := e.isLossUndetected
	e.isLossUndetected = e.isCallerLossUndetected
	final := e.checkFinalState()
	if final.State == base.StateDone && final.Digest == 0 && e.isHookPending(PendingHook{e.subject.id, KindResultRow}) {
		final = Event{} // Nobody has seen the response, so it cannot be compared with the effect yet.
	}
	commit := e.findEvent(KindCallRow, KindCommitted, KindResultRow)
	e.checkCommit(commit)
	e.checkRevisions()
	if commit != nil {
		e.checkCause(commit, &final)
		e.checkCancels(&final)
		e.checkCallerHooks(commit, &final)
		e.countCall(commit, &final)
	}
	e.isLossUndetected = isAnyLossUndetected
	e.checkEffects()
	e.checkRuns()
	e.checkCalleeHooks()
	e.checkSteps()
	e.checkAgreement(commit, &final)
}

// checkFinalState checks that all of the caller's evidence shows one final state, and returns the
// union of that evidence. Its State is 0 if there is none.
func (e *evaluator) checkFinalState() (final Event) {
	for _, kind := range [...]Kind{KindStatus, KindResultRow, KindCancelOutcome} {
		for _, event := range e.byKind[kind] {
			switch {
			case event.State == base.StateInDoubt:
				if !e.mayBeInDoubt {
					e.reportViolation(G8, "the call was in doubt although no disk was lost")
				}
			case !event.State.IsFinal():
				if final.State != 0 {
					e.reportViolation(G2, "the caller saw state %s after final state %s", event.State, final.State)
				}
			case final.State == 0:
				// A cancel outcome names neither the callee nor the response.
				if kind != KindCancelOutcome {
					final = *event
				}
			case event.State != final.State:
				e.reportViolation(G2, "the final state changed from %s to %s", final.State, event.State)
			case areBothSetAndDifferent(event.Digest, final.Digest):
				e.reportViolation(G2, "the caller saw two different responses")
			default:
				final.Digest = cmp.Or(final.Digest, event.Digest)
				final.HandlerNanoseconds = cmp.Or(final.HandlerNanoseconds, event.HandlerNanoseconds)
			}
		}
	}
	return final
}

func areBothSetAndDifferent(a, b uint64) bool { return a != 0 && b != 0 && a != b }

// checkCommit checks that the call exists exactly if the client was told so.
func (e *evaluator) checkCommit(commit *Event) {
	if discard := e.findEvent(KindRolledBack, KindRefused); discard != nil {
		e.countDiscard(discard)
		if commit != nil {
			e.reportViolation(G1, "the call was committed although the client saw it %s", discard.Kind)
		}
	}
	if observed := e.findEvent(KindCommitted); observed != nil && observed.Parent.IsZero() {
		e.countCheck(G7, true)
		if len(e.byKind[KindCallRow]) == 0 {
			e.reportViolation(G7, "Update returned nil, but its row is not in the database")
		}
	}
	if len(e.byKind[KindCallRow]) > 1 {
		e.reportViolation(G1, "%d transactions got the same call id", len(e.byKind[KindCallRow]))
	}
	for _, lookup := range e.byKind[KindLookupFailed] {
		if lookup.Code != base.CodeExpired {
			e.reportViolation(G1, "the call was lost: a lookup returned code %q", lookup.Code)
		}
	}
}

func (e *evaluator) checkRevisions() {
	var previous *Event
	comparisonCount := 0
	for _, status := range e.byKind[KindStatus] {
		if status.Revision == 0 {
			continue
		}
		if previous != nil {
			comparisonCount++
			e.checkRevisionOrder(previous, status)
		}
		if result := e.findEvent(KindResultRow); result != nil && status.State < base.StateInDoubt {
			comparisonCount++
			e.checkRevisionOrder(status, result)
		}
		previous = status
	}
	e.countCheck(G4, comparisonCount > 0)
}

func (e *evaluator) checkRevisionOrder(earlier, later *Event) {
	if later.Revision < earlier.Revision {
		e.reportViolation(G4, "the revision decreased from %d to %d", earlier.Revision, later.Revision)
	} else if later.Revision == earlier.Revision && later.State != earlier.State {
		e.reportViolation(G4, "revision %d had state %s and then state %s", later.Revision, earlier.State, later.State)
	}
}

// checkCause checks that the request or a cancel explains the final state. A crash or a shutdown
// alone never ends a call.
func (e *evaluator) checkCause(commit, final *Event) {
	if final.State == base.StateDone && commit.HasFlag(FlagMustFail) {
		e.reportViolation(G1, "the call is done although every attempt returned an error")
	}
	if e.isAffectedByLoss || final.Code == base.CodeResolved && e.lineage.hasAffectedDescendant[e.subject.id] {
		return // An operator may have ended the call or a descendant.
	}
	// A handler returns CodeBacklogFull when its child call is refused, as G5 allows.
	isChildRefused := final.Code == base.CodeBacklogFull && commit.HasFlag(FlagHasChildren)
	isDeadlock := final.Code == base.CodeDeadlock && commit.HasFlag(FlagMayDeadlock)
	isRejected := isRejection(final.Code) && (final.Code != base.CodeInvalidPayload || e.options.HasUndecodableRequests)
	if final.State == base.StateFailed && !commit.HasFlag(FlagMayFail) && !isRejected && !isChildRefused && !isDeadlock {
		e.reportViolation(G2, "the call failed with code %q although its handler returns no error", final.Code)
	}
	followsParent := !commit.Parent.IsZero() && !commit.HasFlag(FlagDetached)
	if final.State == base.StateCancelled && len(e.byKind[KindCancelRow]) == 0 && !commit.HasFlag(FlagDeadline) && !followsParent {
		e.reportViolation(G3, "the call was cancelled without a cancel request, a deadline or a parent")
	}
}
