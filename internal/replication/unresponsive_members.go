package replication

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// unresponsivePeriod says for how long a member has responded to no leader. Heartbeats and reports carry the unresponsive periods, so that
// the timeouts of demotion and replacement continue when the leader changes or restarts.
type unresponsivePeriod struct {
	Node     string
	Duration time.Duration
	// IsExact says that the leader has seen the member's last response. Otherwise Duration is a lower bound.
	IsExact bool
}

// unresponsiveMember has the start of a member's unresponsive period, on Node.clock.
type unresponsiveMember struct {
	node    string
	since   time.Duration
	isExact bool
}

// unresponsiveTable has the members that the latest leader gets no response from. It is not stored.
type unresponsiveTable []unresponsiveMember

func (t unresponsiveTable) find(node string) (since time.Duration, isUnresponsive bool) {
	if index := slices.IndexFunc(t, func(m unresponsiveMember) bool { return m.node == node }); index >= 0 {
		return t[index].since, true
	}
	return 0, false
}

// interpolateClock adds the time since the last tick to Node.clock. The nodes' ticks are not aligned, so whole ticks
// would let an unresponsive period grow each time that it passes to another node.
func (n *Node) interpolateClock() time.Duration {
	interval := n.getTickInterval()
	return n.clock + min(interval, interval+n.scheduler.Now().Monotonic-n.congestion.tickDueAt)
}

func (t unresponsiveTable) listPeriods(now time.Duration) (periods []unresponsivePeriod) {
	for _, m := range t {
		periods = append(periods, unresponsivePeriod{m.node, now - m.since, m.isExact})
	}
	return periods
}

// recordUnresponsivePeriods replaces the table with the leader's. A leader that has restarted may not know the whole duration yet.
func (g *group) recordUnresponsivePeriods(periods []unresponsivePeriod) {
	var next unresponsiveTable
	for _, received := range periods {
		since := g.node.interpolateClock() - received.Duration
		if known, isUnresponsive := g.unresponsiveMembers.find(received.Node); isUnresponsive && !received.IsExact {
			since = min(since, known)
		}
		next = append(next, unresponsiveMember{received.Node, since, received.IsExact})
	}
	g.unresponsiveMembers = next
}

// refreshUnresponsivePeriods derives the table from the followers, for the next heartbeat and for a later term.
func (l *leadership) refreshUnresponsivePeriods() {
	l.unresponsiveMembers = l.unresponsiveMembers[:0]
	for _, f := range l.followers {
		if !f.hasResponded || !l.isResponding(f) {
			l.unresponsiveMembers = append(l.unresponsiveMembers, unresponsiveMember{f.peer.name, f.unresponsiveSince, f.hasResponded})
		}
	}
}

// extendUnresponsivePeriods applies a report's unresponsive periods to the followers that have not responded in this term.
func (l *leadership) extendUnresponsivePeriods(periods []unresponsivePeriod) {
	for _, received := range periods {
		if f := l.findFollower(received.Node); f != nil && !f.hasResponded {
			f.unresponsiveSince = min(f.unresponsiveSince, l.node.interpolateClock()-received.Duration)
		}
	}
}

// isUnresponsiveFor reports whether f has responded to no leader for timeout. Another replica's table can be outdated, so f first
// gets the time to respond in this term.
func (l *leadership) isUnresponsiveFor(f *follower, timeout time.Duration) bool {
	return l.node.clock-f.unresponsiveSince >= timeout && l.node.clock-f.respondedAt > l.node.getTimeouts(f.peer).response
}

func codeUnresponsivePeriods(c *binenc.Coder, periods *[]unresponsivePeriod) {
	binenc.Slice(c, periods, func(c *binenc.Coder, value *unresponsivePeriod) {
		binenc.String(c, &value.Node)
		binenc.Int(c, &value.Duration)
		c.Bool(&value.IsExact)
	})
}
