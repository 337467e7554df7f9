package node

import (
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// A single copy has no standby links, so after a restart every caller needs a TLS handshake. Together they would take most of the
// CPU time from the start, and then from the calls of the callers that have connected (journal/takeovers.md).
const (
	// A handshake costs about as much as jobsPerAccept short calls, so a saturated writer gets half of the CPU time.
	jobsPerAccept = 32
	// Whatever the writer does, a node accepts acceptBurst connections at once, and one more in each maxAcceptInterval.
	acceptBurst       = 8
	maxAcceptInterval = 125 * time.Millisecond
	// maxStartPriority bounds the time in which the start of a node that has run before goes before its connections.
	maxStartPriority = 5 * time.Second
)

// acceptGate paces the inbound connections of a pinned single copy. Replicas need theirs at once, and so have no gate.
type acceptGate struct {
	scheduler base.Scheduler
	// engine is nil until the instance opens.
	engine atomic.Pointer[engine.Engine]

	startPriorityEnd time.Duration
	// burstFullAt is when acceptBurst connections are allowed again.
	burstFullAt time.Duration
	// spentJobCount is the part of the engine's JobCount that has admitted connections.
	spentJobCount uint64
}

// limitAccepts precedes the first Listen of network.
func (n *Node) limitAccepts(network base.Network) {
	if limiter, canLimit := network.(base.AcceptLimiter); canLimit && n.isPinned() && n.getService().Replicas == 1 {
		if n.acceptGate.scheduler = n.scheduler; n.record.Deployment != 0 {
			n.acceptGate.startPriorityEnd = n.scheduler.Now().Monotonic + maxStartPriority
		}
		limiter.LimitAccepts(n.acceptGate.admit)
	}
}

func (g *acceptGate) admit() bool {
	state := engine.WriterState{IsStarting: true}
	if opened := g.engine.Load(); opened != nil {
		state = opened.GetWriterState()
	}
	return g.admitAt(state, g.scheduler.Now().Monotonic)
}

func (g *acceptGate) admitAt(state engine.WriterState, now time.Duration) bool {
	g.spentJobCount = min(max(g.spentJobCount, state.JobCount-min(state.JobCount, acceptBurst*jobsPerAccept)), state.JobCount)
	switch {
	case !state.IsSaturated && (!state.IsStarting || now >= g.startPriorityEnd):
		return true
	case state.JobCount-g.spentJobCount >= jobsPerAccept:
		g.spentJobCount += jobsPerAccept
	case g.burstFullAt-now > (acceptBurst-1)*maxAcceptInterval:
		return false
	default: // The burst admits it.
	}
	g.burstFullAt = min(max(g.burstFullAt, now)+maxAcceptInterval, now+acceptBurst*maxAcceptInterval)
	return true
}
