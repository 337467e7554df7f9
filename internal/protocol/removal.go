package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A peer stores the end of an instance's drain in their channel, and then waits for that instance no more. The lock of the service
// makes the name final. Release b445def9 let a new database succeed a drained one, so the handshake still accepts such a successor.

// storeDrainState sets what is known of the drain of the peer of ch.
func (m *Machine) storeDrainState(ch *channel, state wire.DrainState) {
	if ch.Drain != state {
		m.editChannel(ch)
		ch.Drain, ch.RemovedOnNode = state, ""
		m.forceCommit()
	}
}

// listPresentedPredecessors returns Hello.Predecessors for a peer whose latest Hello is hello, or nil before its first.
// To a peer that has missed its drain, a removed incarnation is lost like any other predecessor.
func (m *Machine) listPresentedPredecessors(hello *wire.Hello) []base.Incarnation {
	if hello == nil || hello.SeenDrain != wire.NotDrained || !m.fencing.PrecedesRemoval(hello) {
		return m.meta.Predecessors
	}
	return append(slices.Clip(m.meta.Predecessors), hello.SeenIncarnation)
}

// getSeenDrain returns the stored state of the drain of p, unless a record is still open.
func (p *peer) getSeenDrain() wire.DrainState {
	if p.hasOpenRecords() {
		return wire.NotDrained
	}
	return p.getLiveRecord().Drain
}

// storeRemovedPeers records which drained peers a new directory omits, and the removals in its locks. A recovery then knows that
// the lost commits had no calls with those instances.
func (m *Machine) storeRemovedPeers() {
	if m.checkedDirectory.Get() == m.directory {
		return
	}
	m.checkedDirectory.Set(&m.transaction.undo, m.directory)
	for _, ch := range m.channels {
		if _, isListed := m.directory.GetInstance(ch.Peer); !isListed && !ch.Retired && ch.Drain == wire.Drained {
			m.storeDrainState(ch, wire.DrainedAndRemoved)
		}
	}
	var removals []record.RemovalDigest
	for _, lock := range m.directory.ListLocksWithRemovals() {
		removals = append(removals, record.ComputeRemovalDigest(lock))
	}
	if m.hasFormat(record.Format9) && !slices.Equal(removals, m.meta.KnownRemovals) {
		m.editMeta().KnownRemovals = removals
		m.forceCommit()
	}
}

func hasCarriedCalls(ch *record.ChannelRecord) bool {
	return ch.LastSequence != 0 || ch.Received.GetLast() != 0
}

// isDrainedWithout returns Hello.IsDrained for the peer of ch. A drain that has ended before the two met has not waited for that
// peer, so the instance can be removed before its Drain arrives. The peer would then wait for it after a reboot.
func (m *Machine) isDrainedWithout(ch *record.ChannelRecord) bool {
	return m.meta.Draining && !hasCarriedCalls(ch) && !m.hasDrainWork()
}

// storePeerState records what the accepted Hello of s says about the peer, which has checked this instance's Hello.
func (m *Machine) storePeerState(s *session) {
	ch := s.channel
	if listed, _ := m.directory.GetInstance(ch.Peer); ch.Service != listed.Service {
		m.editChannel(ch)
		ch.Service = listed.Service
		m.forceCommit()
	}
	switch {
	case s.hello.IsDrained && !hasCarriedCalls(&ch.ChannelRecord):
		m.storeDrainState(ch, wire.Drained)
	case s.hello.Draining:
		m.storeDrainState(ch, min(ch.Drain, wire.Drained))
	default:
		m.storeDrainState(ch, wire.NotDrained)
	}
}

// updateRemovalIndexes derives the changes of record.CalleeIndex and record.ShardIndex from those of the transaction.
func (m *Machine) updateRemovalIndexes() {
	getPeerName := m.GetPeerName
	for index := range m.transaction.calls {
		image := &m.transaction.calls[index]
		if image.call.dirty {
			m.replaceEntry(record.CalleeIndex, image.before.GetCalleeEntry(getPeerName), image.call.GetCalleeEntry(getPeerName))
			m.replaceEntry(record.ShardIndex, image.before.GetShardEntry(), image.call.GetShardEntry())
		}
	}
	for index := range m.transaction.runs {
		image := &m.transaction.runs[index]
		if image.run.dirty {
			m.replaceEntry(record.ShardIndex, image.before.GetShardEntry(), image.run.GetShardEntry())
		}
	}
}

func (m *Machine) replaceEntry(index record.Index, before, after record.Entry) {
	if before != after && before.Call != 0 {
		m.storage.RemoveEntry(index, before)
	}
	if before != after && after.Call != 0 {
		m.storage.AddEntry(index, after)
	}
}

// listCalleeKeys returns the keys of the entries of record.CalleeIndex that keep p from being removed.
func (m *Machine) listCalleeKeys(p *peer) []int64 {
	keys := []int64{record.GetCalleeKey(p.name, base.MethodName{})}
	for name, target := range m.methods {
		if target.has(CompensateHook) {
			keys = append(keys, record.GetCalleeKey(p.name, name))
		}
	}
	slices.Sort(keys)
	return keys
}

// hasDependentCalls reports whether this instance may yet need p for a compensation, or for a call that only p may run.
func (m *Machine) hasDependentCalls(p *peer) bool {
	for _, key := range m.listCalleeKeys(p) {
		if len(m.storage.ListEntries(record.CalleeIndex, record.Entry{Key: key}, key, 1)) > 0 {
			return true
		}
	}
	return false
}

// traceDependentCalls binds the calls that only the draining peer of s may run, and starts a trace at each parent that
// can still compensate there. Each call of it continues with the next batch.
func (m *Machine) traceDependentCalls(s *session) {
	if s.dependentCursors == nil {
		s.dependentCursors = map[int64]base.RecordID{}
	}
	for _, key := range m.listCalleeKeys(s.peer) {
		entries := m.storage.ListEntries(record.CalleeIndex, record.Entry{Key: key, Call: s.dependentCursors[key]}, key, m.limits.BatchSize)
		s.dependentCursors[key] = 0
		if len(entries) == m.limits.BatchSize {
			s.dependentCursors[key] = entries[len(entries)-1].Call + 1
		}
		for _, entry := range entries {
			switch c := m.loadCall(entry.Call); {
			case c == nil: // The storage has failed.
			case c.State.IsFinal():
				m.traceRun(m.readTracedRun(c.GetOptions().Parent), wire.Trace{})
			default:
				m.traceCallOrBlockerForDrain(c)
			}
		}
	}
}
