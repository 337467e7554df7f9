package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Peers list their records of every predecessor. Those of an incarnation that was replaced before the latest loss have been in the
// report of that time, and an operator who followed both reports would enter an effect twice. So the report lists them apart.

// earlierLoss is that part of a recovery. Like the other findings, it needs no undo.
type earlierLoss struct {
	earlierIncarnations []base.Incarnation
	earlierFindings     [findingCount]map[findingKey]base.RecoveryEntry
}

// listEarlierIncarnations returns the predecessors that the database had before its latest loss. isNewLoss says that no recovery
// has replaced the incarnation for that loss yet.
func (m *Machine) listEarlierIncarnations(isNewLoss bool) []base.Incarnation {
	if isNewLoss && m.meta.Confirmed {
		return m.meta.Predecessors
	}
	count := 0
	for _, ch := range m.channels { // replaceIncarnation adds the incarnation of these channels before all others.
		count = max(count, slices.Index(m.meta.Predecessors, ch.Predecessor))
	}
	return m.meta.Predecessors[:count]
}

// addChannelFinding is addFinding for a call on the channel with tag.
func (m *Machine) addChannelFinding(kind finding, tag uint64, entry base.RecoveryEntry) {
	if m.recovery != nil && (m.isEarlierChannel(entry.Caller, tag) || m.isEarlierChannel(entry.Callee, tag)) {
		storeFinding(&m.recovery.earlierFindings[kind], entry)
	} else {
		m.addFinding(kind, entry)
	}
}

func (m *Machine) isEarlierChannel(peerName string, tag uint64) bool {
	scan := m.recovery.scans[peerName]
	if scan == nil || scan.hello == nil {
		return false
	}
	return slices.ContainsFunc(m.recovery.earlierIncarnations, func(own base.Incarnation) bool {
		matches := func(other base.Incarnation) bool {
			return tag == computeChannelTag(own, other) || tag == computeChannelTag(other, own)
		}
		return matches(scan.hello.Incarnation) || slices.ContainsFunc(scan.hello.Predecessors, matches)
	})
}
