package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A drain and an ordering key both hold calls back until other calls have finished. Those can wait
// for the calls that are held back, through children on any number of instances. No instance sees
// that whole wait-for graph, so a Dependency message follows its edges:
//
//   - from a bound call to its run,
//   - from a run to the child that it waits for, and to the call of each CallWait,
//   - from a call behind an ordering key to the call that holds the key.
//
// The origin repeats the message while it waits, so nothing is stored and any message may be lost.
// Calls that nothing holds back cost no message (journal/wait-cycles.md).

const (
	// minTraceInterval is the least time between two traces from one origin.
	minTraceInterval = 200 * time.Millisecond
	// visitDuration is how long a run ignores further messages from an origin. That keeps duplicates
	// from multiplying, and a cycle from becoming a busy loop.
	visitDuration = minTraceInterval / 2
)

// dependencyTracer is the volatile state of following wait-for edges.
type dependencyTracer struct {
	// visited is cleared by visitTimer.
	visited    map[runVisit]bool
	visitTimer timer
	drainTimer timer
	// orderedWaits is indexed by the id of the awaited child.
	orderedWaits map[base.RecordID]*orderedWait
}

type runVisit struct {
	run    base.RecordID
	waiter base.CallID
}

// sendDependency passes trace on to the run of c, if c is bound to a connected peer.
func (m *Machine) sendDependency(c *call, trace wire.Trace) {
	if c.State == base.StateInDoubt {
		m.sendLateDependency(c, trace)
	} else if c.Phase == record.PhaseBound {
		if s := m.requireSession(m.getChannel(c.Channel)); s != nil {
			m.sendAfterCommit(s, &wire.Dependency{Sequence: c.Sequence, Trace: trace})
		}
	}
}

// sendLateDependency tells every instance that may still run c, since the lost commits can have bound
// it to any. One that does keeps a connection open.
func (m *Machine) sendLateDependency(c *call, trace wire.Trace) {
	if !c.Inherited || c.Method.IsTimer() {
		return
	}
	for _, name := range m.rankings.Get(c.Method.Service) {
		if p := m.peers[name]; p != nil && p.session != nil {
			m.sendAfterCommit(p.session, &wire.LateDependency{CallID: c.ID, Trace: trace})
		}
	}
}

// findRetiredRun returns the run of a call that an earlier incarnation of the peer made, or nil.
func (m *Machine) findRetiredRun(s *session, id base.CallID) *run {
	// The retirement is stored once s is established, and a retired channel gets no further run.
	if s.retiredRuns == nil && s.isEstablished() {
		s.retiredRuns = map[base.CallID]base.RecordID{}
		for _, ch := range s.peer.channels {
			for _, r := range ch.runs {
				if ch.Retired {
					s.retiredRuns[r.CallID] = max(s.retiredRuns[r.CallID], r.ID) // Any earlier run of the call was rejected.
				}
			}
		}
	}
	return m.runs[s.retiredRuns[id]]
}

// traceRun continues trace at r, which is nil if the run has ended.
func (m *Machine) traceRun(r *run, trace wire.Trace) {
	if r == nil {
		return
	}
	r.isAwaitedByDrain = r.isAwaitedByDrain || trace.Waiter.IsZero()
	switch isWaiting := r.awaitedChild != 0 || len(r.listCallWaits()) > 0; {
	case !isWaiting || !m.visitRun(runVisit{r.ID, trace.Waiter}): // The trace ends here.
	case trace.Waiter.IsZero():
		m.traceRunForDrain(r)
	default:
		m.traceRunForOrdering(r, trace)
	}
}

// visitRun reports whether visit is the first of its kind since visitTimer last fired.
func (m *Machine) visitRun(visit runVisit) (isFirst bool) {
	tracer := &m.tracer
	if tracer.visited == nil {
		tracer.visited = map[runVisit]bool{}
		m.armTimer(&tracer.visitTimer, visitDuration, timerFunc(func(*Machine) { tracer.visited = nil }))
	}
	isFirst, tracer.visited[visit] = !tracer.visited[visit], true
	return isFirst
}
