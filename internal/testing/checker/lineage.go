package checker

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// lineage relates calls across instances: a loss can repeat the descendants of a call, and an
// operator's resolution can fail its ancestors.
type lineage struct {
	parents               map[base.CallID]base.CallID
	scopes                map[base.CallID]lossScope
	hasAffectedDescendant map[base.CallID]bool
}

// buildLineage reads the history once, unless no disk was lost.
func buildLineage(set *partitionSet, losses []Loss) (lineage, error) {
	result := lineage{map[base.CallID]base.CallID{}, map[base.CallID]lossScope{}, map[base.CallID]bool{}}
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
				affectedIDs, result.scopes[key.id] = append(affectedIDs, key.id), scope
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
	return slices.ContainsFunc(l.listAncestors(id), func(ancestor base.CallID) bool { return l.scopes[ancestor].mayRepeatChildren })
}
