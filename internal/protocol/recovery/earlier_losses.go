package recovery

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Peers list their records of every predecessor. Those of an incarnation that was replaced before the latest loss have been in the
// report of that time if the peer answered, and an operator who followed both reports would enter an effect twice. So the report lists them apart.

// listEarlierIncarnations returns the predecessors whose records at peer have been in a report before the latest loss.
func (r *Recovery) listEarlierIncarnations(peer string) []base.Incarnation {
	count := 0
	for _, ch := range r.instance.ListChannels(peer) {
		if ch.HasListedRecords { // The machine adds the incarnation of ch directly after its predecessors.
			count = max(count, slices.Index(r.meta.Predecessors, ch.Predecessor))
		}
	}
	return r.meta.Predecessors[:count]
}

// precedesSiblingLoss reports whether a finished recovery of this incarnation has read an incarnation of a sibling that has been replaced
// since. Only a running instance lists its records, so the sibling's loss follows this database's, whatever the clocks say.
func (r *Recovery) precedesSiblingLoss() bool {
	return slices.ContainsFunc(r.instance.GetDirectory().ListServiceNames(r.self.Service), func(sibling string) bool {
		return slices.ContainsFunc(r.instance.ListChannels(sibling), func(ch *record.ChannelRecord) bool { return isListedBefore(ch) && ch.Retired })
	})
}

// isListedBefore reports whether an earlier report of the present incarnation has had the records of the peer of ch.
func isListedBefore(ch *record.ChannelRecord) bool { return ch.HasListedRecords && ch.Predecessor == 0 }

// listNewlyListedPeers returns base.RecoveryReport.NewlyListedPeers.
func (r *Recovery) listNewlyListedPeers() (peers []string) {
	for _, scan := range r.scans {
		if r.reason.Get() == "" && scan.IsListed() && !slices.ContainsFunc(r.instance.ListChannels(scan.Peer), isListedBefore) {
			peers = append(peers, scan.Peer)
		}
	}
	return peers
}

// addChannelFinding is addFinding for a call on the channel with tag.
func (r *Recovery) addChannelFinding(kind finding, tag uint64, entry base.RecoveryEntry) {
	if r.isEarlierChannel(entry.Caller, tag) || r.isEarlierChannel(entry.Callee, tag) {
		r.storeFinding(&r.earlierFindings[kind], entry)
	} else {
		r.addFinding(kind, entry)
	}
}

func (r *Recovery) isEarlierChannel(peerName string, tag uint64) bool {
	scan := r.scansByPeer[peerName]
	if scan == nil || scan.hello == nil {
		return false
	}
	return slices.ContainsFunc(r.listEarlierIncarnations(scan.Peer), func(own base.Incarnation) bool {
		matches := func(other base.Incarnation) bool {
			return tag == wire.ComputeChannelTag(own, other) || tag == wire.ComputeChannelTag(other, own)
		}
		return matches(scan.hello.Incarnation) || slices.ContainsFunc(scan.hello.Predecessors, matches)
	})
}
