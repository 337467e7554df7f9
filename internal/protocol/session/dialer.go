package session

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// The first backoff is minDialBackoff, or backoffPerInstance for each instance of the directory. All peers of an
	// instance lose their connection at once, so that bounds the rate of their dials together.
	minDialBackoff     = 10 * time.Millisecond
	backoffPerInstance = 250 * time.Microsecond
	// maxRestartFailures is the number of failed connections in a row that a restart of the peer explains.
	maxRestartFailures = 12
	// A dial that starts idleTimeout after its backoff has ended shows that nothing needed the peer in between.
	idleTimeout = 50 * time.Millisecond
)

// ErrSlowDial is the error of a peer whose dial has not ended in time, and continues.
var ErrSlowDial = errors.New("the connection's handshake has not completed; this instance or the peer is overloaded or paused")

// Dialer is the state of connecting to one peer. The zero value has never dialed.
//
// Invariant: at most one dial is in progress, however many messages wait for the peer.
type Dialer struct {
	// LastError explains why the peer is not connected, or is nil.
	LastError error

	isDialing bool
	address   string
	// failureCount counts the connections that have failed since the last established one.
	failureCount int
	failedAt     time.Duration
	// staleFailureCount is the part of failureCount from before the latest idle period, which does not lengthen the backoff.
	staleFailureCount int
	backoffEndedAt    time.Duration
}

// IsDialing reports whether a dial is in progress.
func (d *Dialer) IsDialing() bool { return d.isDialing }

// IsDialingOtherAddress reports whether a dial is in progress that does not go to address.
func (d *Dialer) IsDialingOtherAddress(address string) bool {
	return d.isDialing && d.address != address
}

// StartDial requires that no dial is in progress.
func (d *Dialer) StartDial(address string, now time.Duration) {
	if d.isDialing, d.address = true, address; now-d.backoffEndedAt > idleTimeout {
		d.staleFailureCount = d.failureCount
	}
}

// NoteBackoffEnd records that the next dial may start.
func (d *Dialer) NoteBackoffEnd(now time.Duration) { d.backoffEndedAt = now }

// EndDial records that the dial has opened a connection or has failed.
func (d *Dialer) EndDial() { d.isDialing = false }

// NoteEstablished records that a handshake has passed.
func (d *Dialer) NoteEstablished() { d.failureCount, d.staleFailureCount, d.LastError = 0, 0, nil }

// NoteSlowConnection makes the peer count as failed while its dial or handshake continues.
func (d *Dialer) NoteSlowConnection() { d.failureCount = max(d.failureCount, 1) }

// NoteFailure records that the last connection or dial to the peer has ended with err.
func (d *Dialer) NoteFailure(now time.Duration, err error) {
	d.failureCount, d.failedAt, d.LastError = d.failureCount+1, now, err
}

// HasFailed reports whether a connection has failed since the last established one.
func (d *Dialer) HasFailed() bool { return d.failureCount > 0 }

// GetLongOutageFailureTime returns the time of the latest failure if there were more than a restart explains, or else 0.
func (d *Dialer) GetLongOutageFailureTime() time.Duration {
	if d.failureCount <= maxRestartFailures {
		return 0
	}
	return d.failedAt
}

// CheckInvariants takes whether the peer has an established session.
func (d *Dialer) CheckInvariants(isEstablished bool) error {
	if isEstablished && d.failureCount > maxRestartFailures {
		return fmt.Errorf("a connected peer counts as unreachable after %d failures", d.failureCount)
	}
	return nil
}

// DialSchedule chooses the backoffs of all dialers of an instance. The zero value is ready for use.
type DialSchedule struct {
	// sharedDialAt is the time of the next dials to peers that have long been unreachable.
	sharedDialAt time.Duration
}

// ChooseBackoff returns the delay before the next dial of d. Peers that have long been unreachable share one time,
// since each separate round of system calls would wake an idle process's monitor thread (journal/fleet-tail.md).
func (s *DialSchedule) ChooseBackoff(d *Dialer, now, maxBackoff time.Duration, instanceCount int, random *rand.Rand) time.Duration {
	first := max(time.Duration(instanceCount)*backoffPerInstance, minDialBackoff)
	recentCount := d.failureCount - d.staleFailureCount
	backoff := base.AddJitter(random, base.ComputeBackoff(first, maxBackoff, max(recentCount-1, 0)))
	if recentCount <= maxRestartFailures {
		return backoff
	}
	if s.sharedDialAt <= now {
		s.sharedDialAt = now + backoff
	}
	return s.sharedDialAt - now
}
