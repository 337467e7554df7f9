package protocol

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const (
	// The bits of an incarnation above incarnationRandomBits are its generation, which is higher than
	// that of each predecessor. Peers store incarnations, so no restore makes it go back.
	incarnationRandomBits = 48
	// revisionBits gives each generation its own range of revisions, above any that a client can have
	// seen in lost commits (G4).
	revisionBits = 44
)

var errIncarnationReplaced = errors.New("this instance took a new incarnation")

// addPredecessors records that this database replaces incarnations.
func (m *Machine) addPredecessors(incarnations ...base.Incarnation) {
	for _, incarnation := range incarnations {
		if incarnation != 0 && !slices.Contains(m.meta.Predecessors, incarnation) {
			m.editMeta().Predecessors = append(slices.Clip(m.meta.Predecessors), incarnation)
		}
	}
}

// replaceIncarnation makes a database that lost commits safe to run, in one transaction. The lost
// commits may have executed anything that is open here, so none of it executes again. known lists
// the incarnations of this instance that peers have stored.
func (m *Machine) replaceIncarnation(known []base.Incarnation) {
	m.addPredecessors(m.meta.Incarnation)
	m.addPredecessors(known...)
	previous, meta := m.meta.Incarnation, m.editMeta()
	meta.Incarnation = Succession{Generation: m.getMinGeneration(m.self.Name) + 1, Predecessors: meta.Predecessors}.DrawIncarnation(m.random)
	meta.FileIdentity, meta.Confirmed, meta.Running = m.fencing.FileIdentity, true, false
	meta.RemovalsBeforeLoss = meta.KnownRemovals
	if m.hasFormat(record.Format9) && m.recovery.GetReason() == "" {
		meta.RecoveryCause, meta.WasForced = meta.Fence, m.recovery.IsForcedReplica()
	}
	meta.Shards = record.ShardState{IsTracked: true} // The backup may precede a shard move of release b445def9.
	m.fencing.RequireConfirmations(nil)              // The new incarnation has no commit to lose.
	m.skipLostTicks()
	for _, s := range m.listSessions() {
		m.closeSession(s, errIncarnationReplaced)
	}
	for _, ch := range m.channels {
		if ch.Predecessor == 0 {
			m.replaceChannel(ch, previous)
		}
	}
	for _, index := range []record.Index{record.BacklogIndex, record.OrderingIndex, record.TimerIndex, record.ChildIndex} {
		for _, entry := range m.storage.ListEntries(index, record.Entry{}, math.MaxInt64, math.MaxInt) {
			m.loadCall(entry.Call)
		}
	}
	m.restoreAllRecords(selectAnyRecord)
	for _, c := range listByKey(m.calls) {
		m.inheritCall(c)
	}
	for _, r := range listByKey(m.runs) {
		m.inheritRun(r)
	}
}

// replaceChannel retires a channel of the incarnation previous. Its successor keeps what is known
// of the peer, which may be the only proof that the peer has lost commits too.
func (m *Machine) replaceChannel(ch *channel, previous base.Incarnation) {
	m.editChannel(ch)
	switch {
	case ch.Retired: // It needs no successor.
	case ch.Peer == m.self.Name:
		m.createChannel(ch.peer, m.meta.Incarnation).Position = m.position
	default:
		successor := m.createChannel(ch.peer, ch.Incarnation)
		successor.Position, successor.Service, successor.Drain = ch.Position, ch.Service, ch.Drain
	}
	ch.Predecessor, ch.Retired = previous, true
}

func (m *Machine) inheritCall(c *call) {
	m.editCall(c)
	c.Inherited = true
	// A timer that is due has not fired until its hook has committed.
	isUnfiredTimer := c.Method.IsTimer() && c.ResultPending
	if !c.State.IsFinal() || isUnfiredTimer {
		c.ResultPending, c.Hook, c.FinishedAt = false, record.Execution{}, 0
		m.markInDoubt(c, "the call was open in a database that lost later commits")
		if c.RunCounter > 0 && m.GetPeerName(c.Channel) != m.self.Name {
			c.Risk = record.RiskOfRun
		}
		c.Revision = max(c.Revision, m.computeFirstRevision())
	}
}

// computeFirstRevision returns the lowest revision of an inherited call. If one backup is restored twice and
// no peer that answers knows the first recovery, the generation repeats, and only the clock orders the two.
func (m *Machine) computeFirstRevision() uint64 {
	return uint64(GetGeneration(m.meta.Incarnation))<<revisionBits + uint64(max(time.Duration(m.now.Wall).Milliseconds(), 0))
}

// GetFailureRevisionLowerBound returns the start of the revisions that a database reports for its failed and cancelled calls. A recovery
// does not rewrite those calls, although the lost commits may have raised their revisions with a re-drive.
func GetFailureRevisionLowerBound(incarnation base.Incarnation) uint64 {
	return uint64(GetGeneration(incarnation)) << revisionBits
}

// GetFailureRevisionLowerBound is the function of that name for this database.
func (m *Machine) GetFailureRevisionLowerBound() uint64 {
	return GetFailureRevisionLowerBound(m.meta.Incarnation)
}

// RaiseRevision moves revision into the range that starts at lowerBound, unless it is there already.
func RaiseRevision(revision, lowerBound uint64) uint64 {
	return max(revision, lowerBound+revision%(1<<revisionBits))
}
