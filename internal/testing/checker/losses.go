package checker

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// lossScope says how the losses of a run concern one subject.
type lossScope struct {
	// mayBeInDoubt says that the subject was open at some time between a backup and its recovery.
	mayBeInDoubt bool
	// isAffectedByLoss says that a Loss may have destroyed commits that concern the subject.
	isAffectedByLoss bool
	// isAffectedAtCaller says so for the commits of the caller.
	isAffectedAtCaller bool
	// isLossUndetected says that a violation of the current rule lies within the limit of G8.
	isLossUndetected bool
	// isCallerLossUndetected says so for the rules that read only the caller's events.
	isCallerLossUndetected bool
	// mayRepeatChildren says that the call can have run twice, and have sent children both times.
	mayRepeatChildren bool
}

func (g *group) computeLossScope(losses []Loss) (scope lossScope) {
	for index := range losses {
		loss := &losses[index]
		if !g.involvesInstance(loss.Instance) || !g.overlapsLoss(loss) {
			continue
		}
		scope.mayBeInDoubt = true
		if !g.wasCreatedAfterFence(loss) {
			g.widenLossScope(&scope, loss)
		}
	}
	return scope
}

// widenLossScope adds to scope what loss, which affects the subject, can cause.
func (g *group) widenLossScope(scope *lossScope, loss *Loss) {
	callerEvent := g.findEvent(KindCallRow, KindCommitted, KindResultRow, KindStatus)
	isAtCaller := callerEvent != nil && callerEvent.Instance == loss.Instance
	scope.isAffectedByLoss = true
	scope.isAffectedAtCaller = scope.isAffectedAtCaller || isAtCaller
	if !loss.Undetected || loss.Confirmed && g.countKeptRows(KindEffectRow) > 1 {
		return
	}
	scope.isLossUndetected = true
	scope.isCallerLossUndetected = scope.isCallerLossUndetected || isAtCaller
	scope.mayRepeatChildren = scope.mayRepeatChildren || !loss.Confirmed || slices.ContainsFunc(loss.PeersWithoutEvidence, g.involvesInstance)
}

// overlapsLoss reports whether the subject had work pending at some time of loss.
func (g *group) overlapsLoss(loss *Loss) bool {
	firstTime, lastTime := g.getTimeRange()
	hasStarted := firstTime <= loss.To || slices.Contains(loss.ReportedCalls, g.subject.id)
	return hasStarted && (lastTime >= loss.From || !g.isSettled())
}

// wasCreatedAfterFence needs the event of the creation, because the first evidence of a child can be much later.
func (g *group) wasCreatedAfterFence(loss *Loss) bool {
	firstTime, _ := g.getTimeRange()
	return loss.FencedAt != 0 && firstTime > loss.FencedAt && g.findEvent(KindCallRow, KindTimerSetRow) != nil
}

func (g *group) getTimeRange() (first, last base.WallTime) {
	first, last = g.events[0].Time, g.events[0].Time
	for index := range g.events {
		first, last = min(first, g.events[index].Time), max(last, g.events[index].Time)
	}
	return first, last
}

// isSettled reports whether the subject had its outcome on both sides by its last event. A hook that is
// still pending then is in any later backup, and has to run.
func (g *group) isSettled() bool {
	return g.findEvent(KindResultRow, KindRolledBack, KindRefused, KindTimerStoppedRow, KindTimerFiredRow) != nil
}

// hasCallerLostCommits reports whether the caller lost commits that it made before calleeEvent.
func (e *evaluator) hasCallerLostCommits(calleeEvent *Event) bool {
	return calleeEvent != nil && slices.ContainsFunc(e.options.Losses, func(loss Loss) bool {
		return loss.Instance == calleeEvent.Peer && loss.From <= calleeEvent.Time
	})
}

// isCallLost reports whether the caller's record of the call may have been lost with its disk.
func (e *evaluator) isCallLost(commit *Event) bool {
	if commit.Parent.IsZero() {
		return commit.HasFlag(FlagLost)
	}
	// A child has no row of its own.
	return e.countKeptRows(KindResultRow) == 0 && slices.ContainsFunc(e.options.Losses, func(loss Loss) bool {
		return loss.Instance == commit.Instance && loss.From <= commit.Time && commit.Time <= loss.To
	})
}
