package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/waitgraph"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A run can wait for a call that another instance has made. A wire.LateDependency with the id of that call continues a trace there.

// sendRemoteDependency drops trace if it first has to connect to owner. The origin of the trace repeats it.
func (m *Machine) sendRemoteDependency(owner string, id base.CallID, trace wire.Trace) {
	if _, isListed := m.directory.GetInstance(owner); !isListed || owner == m.self.Name {
		return
	}
	if p := m.getPeer(owner); p.session != nil {
		m.sendAfterCommit(p.session, &wire.LateDependency{CallID: id, Trace: trace})
	} else {
		m.requestConnection(p)
	}
}

// requestRemoteTraces asks the owner of the call of origin, if that is another instance, to start the trace of an ordering key. It
// returns that call, or zero. Few such calls have an ordering key, so only a wait of Limits.RejectionTimeout opens a connection.
func (m *Machine) requestRemoteTraces(origin waitgraph.Origin) (id base.CallID) {
	r := m.runs[origin.Run]
	if r == nil {
		return id
	}
	for _, wait := range r.listCallWaits() {
		if wait.Owner == "" || wait.Call.Counter != origin.Call {
			continue
		}
		id = wait.Call
		if p := m.peers[wait.Owner]; p != nil && p.session != nil || m.now.Monotonic-wait.startedAt >= m.limits.RejectionTimeout {
			m.sendRemoteDependency(wait.Owner, id, wire.Trace{Waiter: id})
		}
	}
	return id
}

func (m *Machine) receiveLateDependency(s *session, message *wire.LateDependency) {
	if r := m.findRetiredRun(s, message.CallID); r != nil || s.peer.name == m.self.Name {
		m.traceRun(r, message.Trace)
		return
	}
	switch c := m.loadOpenCall(message.CallID); {
	case c == nil:
	case message.Waiter.IsZero():
		m.traceCallOrBlockerForDrain(c)
	case message.Blocker == 0:
		m.traceBlocker(c)
	default:
		m.followEdge(c, waitgraph.Edge{}, message.Trace)
	}
}
