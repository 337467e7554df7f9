package checker

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// lossScope says how the losses of a run concern one subject.
type lossScope struct {
	// isAffectedByLoss says that a Loss may have destroyed commits that concern the subject.
	isAffectedByLoss bool
	// isLossUndetected says that a violation of the current rule lies within the limit of G8.
	isLossUndetected bool
	// isCallerLossUndetected says so for the rules that read only the caller's events.
	isCallerLossUndetected bool
	// mayRepeatChildren says that the call can have run twice, and have sent children both times.
	mayRepeatChildren bool
}

// lineage relates calls across instances: a loss can repeat the descendants of a call, and an
// operator's resolution can fail its ancestors.
type lineage struct {
	parents               map[base.CallID]base.CallID
	mayRepeatChildren     map[base.CallID]bool
	hasAffectedDescendant map[base.CallID]bool
}

// buildLineage reads the history once, unless no disk was lost.
func buildLineage(set *partitionSet, losses []Loss) (lineage, error) {
	result := lineage{map[base.CallID]base.CallID{}, map[base.CallID]bool{}, map[base.CallID]bool{}}
	var (
		reader      groupReader
		current     group
		affectedIDs []base.CallID
	)
	for index := 0; index < len(set.partitions) && len(losses) > 0; index++ {
		if err := reader.visitGroups(set, index, func(key subject, events []Event) {
			if key.kind != subjectCall {
				return
			}
			current.indexEvents(key, events)
			if commit := current.findEvent(KindCommitted, KindResultRow); commit != nil && !commit.Parent.IsZero() {
				result.parents[key.id] = commit.Parent
			}
			if scope := current.computeLossScope(losses); scope.isAffectedByLoss {
				affectedIDs, result.mayRepeatChildren[key.id] = append(affectedIDs, key.id), scope.mayRepeatChildren
			}
		}); err != nil {
			return result, err
		}
	}
	for _, id := range affectedIDs {
		for _, ancestor := range result.listAncestors(id) {
			result.hasAffectedDescendant[ancestor] = true
		}
	}
	return result, nil
}

func (l *lineage) listAncestors(id base.CallID) (ancestors []base.CallID) {
	for id = l.parents[id]; !id.IsZero() && !slices.Contains(ancestors, id); id = l.parents[id] {
		ancestors = append(ancestors, id)
	}
	return ancestors
}

func (l *lineage) hasRepeatedAncestor(id base.CallID) bool {
	return slices.ContainsFunc(l.listAncestors(id), func(ancestor base.CallID) bool { return l.mayRepeatChildren[ancestor] })
}

func (g *group) computeLossScope(losses []Loss) (scope lossScope) {
	for _, loss := range losses {
		if !g.involvesInstance(loss.Instance) || !g.overlapsLoss(&loss) {
			continue
		}
		scope.isAffectedByLoss = true
		if !loss.Undetected || loss.Confirmed && g.countKeptRows(KindEffectRow) > 1 {
			continue
		}
		scope.isLossUndetected = true
		if event := g.findEvent(KindCallRow, KindCommitted, KindResultRow, KindStatus); event != nil && event.Instance == loss.Instance {
			scope.isCallerLossUndetected = true
		}
		if !loss.Confirmed || slices.ContainsFunc(loss.PeersWithoutEvidence, g.involvesInstance) {
			scope.mayRepeatChildren = true
		}
	}
	return scope
}

// overlapsLoss reports whether the subject had work pending at some time of loss.
func (g *group) overlapsLoss(loss *Loss) bool {
	firstTime, lastTime := g.events[0].Time, g.events[0].Time
	for index := range g.events {
		firstTime, lastTime = min(firstTime, g.events[index].Time), max(lastTime, g.events[index].Time)
	}
	return firstTime <= loss.To && (lastTime >= loss.From || !g.isSettled())
}

// isSettled reports whether the subject's last event left no work pending on either side.
func (g *group) isSettled() bool {
	return len(g.byKind[KindEffectRow]) > 0 && len(g.byKind[KindResultRow]) > 0 || g.findEvent(KindTimerStoppedRow, KindTimerFiredRow) != nil
}

// hasCallerLostCommits reports whether the caller lost commits that it made before calleeEvent.
func (e *evaluator) hasCallerLostCommits(calleeEvent *Event) bool {
	return calleeEvent != nil && slices.ContainsFunc(e.options.Losses, func(loss Loss) bool {
		return loss.Instance == calleeEvent.Peer && loss.From <= calleeEvent.Time
	})
}
