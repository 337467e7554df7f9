package replication

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A node is quiescent if its groups are complete, and for Limits.QuiescenceTimeout it has written no log and exchanged only periodic
// messages. It then ticks once per election timeout, and ends each frame with a kindQuiescent (journal/idle-nodes.md).
//
// Invariants:
//   - Quiescence changes only when an unresponsive period is noticed. It does not last while a group or a peer has a known fault.
//   - The tick that begins it sends a frame to every peer, and any other message ends it at once.
//   - The timeout for a peer's unresponsiveness is extended while either node is quiescent, and for one election timeout afterwards,
//     in which each of their groups exchanges a heartbeat and a report.

// quiescence is the state of this node or of a peer.
type quiescence struct {
	// extendedUntil is on Node.clock. It is whileQuiescent during quiescence.
	extendedUntil time.Duration
}

const whileQuiescent time.Duration = math.MaxInt64

func (q *quiescence) isQuiescent() bool { return q.extendedUntil == whileQuiescent }

func (n *Node) setQuiescent(q *quiescence, isQuiescent bool) {
	if isQuiescent {
		q.extendedUntil = whileQuiescent
	} else if q.isQuiescent() {
		q.extendedUntil = n.clock + n.limits.ElectionTimeout
	}
}

// hasExtendedTimeout reports whether quiescence explains long unresponsive periods and round trips of p.
func (n *Node) hasExtendedTimeout(p *peer) bool {
	return n.clock <= max(n.extendedUntil, p.extendedUntil)
}

// GetQuiescentTick returns a value that identifies the latest tick if the node is quiescent, and otherwise 0. Options.Notify
// follows each change, so the owner's periodic work can share the wake-ups of those ticks.
func (n *Node) GetQuiescentTick() uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isQuiescent() {
		return 0
	}
	return uint64(n.clock)
}

func (n *Node) getTickInterval() time.Duration {
	if n.isQuiescent() {
		return n.limits.ElectionTimeout
	}
	return n.limits.HeartbeatInterval
}

// updateQuiescence follows the advance of the clock in a tick.
func (n *Node) updateQuiescence() {
	wasQuiescent := n.isQuiescent()
	n.setQuiescent(&n.quiescence, n.canQuiesce())
	if wasQuiescent || n.isQuiescent() {
		n.options.Notify()
	}
}

func (n *Node) canQuiesce() bool {
	isUnsettled := func(p *peer) bool {
		return p.outbound == nil || n.clock-p.lastReceivedAt > n.limits.ElectionTimeout || n.clock-p.neededAt > n.limits.ElectionTimeout
	}
	return n.clock-n.activeAt >= n.limits.QuiescenceTimeout && n.isElectionTimeoutTick() && !n.isStopping && !n.log.isFlushing && n.log.err == nil &&
		!slices.ContainsFunc(n.peers, isUnsettled) && !slices.ContainsFunc(n.groups, (*group).needsTicks)
}

// needsTicks reports whether the group has work in progress or a timeout running.
func (g *group) needsTicks() bool {
	if g.raft == nil || !g.HasData || g.hasTask || g.databaseErr != nil || g.needsSync() || g.node.clock >= g.verifyAt ||
		len(g.unresponsiveMembers) > 0 || g.writer == nil && g.writtenIndex < g.changeIndex {
		return true
	}
	l := g.leadership
	if l == nil {
		return g.leader == nil
	}
	return l.successor != nil || slices.ContainsFunc(l.followers, func(f *follower) bool { return !l.isCurrent(f) })
}

// noteActivity ends or postpones quiescence.
func (n *Node) noteActivity() {
	if n.activeAt = n.clock; !n.isQuiescent() || n.isClosed {
		return
	}
	n.setQuiescent(&n.quiescence, false)
	n.options.Notify()
	// The caller may hold its own locks, which the simulator's tickAlarm.Reset takes.
	n.tickAlarm.Stop()
	n.scheduler.AfterFunc(n.limits.HeartbeatInterval, n.tick)
	n.congestion.tickDueAt = n.scheduler.Now().Monotonic + n.limits.HeartbeatInterval
}

// noteMessage takes each message that is sent or received.
func (n *Node) noteMessage(m *message) {
	isPeriodic := m.Kind == kindPing || m.Kind == kindPong || m.Kind == kindQuiescent || m.Kind == kindDelays || m.Kind == kindReport ||
		m.Kind == kindRaft && (m.Heartbeat.IsPeriodic || m.Raft.GetType() == raftpb.MsgHeartbeatResp)
	if !isPeriodic {
		n.noteActivity()
	}
}
