package mux

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// stream is a dial until its peer accepts it, and then a base.Conn.
type stream struct {
	endpoint   *Endpoint
	generation int
	peer       string
	isOutbound bool
	// needsNewLink says that the dial must reach the process that now listens at the peer's address.
	needsNewLink bool
	// isAnnouncement says that the dial is expected to end with kindAnnounced. Its handler gets no error.
	isAnnouncement bool
	// link and id change when a dial is redirected, and are constant once the stream is open.
	link *link
	id   uint64

	// Mux.mutex guards the fields up to the next blank line.
	isOpen, isPaused bool
	// alarm repeats the requests of a dial.
	alarm         base.Alarm
	redirectCount int
	retryCount    int
	// unresponsiveRetryCount counts the retry intervals since link.frameCount became lastFrameCount.
	unresponsiveRetryCount int
	lastFrameCount         uint64
	// missingFrameCount is positive while the stream is in Mux.handshakes. peerTerm is 0 on a direct stream.
	missingFrameCount int
	peerTerm          uint64

	hasEnded atomic.Bool
	// deliveryMutex orders the stream's events, and guards hasDeliveredClose.
	deliveryMutex     sync.Mutex
	hasDeliveredClose bool
}

func (s *stream) Peer() string { return s.peer }

func (s *stream) IsOutbound() bool { return s.isOutbound }

func (s *stream) BufferedBytes() int { return s.link.conn.BufferedBytes() }

// IsHostUnreachable implements base.HostMonitor.
func (s *stream) IsHostUnreachable() bool { return base.IsHostUnreachable(s.link.conn) }

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// maxPrefixBytes bounds what appendDataFrame adds.
const maxPrefixBytes = 16

func (s *stream) Send(frame []byte) {
	s.link.unansweredSendCount.Add(1)
	switch {
	case s.hasEnded.Load(): // The frame is dropped.
	case s.id == directStreamID:
		s.link.conn.Send(frame)
	case len(frame)+maxPrefixBytes > base.MaxCopiedFrameBytes:
		s.link.conn.Send(appendDataFrame(make([]byte, 0, len(frame)+maxPrefixBytes), s.id, frame))
	default:
		buffer := bufferPool.Get().(*bytes.Buffer)
		buffer.Grow(len(frame) + maxPrefixBytes)
		s.link.conn.Send(appendDataFrame(buffer.AvailableBuffer(), s.id, frame))
		bufferPool.Put(buffer)
	}
}

func (s *stream) Close() {
	m := s.endpoint.mux
	m.updateFromEndpoint(func(due *events) { m.closeStream(s, net.ErrClosed, due) })
}

func (s *stream) PauseReading() {
	s.endpoint.mux.update(func(*events) { s.setPaused(!s.hasEnded.Load()) })
}
func (s *stream) ResumeReading() { s.endpoint.mux.update(func(*events) { s.setPaused(false) }) }

// setPaused pauses the link while any of its streams is paused.
func (s *stream) setPaused(isPaused bool) {
	switch l := s.link; {
	case isPaused == s.isPaused:
	case isPaused:
		l.pausedCount++
		l.conn.PauseReading()
		s.endpoint.mux.contacts.notePause()
	default:
		if l.pausedCount--; l.pausedCount == 0 {
			l.conn.ResumeReading()
		}
	}
	s.isPaused = isPaused
}

func (s *stream) attach(l *link, id uint64) {
	s.link, s.id, l.streams[id] = l, id, s
	s.endpoint.streams[s] = struct{}{}
	l.noteUse()
}

// detach removes s from its link, and tells the peer. A link that cannot do that has no other use, and is closed.
func (m *Mux) detach(s *stream, due *events) {
	l := s.link
	if l == nil || l.streams[s.id] != s {
		return
	}
	delete(l.streams, s.id)
	switch {
	case l.isClosed:
	case m.isDialedForDirectStream(l, s):
		m.closeLink(l, net.ErrClosed, due)
	case l.isMultiplexed:
		l.sendControl(controlFrame{kind: kindClose, streamID: s.id})
	}
}

// isDialedForDirectStream reports whether l has no use after ended. Two pinned nodes dial a new link for each direct stream.
func (m *Mux) isDialedForDirectStream(l *link, ended *stream) bool {
	return ended.id == directStreamID && (!l.isMultiplexed || m.options.IsPinned && m.pinnedNodes[l.node] && len(l.streams) == 0)
}

func (s *stream) stopAlarm() {
	if s.alarm != nil {
		s.alarm.Stop()
	}
}

func (m *Mux) openStream(s *stream, due *events) {
	if s.isOpen = true; s.isOutbound && s.endpoint.name == queryEndpointName {
		m.queryStreams[s.peer] = s
	}
	s.stopAlarm()
	m.forgetDial(s)
	m.watchHandshake(s)
	s.isAnnouncement, s.endpoint.hasPeerChange = false, true
	due.add(func() { s.deliver(func(handler base.NetworkHandler) { handler.HandleOpen(s) }) })
}

// closeStream ends s for a local reason.
func (m *Mux) closeStream(s *stream, cause error, due *events) {
	if s.hasEnded.Swap(true) {
		return
	}
	s.stopAlarm()
	m.endHandshake(s)
	m.detach(s, due)
	s.setPaused(false)
	delete(s.endpoint.streams, s)
	m.forgetDial(s)
	if m.queryStreams[s.peer] == s {
		delete(m.queryStreams, s.peer)
	}
	if s.isAnnouncement {
		return
	}
	isOpen := s.isOpen
	s.endpoint.hasPeerChange = s.endpoint.hasPeerChange || isOpen
	if !isOpen {
		cause = m.explainDialError(s, cause)
	}
	due.add(func() {
		s.deliver(func(handler base.NetworkHandler) {
			if s.hasDeliveredClose = true; isOpen {
				handler.HandleClose(s, cause)
			} else {
				handler.HandleDialError(s.peer, cause)
			}
		})
	})
}

// endStream ends s because its link has closed or its peer has ended it.
func (m *Mux) endStream(s *stream, cause error, due *events) {
	delete(s.link.streams, s.id)
	if s.isOpen {
		m.noteStreamLoss(s)
	} else if s.endpoint.dialsInstances {
		m.noteDialFailure(s)
	}
	if m.closeStream(s, cause, due); m.isDialedForDirectStream(s.link, s) {
		m.closeLink(s.link, net.ErrClosed, due)
	}
}

func (s *stream) deliver(event func(base.NetworkHandler)) {
	s.endpoint.deliveryMutex.RLock()
	defer s.endpoint.deliveryMutex.RUnlock()
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	if !s.endpoint.isClosed && s.generation == s.endpoint.generation && !s.hasDeliveredClose {
		event(s.endpoint.handler)
	}
}

func (s *stream) deliverFrame(frame []byte) {
	s.deliver(func(handler base.NetworkHandler) { handler.HandleFrame(s, frame) })
}

// findStream returns the stream of a frame that shows that the peer has accepted it, and opens it if necessary.
func (m *Mux) findStream(l *link, id uint64, due *events) *stream {
	s := l.streams[id]
	if s == nil {
		l.sendControl(controlFrame{kind: kindClose, streamID: id})
	} else if !s.isOpen {
		m.openStream(s, due)
	}
	return s
}

func (m *Mux) sendOpen(s *stream, due *events) {
	if !s.endpoint.dialsInstances && !base.IsAddress(s.peer) && s.link.node != s.peer {
		m.closeStream(s, fmt.Errorf("node %q now has the address of node %q", s.link.node, s.peer), due)
		return
	}
	if err := m.checkJoined(s.link, s.endpoint); err != nil {
		m.closeStream(s, err, due)
		return
	}
	if !m.checkRelease(s.link, s.endpoint, due) {
		return
	}
	if s.id == directStreamID {
		m.openStream(s, due)
		return
	}
	frame := controlFrame{
		kind: kindOpen, streamID: s.id, from: s.endpoint.name, to: s.endpoint.name, term: s.endpoint.term, isAnnouncement: s.isAnnouncement,
	}
	if s.endpoint.dialsInstances {
		frame.to = s.peer
	}
	s.link.sendControl(frame)
}

func (m *Mux) receiveOpen(l *link, frame controlFrame, due *events) {
	addressed := m.endpoints[frame.to]
	endpoint := addressed
	if frame.from == queryEndpointName && addressed != nil && addressed.isInstance {
		endpoint = m.endpoints[queryEndpointName]
	}
	if endpoint == nil {
		m.refuseStream(l, frame.streamID, frame.to)
		return
	}
	if err := m.checkOpen(l, endpoint, frame); err != nil {
		l.sendControl(controlFrame{kind: kindClose, streamID: frame.streamID, reason: err.Error()})
		return
	}
	if !m.checkRelease(l, endpoint, due) { // The peer repeats its request.
		return
	}
	if frame.isAnnouncement && endpoint.isInstance {
		m.receiveAnnouncement(l, endpoint, frame, due)
		return
	}
	l.sendControl(controlFrame{kind: kindAccept, streamID: frame.streamID, term: addressed.term})
	if l.streams[frame.streamID] != nil {
		return // The request was repeated.
	}
	s := &stream{endpoint: endpoint, generation: endpoint.generation, peer: l.node}
	if endpoint.isInstance {
		s.peer = frame.from
		m.setLocation(frame.from, l.getTarget(), frame.term, due)
	} else if endpoint.dialsInstances {
		s.peer = l.service
	}
	s.peerTerm = frame.term
	s.attach(l, frame.streamID)
	m.openStream(s, due)
}

// checkOpen returns an error unless the node of l may act as the sender of frame.
func (m *Mux) checkOpen(l *link, endpoint *Endpoint, frame controlFrame) error {
	if isOwnID := (frame.streamID&dialerStreamFlag != 0) == l.conn.IsOutbound(); isOwnID || frame.streamID == directStreamID {
		return fmt.Errorf("stream id %d is not available to the sender", frame.streamID)
	}
	if err := m.checkJoined(l, endpoint); err != nil {
		return err
	}
	if !endpoint.isInstance {
		if _, isListed := m.options.GetDirectory().GetService(l.service); l.service != m.options.Service && (!endpoint.dialsInstances || !isListed) {
			return fmt.Errorf("node %q belongs to service %q, not to %q", m.options.Node, m.options.Service, l.service)
		}
		return nil
	}
	instance, isListed := m.options.GetDirectory().GetInstance(frame.from)
	if !isListed {
		return fmt.Errorf("instance %q is not in the directory of node %q", frame.from, m.options.Node)
	}
	if _, canMove := m.findService(frame.from); instance.Service != l.service || !canMove && frame.from != l.node {
		return fmt.Errorf("node %q of service %q may not run instance %q", l.node, l.service, frame.from)
	}
	return nil
}

// refuseStream redirects a stream to an endpoint that this node does not have.
func (m *Mux) refuseStream(l *link, id uint64, name string) {
	m.sendLocation(l, name)
	l.sendControl(controlFrame{kind: kindClose, streamID: id, reason: fmt.Sprintf("node %q does not run %q", m.options.Node, name)})
}

func (m *Mux) receiveClose(l *link, frame controlFrame, due *events) {
	s := l.streams[frame.streamID]
	switch {
	case s == nil: // Both sides have closed it, or a location has redirected it.
	case frame.reason == "":
		m.endStream(s, io.EOF, due)
	default:
		m.endStream(s, errors.New(frame.reason), due)
	}
}
