package replication

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// silence says for how long a member has responded to no leader. Heartbeats and reports carry the silences, so that
// the timeouts of demotion and replacement continue when the leader changes or restarts.
type silence struct {
	Node     string
	Duration time.Duration
	// IsExact says that the leader has seen the member's last response. Otherwise Duration is a lower bound.
	IsExact bool
}

// silentMember is a silence that began at since, on Node.clock.
type silentMember struct {
	node    string
	since   time.Duration
	isExact bool
}

// silenceTable has the members that the latest leader does not hear. It is not stored.
type silenceTable []silentMember

func (t silenceTable) find(node string) (since time.Duration, isSilent bool) {
	if index := slices.IndexFunc(t, func(m silentMember) bool { return m.node == node }); index >= 0 {
		return t[index].since, true
	}
	return 0, false
}

// interpolateClock adds the time since the last tick to Node.clock. The nodes' ticks are not aligned, so whole ticks
// would let a silence grow each time that it passes to another node.
func (n *Node) interpolateClock() time.Duration {
	interval := n.getTickInterval()
	return n.clock + min(interval, interval+n.scheduler.Now().Monotonic-n.congestion.tickDueAt)
}

func (t silenceTable) listSilences(now time.Duration) (silences []silence) {
	for _, m := range t {
		silences = append(silences, silence{m.node, now - m.since, m.isExact})
	}
	return silences
}

// recordSilences replaces the table with the leader's. A leader that has restarted may not know the whole duration yet.
func (g *group) recordSilences(silences []silence) {
	var next silenceTable
	for _, received := range silences {
		since := g.node.interpolateClock() - received.Duration
		if known, isSilent := g.silentMembers.find(received.Node); isSilent && !received.IsExact {
			since = min(since, known)
		}
		next = append(next, silentMember{received.Node, since, received.IsExact})
	}
	g.silentMembers = next
}

// refreshSilences derives the table from the followers, for the next heartbeat and for a later term.
func (l *leadership) refreshSilences() {
	l.silentMembers = l.silentMembers[:0]
	for _, f := range l.followers {
		if !f.hasResponded || !l.isResponding(f) {
			l.silentMembers = append(l.silentMembers, silentMember{f.peer.name, f.silentSince, f.hasResponded})
		}
	}
}

// extendSilences applies a report's silences to the followers that have not responded in this term.
func (l *leadership) extendSilences(silences []silence) {
	for _, received := range silences {
		if f := l.findFollower(received.Node); f != nil && !f.hasResponded {
			f.silentSince = min(f.silentSince, l.node.interpolateClock()-received.Duration)
		}
	}
}

// isSilentFor reports whether f has responded to no leader for timeout. Another replica's table can be outdated, so f first
// gets the time to respond in this term.
func (l *leadership) isSilentFor(f *follower, timeout time.Duration) bool {
	return l.node.clock-f.silentSince >= timeout && l.node.clock-f.respondedAt > l.node.getTimeouts(f.peer).silence
}

func codeSilences(c *binenc.Coder, silences *[]silence) {
	binenc.Slice(c, silences, func(c *binenc.Coder, value *silence) {
		binenc.String(c, &value.Node)
		binenc.Int(c, &value.Duration)
		c.Bool(&value.IsExact)
	})
}
