package protocol

import "time"

const (
	// initialRoundTrip stands in for the first sample.
	initialRoundTrip = 25 * time.Millisecond
	// losslessTimeoutFactor raises the shortest timeout until a session has lost a message. TCP loses
	// none, so a timeout there means a busy peer, to which a resend only adds load.
	losslessTimeoutFactor = 10
	// establishedTimeoutFactor multiplies Limits.PeerTimeout after the handshake. An instance that was
	// paused or cut off then catches up without a new TLS handshake with each of its peers.
	establishedTimeoutFactor = 3
	// transferTimePerByte extends a timeout for a large payload, as on a link of 10 MB/s.
	transferTimePerByte = 100 * time.Nanosecond
)

// roundTripEstimator is the smoothed estimator of RFC 6298. A sample includes the peer's commit.
type roundTripEstimator struct {
	mean, deviation time.Duration
}

func (e *roundTripEstimator) addSample(sample time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = max(sample, 1), sample/2
		return
	}
	e.deviation += ((e.mean - sample).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

func (e *roundTripEstimator) getUpperBound() time.Duration {
	if e.mean == 0 {
		return 3 * initialRoundTrip
	}
	return e.mean + 4*e.deviation
}

// getResendTimeout returns how long to wait for the answer to a message with payloadBytes, after
// timeoutCount consecutive timeouts.
func (m *Machine) getResendTimeout(s *session, timeoutCount, payloadBytes int) time.Duration {
	minTimeout := m.limits.MinResendTimeout
	if !s.hasLostMessage {
		minTimeout *= losslessTimeoutFactor
	}
	first := max(s.roundTrip.getUpperBound(), minTimeout)
	return computeBackoff(first, m.limits.MaxResendTimeout, timeoutCount) + time.Duration(payloadBytes)*transferTimePerByte
}

// mayBeTransferring reports whether a message with payloadBytes can still be in the transport,
// where later messages overtake it.
func (s *session) mayBeTransferring(payloadBytes int) bool {
	return payloadBytes >= frameTargetBytes && s.conn.BufferedBytes() > 0
}

// noteTimeout records an overdue answer. If the peer has been silent for too long, it closes s
// and returns false.
func (m *Machine) noteTimeout(s *session) (isOpen bool) {
	timeout := m.limits.PeerTimeout
	if s.isEstablished() {
		timeout *= establishedTimeoutFactor
	}
	if s.silentSince == 0 {
		s.silentSince = m.now.Monotonic
	} else if m.now.Monotonic-s.silentSince >= timeout {
		m.events[eventSessionTimedOut]++
		m.closeSession(s, errPeerSilent)
	}
	return !s.closed
}

// isUnresponsive reports whether new calls should stay unbound rather than be bound to s. On a
// channel without open records the silence can be long past, so the next call tests it.
func (m *Machine) isUnresponsive(s *session) bool {
	return s.silentSince != 0 && m.now.Monotonic-s.silentSince > m.getResendTimeout(s, 1, 0) && s.channel.hasOpenRecords()
}
