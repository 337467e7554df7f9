package mux

import (
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A new leader announces itself to its instance's peers. An announcement is routed and repeated like a dial, but opens no stream, so
// it costs two frames and no commit. Its receiver closes its streams to earlier leaders, and dials if it has anything to send.
// A node of b445def9 accepts it as an ordinary stream.
const (
	// announcementTimeout is how long after the loss of a stream its peer is expected to announce itself.
	announcementTimeout = 3 * time.Second
	// An unanswered announcement starts a search at every announcementSearchRetries-th retry. Its peer has most likely failed too.
	announcementSearchRetries = 4
	// An unanswered dial to an instance that is down starts one at every outageSearchRetries-th.
	outageSearchRetries = 8
)

// WatchAnnouncements sets the function that gets the name of each peer that announces itself to e. It must not block.
func (e *Endpoint) WatchAnnouncements(noteAnnouncement func(peer string)) {
	e.mux.mutex.Lock()
	defer e.mux.mutex.Unlock()
	e.noteAnnouncement = noteAnnouncement
}

// Announce tells each of callPeers that this node runs the instance of e. Of otherPeers, it tells those to whose nodes it has a link.
func (e *Endpoint) Announce(callPeers, otherPeers []string) {
	m := e.mux
	m.updateFromEndpoint(func(due *events) {
		announce := func(peer string) {
			if m.dials[peer][e.name] == nil {
				m.startDial(&stream{endpoint: e, peer: peer, isAnnouncement: true}, due)
			}
		}
		for _, peer := range callPeers {
			announce(peer)
		}
		for _, peer := range otherPeers {
			if target, service, err := m.chooseTarget(peer); err == nil && m.findSharedLink(linkKey{target: target}, service) != nil {
				announce(peer)
			}
		}
	})
}

// admitAnnouncementSearch reports whether the unanswered announcement s may search. Half of the budget is left to the dials of calls.
func (m *Mux) admitAnnouncementSearch(s *stream) bool {
	spentBudget := m.searchBudgetFullAt - m.options.Scheduler.Now().Monotonic
	return s.retryCount%announcementSearchRetries == 0 && spentBudget < maxSearchBurst/2*searchInterval
}

func (m *Mux) receiveAnnouncement(l *link, receiver *Endpoint, frame controlFrame, due *events) {
	l.noteUse()
	l.sendControl(controlFrame{kind: kindAnnounced, streamID: frame.streamID, term: receiver.term})
	m.setLocation(frame.from, l.getTarget(), frame.term, due)
	m.getLocation(frame.from).announcementEnd = 0
	var deposed []*stream
	for s := range receiver.streams {
		if s.peer == frame.from && s.isOpen && s.peerTerm < frame.term && (s.link != l || s.id != directStreamID) {
			deposed = append(deposed, s)
		}
	}
	for _, s := range sortStreams(deposed) {
		m.closeStream(s, fmt.Errorf("instance %q has moved", frame.from), due)
	}
	if noteAnnouncement := receiver.noteAnnouncement; noteAnnouncement != nil {
		due.add(func() { noteAnnouncement(frame.from) })
	}
}

func (m *Mux) endAnnouncement(l *link, answer controlFrame, due *events) {
	if s := l.streams[answer.streamID]; s != nil && s.isAnnouncement {
		delete(l.streams, s.id) // The peer has no stream to close.
		m.closeStream(s, nil, due)
		m.setLocation(s.peer, l.getTarget(), answer.term, due)
	}
}

// noteStreamLoss takes an open stream that its peer or its link has ended. A leader of b445def9 announces no planned move.
func (m *Mux) noteStreamLoss(s *stream) {
	if s.endpoint.isInstance && s.link.usesLocks && m.canSearch(s.peer) {
		m.getLocation(s.peer).announcementEnd = m.options.Scheduler.Now().Monotonic + announcementTimeout
	}
}

// isDown reports whether the dials to an instance whose stream was lost have failed for longer than a takeover, and no node has named a leader.
// Its nodes then restart, and have no CPU time for the requests of all callers. Its next leader announces itself (journal/restarted-services.md).
func (m *Mux) isDown(instance string) bool {
	known := m.locations[instance]
	return known != nil && known.announcementEnd != 0 && known.firstFailureAt != 0 &&
		m.options.Scheduler.Now().Monotonic-known.firstFailureAt > announcementTimeout
}

// explainDialError marks cause if the peer of dial will announce itself when it can be reached again.
func (m *Mux) explainDialError(dial *stream, cause error) error {
	if dial.endpoint.isInstance && m.isDown(dial.peer) && dial.link != nil && !dial.link.isClosed {
		return base.TakeoverError{Cause: cause, FollowsOutage: true}
	}
	if known := m.locations[dial.peer]; known != nil && dial.endpoint.isInstance && m.options.Scheduler.Now().Monotonic < known.announcementEnd {
		return base.TakeoverError{Cause: cause}
	}
	return cause
}
