package protocol

import (
	"cmp"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// frameTargetBytes is the size at which a frame is sent without waiting for more messages.
const frameTargetBytes = 32 << 10

// slowHandshakeTimeouts is the number of repeated Hellos after which calls without a key stop waiting
// for a peer that answers but does not complete the handshake.
const slowHandshakeTimeouts = 4

var errPeerSilent = errors.New("the peer stopped answering")

// session is the protocol state of one connection.
type session struct {
	id   uint64
	conn base.Conn
	// peer is nil on an inbound connection until its first Hello.
	peer         *peer
	isOnSameHost bool
	// channel is set once the handshake has passed. Messages count only from then on.
	channel *channel
	closed  bool
	handshake
	sessionDrain
	// retiredRuns is nil until findRetiredRun needs it.
	retiredRuns map[base.CallID]base.RecordID
	// timer repeats the Hello, and then bounds the delay of acks.
	timer timer

	// messages holds the encoded messages of the next frame, and acks the acks that are appended to it.
	messages   []byte
	acks       []wire.Ack
	needsFlush bool
	// lastDelayedRun is the latest run whose start was not reported at once.
	lastDelayedRun wire.Sequence

	windows   map[*method]*window
	flows     map[*method]*flow
	roundTrip roundTripEstimator
	latency   latencyEstimator
	// hasLostMessage says that a probe has found a call missing, in either direction.
	hasLostMessage bool
	// silentSince is the first timeout since the peer's last frame, or 0.
	silentSince time.Duration
}

func (s *session) isEstablished() bool { return s.peer != nil && s.peer.session == s }

func (m *Machine) listSessions() []*session {
	return slices.SortedFunc(maps.Values(m.sessions), func(a, b *session) int { return cmp.Compare(a.id, b.id) })
}

// HandleOpen starts the handshake on a new connection.
func (m *Machine) HandleOpen(conn base.Conn) {
	m.outputs.lastSessionID++
	s := &session{id: m.outputs.lastSessionID, conn: conn, windows: map[*method]*window{}, flows: map[*method]*flow{}}
	m.sessions[conn] = s
	if conn.IsOutbound() {
		m.attachPeer(s, conn.Peer())
		m.endDial(s.peer)
	}
	m.scheduleHandshake(s, conn.IsOutbound())
}

// HandleClose ends the session of conn, whether the network or a malformed frame caused that.
func (m *Machine) HandleClose(conn base.Conn, err error) {
	if s := m.sessions[conn]; s != nil {
		m.closeSession(s, err)
	}
}

func (m *Machine) closeSession(s *session, err error) {
	if s.closed {
		return
	}
	s.closed = true
	s.conn.Close()
	delete(m.sessions, s.conn)
	m.stopTimer(&s.timer)
	switch {
	case s.peer == nil:
		if base.GetCode(err) != "" {
			m.Warn("refused an inbound connection", "error", err)
		}
		return
	case s.isEstablished():
		s.peer.session = nil
	default:
		s.peer.handshakes--
	}
	m.noteConnectionFailure(s.peer, err)
}

// HandleFrame applies the messages of frame. It may be called again for the same frame after a
// rollback. A frame without messages only shows that the peer is alive.
func (m *Machine) HandleFrame(conn base.Conn, frame wire.Frame) {
	s := m.sessions[conn]
	if s == nil {
		m.checkLateHellos(conn, frame)
		return
	}
	if s.silentSince != 0 {
		s.silentSince = 0
		m.requestPump()
	}
	for _, message := range frame.Messages {
		if s.closed || m.isFenced() {
			return
		}
		if hello, ok := message.(*wire.Hello); ok {
			m.receiveHello(s, frame.Header.Position, hello)
		} else if s.channel != nil && frame.Header.ChannelTag == computeChannelTag(s.channel.Incarnation, m.meta.Incarnation) {
			m.recordPosition(s.channel, frame.Header.Position)
			if !s.isObsolete(message, frame.Header.Position) {
				m.receiveMessage(s, message)
			}
		}
	}
}

// isObsolete reports whether message holds for one session only and was sent before this one.
func (s *session) isObsolete(message wire.Message, sentAt base.Position) bool {
	switch message.(type) {
	case *wire.DrainNotice, *wire.Drain, *wire.DrainWait, *wire.DrainAck:
		return sentAt.Epoch != s.acceptedAt.Epoch || sentAt.Commit < s.acceptedAt.Commit
	case *wire.ShardQuery: // The peer may have released the claim since.
		return sentAt != s.channel.Position
	default:
		return false
	}
}

func (m *Machine) receiveMessage(s *session, message wire.Message) {
	switch message := message.(type) {
	case *wire.Call:
		m.receiveCall(s, message)
	case *wire.Status:
		m.receiveStatus(s, message)
	case *wire.Ack:
		m.receiveAck(s, message)
	case *wire.Cancel:
		m.receiveCancel(s, message)
	case *wire.Probe:
		m.answerInquiry(s, message.Sequence)
	case *wire.Refusal:
		m.receiveRefusal(s, message)
	case *wire.LeaseRequest:
		m.receiveLeaseRequest(s, message)
	case *wire.Lease:
		m.receiveLease(s, message)
	case *wire.Demand:
		m.receiveDemand(s, message)
	case *wire.Grant:
		m.receiveGrant(s, message)
	case *wire.Report:
		m.receiveReport(s)
	case *wire.ReportAck:
		m.fencing.NoteReportAck(s.peer.name, message.Commit)
	case *wire.DrainWait:
		m.receiveDrainWait(s)
	case *wire.Dependency:
		m.traceRun(s.channel.runs[message.Sequence], message.Trace)
	case *wire.LateDependency:
		m.traceRun(m.findRetiredRun(s, message.CallID), message.Trace)
	case *wire.DrainNotice:
		m.receiveDrainNotice(s)
	case *wire.Drain:
		m.receiveDrain(s, message)
	case *wire.DrainAck:
		m.receiveDrainAck(s)
	case *wire.ShardQuery:
		m.receiveShardQuery(s, message)
	case *wire.ShardReport:
		m.receiveShardReport(s, message)
	case *wire.LateResult:
		m.receiveLateResult(s, message)
	case *wire.LateAck:
		m.receiveLateAck(s, message)
	case *wire.RecordQuery:
		m.receiveRecordQuery(s, message)
	case *wire.RecordPage:
		m.receiveRecordPage(s, message)
	}
}

func computeChannelTag(sender, receiver base.Incarnation) uint64 {
	return bits.RotateLeft64(uint64(sender), 1) ^ uint64(receiver) | 1
}

// send adds message to the next frame of s. Only Release may call it.
func (m *Machine) send(s *session, message wire.Message) {
	if !s.isEstablished() {
		return
	}
	if wire.GetPayloadBytes(message) >= frameTargetBytes {
		// A large message gets its own frame, which the transport lets small ones overtake.
		m.sendFrame(s, wire.AppendMessage(m.startFrame(s), message))
	} else if s.messages = wire.AppendMessage(s.messages, message); len(s.messages) >= frameTargetBytes {
		m.flushSession(s)
	}
	m.scheduleFlush(s)
}

func (m *Machine) scheduleFlush(s *session) {
	if !s.needsFlush {
		s.needsFlush = true
		m.outputs.unflushed = append(m.outputs.unflushed, s)
	}
}

func (m *Machine) flushSession(s *session) {
	if !s.isEstablished() {
		return
	}
	for index := range s.acks {
		s.messages = wire.AppendMessage(s.messages, &s.acks[index])
	}
	s.acks = s.acks[:0]
	m.stopTimer(&s.timer)
	if len(s.messages) > 0 {
		m.sendFrame(s, append(m.startFrame(s), s.messages...))
		s.messages = s.messages[:0]
	}
}

// startFrame returns the header of a frame, in a buffer that sendFrame takes back.
func (m *Machine) startFrame(s *session) []byte {
	header := wire.Header{ChannelTag: computeChannelTag(m.meta.Incarnation, s.channel.Incarnation), Position: m.position}
	return wire.AppendHeader(m.outputs.frame[:0], header)
}

func (m *Machine) sendFrame(s *session, frame []byte) {
	s.conn.Send(frame)
	if cap(frame) <= base.MaxCopiedFrameBytes {
		m.outputs.frame = frame
	}
}

func (s *session) handleTimer(m *Machine, _ *timer) {
	if s.isEstablished() {
		m.scheduleFlush(s)
	} else if !s.closed && m.noteTimeout(s) {
		s.helloTimeouts++
		if s.helloTimeouts == slowHandshakeTimeouts && s.peer != nil {
			s.peer.failures = max(s.peer.failures, 1)
			m.requestPump()
		}
		m.scheduleHandshake(s, s.peer != nil)
	}
}
