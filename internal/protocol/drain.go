package protocol

import (
	"errors"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A drain has two phases on each session:
//
//  1. While the instance has work left, or a peer answers with a DrainWait, it repeats a DrainNotice. The peer then
//     binds only the calls that a drain waits for; see drain_dependencies.go and removal.go.
//  2. An empty inbox does not complete the drain: the peer may have bound a call that has yet to
//     arrive, or may hold a result whose ack was lost. So the instance repeats a Drain, after which
//     the peer binds nothing, until the peer confirms that nothing is open.

const (
	drainResendInterval = 200 * time.Millisecond
	// The interval of notices doubles, so the end of a short first phase is noticed soon.
	minDrainNoticeInterval = 25 * time.Millisecond
	maxDrainNoticeInterval = 2 * time.Second
)

// sessionDrain is the state of both sides' drains on one session. No flag is ever cleared.
type sessionDrain struct {
	peerIsDraining                      bool
	hasReceivedNotice, hasReceivedDrain bool
	// dependentCursors has the next call to trace for each key of record.CalleeIndex.
	dependentCursors map[int64]base.RecordID

	sentNoticeCount int
	hasSentDrain    bool
}

// acceptsDependencies reports whether the peer is in the first phase of its drain.
func (d *sessionDrain) acceptsDependencies() bool { return d.hasReceivedNotice && !d.hasReceivedDrain }

// isInFirstDrainPhase reports whether this instance drains, but still accepts what the peer binds on s.
func (m *Machine) isInFirstDrainPhase(s *session) bool {
	return m.needsDrainAck(s.peer) && !s.hasSentDrain && m.started.Get() && !m.stopping
}

var errDrainCancelled = errors.New("the drain was cancelled")

// refusesCalls reports whether new calls from p are rejected. Calls of the instance to itself
// are part of the work that a drain finishes.
func (m *Machine) refusesCalls(p *peer) bool {
	if m.recovery != nil {
		return true
	}
	return (m.meta.Draining || m.stopping) && p.name != m.self.Name
}

// StartDrain makes the instance refuse new calls, durably.
func (m *Machine) StartDrain() error {
	if err := m.CheckAvailable(); err != nil {
		return err
	}
	if !m.meta.Draining {
		meta := m.editMeta()
		meta.Draining, meta.DrainStartedAfter = true, m.lastID
	}
	for _, p := range m.listPeers() {
		if m.markForReconcile(p); m.awaitsOwnAcks(p) && p.session != nil {
			m.scheduleFlush(p.session)
		}
	}
	return nil
}

// awaitsOwnAcks reports whether p is this instance, and drains. No DrainNotice makes it send the acks that release its own runs.
func (m *Machine) awaitsOwnAcks(p *peer) bool { return m.meta.Draining && p.name == m.self.Name }

// CancelDrain undoes StartDrain. Peers learn of that from the next handshake.
func (m *Machine) CancelDrain() error {
	if err := m.checkNotRemoved(); err != nil {
		return err
	}
	if m.meta.Draining {
		m.editMeta().Draining = false
		for _, s := range m.listSessions() {
			m.closeSession(s, errDrainCancelled)
		}
		for _, p := range m.listPeers() {
			p.drainConfirmed, p.hasSentDrainWait = false, false
			if p.getLiveChannel() != nil && p.name != m.self.Name {
				m.requestConnection(p) // It may have stored the drain.
			}
		}
	}
	return nil
}

// CheckDrained returns an error that says what a drain still waits for.
func (m *Machine) CheckDrained() error {
	if !m.meta.Draining {
		return base.MarkPermanent(base.Errorf(base.CodeCancelled, "%w", errDrainCancelled))
	}
	if err := m.checkWorkFinished(); err != nil {
		return err
	}
	missing := slices.DeleteFunc(listKeys(m.peers), func(name string) bool { return !m.needsDrainAck(m.peers[name]) })
	dependent := slices.DeleteFunc(slices.Clone(missing), func(name string) bool { return !m.peers[name].hasSentDrainWait })
	switch {
	case len(dependent) > 0 && m.hasDrainWork():
		return base.Errorf(base.CodeDraining, "%s may still need the instance: for the compensation of a child whose parent is open, "+
			"or for a call that only this instance may run", base.DescribePeers(dependent))
	case len(missing) > 0:
		return base.Errorf(base.CodeDraining, "%s must still confirm that nothing is open", base.DescribePeers(missing))
	}
	return nil
}

// hasDrainWork reports whether the drain has to stay in its first phase.
func (m *Machine) hasDrainWork() bool {
	return m.now.Monotonic < m.drainWaitExpiresAt || m.checkWorkFinished() != nil
}

func (m *Machine) checkWorkFinished() error {
	if callCount := m.countCalls(); m.countRuns()+callCount > 0 || !m.backlog.IsEmpty() {
		for _, q := range m.backlog.ListQueues() {
			callCount += q.CountCalls()
		}
		note := ""
		if m.countRuns() > 0 {
			note = "; a finished run counts as open until its caller has acknowledged the result"
		}
		return base.Errorf(base.CodeDraining, "open runs: %d; open calls and hooks: %d%s", m.countRuns(), callCount, note)
	}
	if dueAt := m.readNextDueTime(); dueAt != 0 {
		return base.Errorf(base.CodeDraining, "a timer or delayed call is due at %s", dueAt.Time().Format(time.RFC3339))
	}
	return nil
}

func (m *Machine) needsDrainAck(p *peer) bool {
	if !m.meta.Draining || p.drainConfirmed || p.name == m.self.Name || p.getLiveChannel() == nil {
		return false
	}
	_, isListed := m.directory.GetInstance(p.name)
	return isListed
}

func (m *Machine) askForDrainAck(p *peer) {
	switch s := p.session; {
	case !m.needsDrainAck(p) || !m.noteTimeout(s): // No message is due, or the timeout has closed s.
	case m.isInFirstDrainPhase(s) && m.hasDrainWork():
		m.send(s, &wire.DrainNotice{})
		m.armTimer(&p.timer, base.ComputeBackoff(minDrainNoticeInterval, maxDrainNoticeInterval, s.sentNoticeCount), p)
		s.sentNoticeCount++
	default:
		m.send(s, &wire.Drain{IsRemoval: true})
		m.armTimer(&p.timer, drainResendInterval, p)
		s.hasSentDrain = true
	}
}

func (m *Machine) receiveDrainNotice(s *session) {
	s.peerIsDraining, s.hasReceivedNotice = true, true
	if !s.hasReceivedDrain {
		m.storeDrainState(s.channel, wire.NotDrained)
	}
	m.traceForDrainingPeer(s)
	m.receiveReport(s) // The answer shows that the connection is alive, and carries the delayed acks.
}

func (m *Machine) receiveDrain(s *session, drain *wire.Drain) {
	s.peerIsDraining, s.hasReceivedDrain = true, true
	if s.peer.handshakes > 0 {
		// Another connection could replace s with a Hello from before the drain, and take new calls.
		for _, other := range m.listSessions() {
			if other.peer == s.peer && other != s {
				m.closeSession(other, errSessionReplaced)
			}
		}
	}
	if !drain.IsRemoval { // The peer shuts down, or will ask again.
		m.receiveReport(s)
		return
	}
	if isNeeded := m.traceForDrainingPeer(s); !isNeeded && drain.IsRemoval {
		m.storeDrainState(s.channel, max(s.channel.Drain, wire.Drained))
	}
	if m.hasUnsavedRelease(s.peer) {
		m.forceCommit()
	}
	m.outputs.drainRequests = append(m.outputs.drainRequests, s)
}

// hasUnsavedRelease reports whether a crash would bring back a run that needs another ack from p.
func (m *Machine) hasUnsavedRelease(p *peer) bool { return p.releasedAfter == m.position.Commit }

// answerDrain runs after the records of the cycle have been reconciled, when the channel lists
// every call that is bound to it.
func (m *Machine) answerDrain(s *session) {
	switch {
	case !s.isEstablished(): // The peer repeats the Drain on its next session.
	case s.peer.hasOpenRecords() || m.hasUnsavedRelease(s.peer) || m.hasDependentCalls(s.peer),
		s.channel.Drain == wire.NotDrained:
		s.conn.Send(nil) // Shows that the connection is alive.
	default:
		m.send(s, &wire.DrainAck{})
	}
}

func (m *Machine) receiveDrainAck(s *session) {
	s.peer.drainConfirmed = m.meta.Draining && s.hasSentDrain && !s.channel.hasOpenRecords()
}
