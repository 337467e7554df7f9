package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Peers list their records of every predecessor. Those of an incarnation that was replaced before the latest loss have been in the
// report of that time if the peer answered, and an operator who followed both reports would enter an effect twice. So the report lists them apart.

// earlierLoss is that part of a recovery. Like the other findings, it needs no undo.
type earlierLoss struct {
	earlierFindings [findingCount]map[findingKey]base.RecoveryEntry
}

// storeListedPeers records which peers the final report covers.
func (m *Machine) storeListedPeers() {
	for _, scan := range listByKey(m.recovery.scans) {
		if ch := scan.peer.getLiveChannel(); ch != nil && scan.isListed.Get() {
			m.editChannel(ch)
			ch.HasListedRecords = true
			m.forceCommit()
		}
	}
}

// listEarlierIncarnations returns the predecessors whose records at p have been in a report before the latest loss.
func (m *Machine) listEarlierIncarnations(p *peer) []base.Incarnation {
	count := 0
	for _, ch := range p.channels {
		if ch.HasListedRecords { // replaceIncarnation adds the incarnation of ch directly after its predecessors.
			count = max(count, slices.Index(m.meta.Predecessors, ch.Predecessor))
		}
	}
	return m.meta.Predecessors[:count]
}

// addChannelFinding is addFinding for a call on the channel with tag.
func (m *Machine) addChannelFinding(kind finding, tag uint64, entry base.RecoveryEntry) {
	if m.recovery != nil && (m.isEarlierChannel(entry.Caller, tag) || m.isEarlierChannel(entry.Callee, tag)) {
		m.recovery.storeFinding(&m.recovery.earlierFindings[kind], entry)
	} else {
		m.addFinding(kind, entry)
	}
}

func (m *Machine) isEarlierChannel(peerName string, tag uint64) bool {
	scan := m.recovery.scans[peerName]
	if scan == nil || scan.hello == nil {
		return false
	}
	return slices.ContainsFunc(m.listEarlierIncarnations(scan.peer), func(own base.Incarnation) bool {
		matches := func(other base.Incarnation) bool {
			return tag == computeChannelTag(own, other) || tag == computeChannelTag(other, own)
		}
		return matches(scan.hello.Incarnation) || slices.ContainsFunc(scan.hello.Predecessors, matches)
	})
}
