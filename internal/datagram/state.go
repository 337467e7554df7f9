package datagram

import (
	"math/bits"
	"time"
)

const (
	// ackTimeout is shorter than the protocol's first resend timeout, so the repair of a lost datagram
	// uses the connection.
	ackTimeout = 150 * time.Millisecond
	// idleTimeout is shorter than the 30 s after which a firewall or a NAT may forget a UDP flow.
	idleTimeout = 25 * time.Second
	// A connection that exceeds one frame per frameInterval by more than burstFrames is busy. It gets
	// TCP's congestion control, and its own frames carry TCP's acknowledgments.
	frameInterval = 10 * time.Millisecond
	burstFrames   = 8
	// An unconfirmed path is probed after minProbeFrames frames, and then at doubling intervals up to
	// maxProbeFrames. The answer to the first of them usually confirms it without a probe.
	minProbeFrames = 4
	maxProbeFrames = 1024
)

// route says how a frame travels.
type route int

const (
	routeConnection route = iota
	// routeConnectionWithProbe also sends a probe.
	routeConnectionWithProbe
	routeDatagram
)

// sendState decides which frames become datagrams. Its zero value is an unconfirmed path.
type sendState struct {
	lastSequence uint32
	// confirmedUntil is idleTimeout after the latest datagram with an acknowledgment.
	confirmedUntil time.Duration
	// awaited is the frame whose acknowledgment is being timed, or zero. latest is the last one sent.
	awaited, latest sentFrame
	// busyUntil advances by frameInterval with each frame, as in the generic cell rate algorithm.
	busyUntil time.Duration
	// unconfirmedFrameCount counts the consecutive frames that only lacked a confirmed path.
	unconfirmedFrameCount uint
}

type sentFrame struct {
	sequence uint32
	sentAt   time.Duration
}

// chooseRoute also counts the frame towards the rate of the connection.
func (s *sendState) chooseRoute(now time.Duration, frameBytes int) route {
	s.busyUntil = min(max(s.busyUntil, now)+frameInterval, now+2*burstFrames*frameInterval)
	if frameBytes > maxContentBytes || s.busyUntil-now > burstFrames*frameInterval {
		return routeConnection
	}
	if now < s.confirmedUntil && (s.awaited.sequence == 0 || now-s.awaited.sentAt < ackTimeout) {
		s.unconfirmedFrameCount = 0
		return routeDatagram
	}
	s.unconfirmedFrameCount++
	if count := s.unconfirmedFrameCount; count >= minProbeFrames && (bits.OnesCount(count) == 1 || count%maxProbeFrames == 0) {
		return routeConnectionWithProbe
	}
	return routeConnection
}

// recordFrame notes that the datagram lastSequence carries a frame.
func (s *sendState) recordFrame(now time.Duration) {
	s.latest = sentFrame{s.lastSequence, now}
	if s.awaited.sequence == 0 {
		s.awaited = s.latest
	}
}

func (s *sendState) recordAck(now time.Duration, ackedSequence uint32) {
	if ackedSequence > 0 {
		s.confirmedUntil = now + idleTimeout
	}
	if ackedSequence >= s.latest.sequence {
		s.awaited = sentFrame{}
	} else if ackedSequence >= s.awaited.sequence {
		s.awaited = s.latest
	}
}

// receiveState refuses replays, and computes the acknowledgment.
type receiveState struct {
	lastSequence uint32
	// ackedSequence stops at the first gap, however many datagrams follow it, so that the peer notices
	// every loss. Only a probe moves it across a gap.
	ackedSequence uint32
}

// recordPacket reports whether p is newer than all earlier packets. A reordered one counts as lost.
func (r *receiveState) recordPacket(p packet) (isNew bool) {
	if p.sequence <= r.lastSequence {
		return false
	}
	r.lastSequence = p.sequence
	if p.sequence == r.ackedSequence+1 || p.kind == kindProbe {
		r.ackedSequence = p.sequence
	}
	return true
}
