package protocol

import (
	"errors"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

const (
	minDialBackoff = 10 * time.Millisecond
	// maxRestartFailures is the number of failed connections in a row that a restart of the peer explains.
	maxRestartFailures = 12
	// slowDialFactor multiplies Limits.PeerTimeout to give the time after which calls without a key stop
	// waiting for a dial. The dial continues, since a new one would lose its position in a busy peer's queue.
	slowDialFactor = 2
)

var errDialSlow = errors.New("the connection's handshake has not completed; this instance or the peer is overloaded or paused")

// peer is another instance, or this one, by name. An unreachable peer gets one dial at a time,
// however many messages wait for it.
type peer struct {
	touchFlag

	name string
	// channels holds one channel per pair of incarnations, oldest first. All but the last are retired.
	channels []*channel
	// session is the established session, of which there is at most one.
	session *session
	// handshakes counts the sessions that are not established yet.
	handshakes int

	dialing       bool
	dialedAddress string
	// requested asks for one dial even if nothing is open with the peer.
	requested bool
	failures  int
	failedAt  time.Duration
	lastError error
	// timer is the backoff before the next dial, or before the next Drain message.
	timer timer
	// slowDialTimer is armed only while dialing is set.
	slowDialTimer timer

	drainConfirmed bool
	// hasSentDrainWait says that the peer has answered this instance's drain with a DrainWait.
	hasSentDrainWait bool
	// releasedAfter is the commit that preceded the latest release of a run of the peer.
	releasedAfter base.RecordID
}

func (m *Machine) getPeer(name string) *peer {
	p := m.peers[name]
	if p == nil {
		p = &peer{name: name}
		m.peers[name] = p
	}
	return p
}

func (m *Machine) listPeers() []*peer { return listByKey(m.peers) }

// requireSession returns the session of ch. If there is none, it returns nil and connects.
func (m *Machine) requireSession(ch *channel) *session {
	if s := ch.peer.session; s != nil && s.channel == ch {
		return s
	}
	m.touch(ch.peer)
	return nil
}

func (m *Machine) requestConnection(p *peer) {
	if !p.requested && p.session == nil {
		p.requested = true
		m.touch(p)
	}
}

func (p *peer) reconcile(m *Machine) {
	switch {
	case p.timer.isArmed(): // The backoff has not ended.
	case p.session != nil:
		m.askForDrainAck(p)
	case !p.dialing && p.handshakes == 0 && m.needsConnection(p):
		if instance, ok := m.directory.GetInstance(p.name); ok {
			m.events[eventDialStarted]++
			p.dialing, p.dialedAddress, p.requested = true, instance.Address, false
			m.armTimer(&p.slowDialTimer, slowDialFactor*m.limits.PeerTimeout, timerFunc(p.noteSlowDial))
			m.host.Dial(p.name, instance.Address)
		} else {
			p.lastError = newUnlistedError(p.name)
		}
	}
}

func newUnlistedError(name string) error {
	return base.Errorf(base.CodeInvalidArgument, "instance %q is not in the directory", name)
}

func (m *Machine) needsConnection(p *peer) bool {
	return p.requested || m.fencing.NeedsAnswer(p.name) || p.hasOpenRecords() || m.needsDrainAck(p) || m.findScan(p) != nil
}

// hasOpenRecords reports whether a record needs messages with p, now or as a late result.
func (p *peer) hasOpenRecords() bool {
	return p.getLiveChannel() != nil && slices.ContainsFunc(p.channels, (*channel).hasOpenRecords)
}

func (p *peer) handleTimer(m *Machine, _ *timer) {
	m.touch(p)
	m.requestPump() // A backlog that still waits for p requests the next dial.
}

func (p *peer) noteSlowDial(m *Machine) {
	if p.dialing && p.session == nil {
		p.failures, p.lastError = max(p.failures, 1), errDialSlow
		m.requestPump()
		m.Warn("peer is unreachable", "peer", p.name, "error", errDialSlow)
	}
}

// abandonObsoleteDials ends the dials to addresses that next changes. An old address can accept a
// connection and stay silent for the whole handshake timeout.
func (m *Machine) abandonObsoleteDials(next *directory.Snapshot) {
	for _, p := range m.listPeers() {
		if instance, _ := next.GetInstance(p.name); p.dialing && instance.Address != p.dialedAddress {
			m.host.AbandonDial(p.name)
		}
	}
}

func (m *Machine) endDial(p *peer) {
	p.dialing = false
	m.stopTimer(&p.slowDialTimer)
}

// HandleDialError reports that Host.Dial has failed.
func (m *Machine) HandleDialError(name string, err error) {
	p := m.getPeer(name)
	m.endDial(p)
	m.noteConnectionFailure(p, err)
}

func (m *Machine) noteConnectionFailure(p *peer, err error) {
	m.touch(p)
	if p.session != nil || p.dialing || p.handshakes > 0 {
		return
	}
	m.fencing.NoteConnectionFailure(p.name, errors.Is(err, errOtherProcess))
	m.handoff.NoteConnectionFailure(p.name)
	p.lastError = err
	p.failures, p.failedAt = p.failures+1, m.now.Monotonic
	m.armTimer(&p.timer, m.chooseDialBackoff(p), p)
	m.requestPump()
	if base.GetCode(err) != "" {
		m.Warn("connection to a peer was refused", "peer", p.name, "error", err)
	} else if p.failures > maxRestartFailures {
		m.Warn("peer is unreachable", "peer", p.name, "error", err)
	}
}

// chooseDialBackoff gives all peers that have long been unreachable the same time for their next dial.
// Each separate round of system calls would wake an idle process's monitor thread (journal/fleet-tail.md).
func (m *Machine) chooseDialBackoff(p *peer) time.Duration {
	backoff := m.addJitter(computeBackoff(minDialBackoff, m.limits.MaxDialBackoff, p.failures-1))
	if p.failures <= maxRestartFailures {
		return backoff
	}
	if m.sharedDialAt <= m.now.Monotonic {
		m.sharedDialAt = m.now.Monotonic + backoff
	}
	return m.sharedDialAt - m.now.Monotonic
}
