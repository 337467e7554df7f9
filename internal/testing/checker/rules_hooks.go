package checker

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// checkHookRows checks that the hook that writes rows of kind committed at most once, only if
// isAllowed, and, in a drained run, always if isRequired. A hook may repeat a commit that was lost
// with a disk.
func (e *evaluator) checkHookRows(kind Kind, isAllowed, isRequired bool) {
	rowCount := e.countKeptRows(kind)
	e.countCheck(Hooks, isRequired || rowCount > 0)
	switch {
	case rowCount > 1:
		e.reportViolation(Hooks, "expected one %s, found %d", kind, rowCount)
	case rowCount == 1 && !isAllowed:
		e.reportViolation(Hooks, "expected no %s, found one", kind)
	case rowCount == 0 && isRequired:
		e.reportMissingHook(PendingHook{e.subject.id, kind}, "expected one %s, found none", kind)
	}
}

func (e *evaluator) checkCallerHooks(commit, final *Event) {
	e.checkHookRows(KindResultRow, true, commit.HasFlag(FlagResultHook) && final.State != 0 && !e.isCallLost(commit))
	e.checkHookRows(KindCompensationRow, final.State == base.StateDone || final.State == 0, false)
}

// checkCalleeHooks checks the hooks that follow from the end of a run: its own OnAbort, and the
// OnCompensate of its children.
func (e *evaluator) checkCalleeHooks() {
	hasEffect := len(e.byKind[KindEffectRow]) > 0
	isAborted := !hasEffect && e.findEvent(KindRunEnded, KindAbortRow) != nil && !e.isAffectedByLoss
	e.checkHookRows(KindAbortRow, !hasEffect, isAborted && len(e.byKind[KindAttemptStarted]) > 0)
	for _, row := range e.childRows {
		if row.Kind == KindCompensationRow && hasEffect {
			e.reportViolation(Hooks, "child %s was compensated although its parent is done", row.CallID)
		}
		if row.Kind == KindResultRow && row.State == base.StateDone && !row.HasFlag(FlagDetached) && isAborted &&
			!slices.ContainsFunc(e.childRows, func(other *Event) bool { return other.Kind == KindCompensationRow && other.CallID == row.CallID }) {
			e.reportMissingHook(PendingHook{row.CallID, KindCompensationRow}, "child %s is done under an aborted parent and was not compensated", row.CallID)
		}
	}
}

func (e *evaluator) checkTimer() {
	e.summary.Timers += int64(len(e.byKind[KindTimerSetRow]))
	e.countCheck(G6, e.hasSteppedClock)
	isPending := len(e.byKind[KindTimerSetRow]) > 0 && len(e.byKind[KindTimerStoppedRow]) == 0
	e.checkHookRows(KindTimerStoppedRow, true, false)
	e.checkHookRows(KindTimerFiredRow, isPending, isPending && !e.isAffectedByLoss)
	if rowCount := len(e.byKind[KindTimerFiredRow]); rowCount > 1 && rowCount > e.countKeptRows(KindTimerFiredRow) {
		e.reportViolation(G8, "the timer fired again after its first firing was lost with a disk")
	}
}
