package session

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// initialRoundTrip stands in for the first sample.
	initialRoundTrip = 25 * time.Millisecond
	// losslessTimeoutFactor raises the shortest timeout unless the connection has lost a message within
	// lossMemory. TCP loses none, so a timeout there means a busy peer, to which a probe only adds load.
	losslessTimeoutFactor = 10
	lossMemory            = 30 * time.Second
	// overdueTimeoutFactor multiplies Limits.PeerTimeout. An instance that was paused, cut off or busy then
	// catches up without a new TLS handshake with each of its peers.
	overdueTimeoutFactor = 3
	// repeatIntervalPerInstance raises Limits.MaxResendTimeout in a large directory, up to Limits.PeerTimeout, unless the
	// connection is lossy. That bounds the repetitions per second that a slow instance gets from all its peers together.
	repeatIntervalPerInstance = 3 * time.Millisecond
	// firstRepeatDelayPerInstance is the same for the first probe or repetition. When an overload begins, it would
	// otherwise come from every peer at once.
	firstRepeatDelayPerInstance = time.Millisecond
	// TransferTimePerByte extends a timeout for a large payload, as on a link of 10 MB/s.
	TransferTimePerByte = 100 * time.Nanosecond
)

// Timeouts derives the timeouts of one connection from its round trips, with the smoothed estimator of RFC 6298,
// and tracks how long the peer has left an overdue answer outstanding.
type Timeouts struct {
	limits                                     *base.Limits
	maxLosslessTimeout, minLosslessRepeatDelay time.Duration
	// mean, deviation and minimum describe the round trips. A sample includes the peer's commit.
	mean, deviation, minimum time.Duration
	// lossyUntil is lossMemory after the latest proven loss, in either direction.
	lossyUntil time.Duration
	// overdueSince is the first timeout since the peer's last frame, or 0.
	overdueSince time.Duration
}

// NewTimeouts returns the state of a new connection in a directory of instanceCount instances.
func NewTimeouts(limits *base.Limits, instanceCount int) Timeouts {
	scaledTimeout := min(time.Duration(instanceCount)*repeatIntervalPerInstance, limits.PeerTimeout)
	return Timeouts{
		limits: limits, maxLosslessTimeout: max(scaledTimeout, limits.MaxResendTimeout),
		minLosslessRepeatDelay: min(time.Duration(instanceCount)*firstRepeatDelayPerInstance, limits.PeerTimeout),
	}
}

// AddRoundTrip takes the time from a message that was sent once to its answer.
func (t *Timeouts) AddRoundTrip(sample time.Duration) {
	if t.mean == 0 {
		t.mean, t.deviation, t.minimum = max(sample, 1), sample/2, sample
		return
	}
	t.deviation += ((t.mean - sample).Abs() - t.deviation) / 4
	t.mean += (sample - t.mean) / 8
	t.minimum = min(t.minimum, sample)
}

// AddHandshakeRoundTrip takes the time from a Hello to the peer's next, so that the first calls to a peer that is
// behind get a long timeout. A short one predicts nothing, since it includes no commit.
func (t *Timeouts) AddHandshakeRoundTrip(sample time.Duration) {
	if sample > initialRoundTrip {
		t.AddRoundTrip(sample)
	}
}

// GetMeanRoundTrip returns 0 before the first sample.
func (t *Timeouts) GetMeanRoundTrip() time.Duration { return t.mean }

// GetMinRoundTrip returns 0 before the first sample.
func (t *Timeouts) GetMinRoundTrip() time.Duration { return t.minimum }

// NoteLoss records that a message was proven lost.
func (t *Timeouts) NoteLoss(now time.Duration) { t.lossyUntil = now + lossMemory }

// GetResendTimeout returns how long to wait for the answer to a message with payloadBytes, after
// timeoutCount consecutive timeouts.
func (t *Timeouts) GetResendTimeout(now time.Duration, timeoutCount, payloadBytes int) time.Duration {
	first := t.mean + 4*t.deviation
	if t.mean == 0 {
		first = 3 * initialRoundTrip
	}
	timeout := base.ComputeBackoff(max(first, t.limits.MinResendTimeout), t.limits.MaxResendTimeout, timeoutCount)
	if !t.IsLossy(now) { // The timeout starts longer and grows fourfold.
		timeout = base.ComputeBackoff(max(first+t.mean, losslessTimeoutFactor*t.limits.MinResendTimeout), t.maxLosslessTimeout, 2*timeoutCount)
	}
	return timeout + time.Duration(payloadBytes)*TransferTimePerByte
}

// GetRepeatDelay returns how long after its first timeout a message is probed for or repeated. It is 0 in a small
// directory, and on a lossy connection.
func (t *Timeouts) GetRepeatDelay(now time.Duration) time.Duration {
	if t.IsLossy(now) {
		return 0
	}
	return max(t.minLosslessRepeatDelay-losslessTimeoutFactor*t.limits.MinResendTimeout, 0)
}

// IsLossy reports whether the connection has recently lost a message.
func (t *Timeouts) IsLossy(now time.Duration) bool { return now < t.lossyUntil }

// NoteFrame records a sign of life, and reports whether it follows an overdue answer.
func (t *Timeouts) NoteFrame() (wasOverdue bool) {
	wasOverdue, t.overdueSince = t.overdueSince != 0, 0
	return wasOverdue
}

// NoteTimeout records an overdue answer, and returns false if the peer has been unresponsive for too long.
func (t *Timeouts) NoteTimeout(now time.Duration) (isAlive bool) {
	if t.overdueSince == 0 {
		t.overdueSince = now
	}
	return now-t.overdueSince < overdueTimeoutFactor*t.limits.PeerTimeout
}

// IsUnresponsive reports whether the peer has been unresponsive for two timeouts in a row.
func (t *Timeouts) IsUnresponsive(now time.Duration) bool {
	return t.overdueSince != 0 && now-t.overdueSince > min(2*t.GetResendTimeout(now, 0, 0), t.limits.MaxResendTimeout)
}

// HasOverdueAnswer reports whether an answer has become overdue since the peer's last frame.
func (t *Timeouts) HasOverdueAnswer() bool { return t.overdueSince != 0 }
