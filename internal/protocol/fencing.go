package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// recentPeerCount bounds the peers that Open asks besides witnesses and peers with open records.
const recentPeerCount = 32

// fencing is the volatile state of deciding whether the database can be trusted.
type fencing struct {
	// asked holds the peers that Open waits for, until timer ends the wait.
	asked     []*peer
	verifying bool
	timer     timer
	// isClaiming says that every peer has confirmed a copy. The original may still be running, and
	// could act on the same unbound calls and timers. So the copy stays in quarantine until every peer
	// has also stored its epoch, which none does once it has heard more from the original.
	isClaiming bool
	// hasClaimTimedOut says that VerifyTimeout has passed since isClaiming was set.
	hasClaimTimedOut bool
	// reason is set by the first proof of lost commits. No rollback clears it.
	reason string
}

func (m *Machine) startVerification() {
	m.fencing.verifying, m.fencing.asked = true, slices.Concat(m.witnesses.peers, m.listUnconfirmedPeers())
	isOpen := map[record.ChannelID]bool{}
	for _, c := range m.calls {
		isOpen[c.Channel] = true
	}
	byRecency := slices.SortedStableFunc(slices.Values(m.channels), func(a, b *channel) int { return cmp.Compare(b.UpdatedAt, a.UpdatedAt) })
	for index, ch := range byRecency {
		_, isListed := m.directory.GetInstance(ch.Peer)
		isInUse := index < recentPeerCount || isOpen[ch.ID] || len(ch.runs) > 0
		if isListed && !ch.Retired && isInUse {
			m.fencing.asked = append(m.fencing.asked, ch.peer)
		}
	}
	for _, p := range m.fencing.asked {
		m.requestConnection(p)
	}
	m.armTimer(&m.fencing.timer, m.limits.VerifyTimeout, timerFunc((*Machine).endVerification))
}

func (m *Machine) endVerification() {
	m.stopTimer(&m.fencing.timer)
	m.fencing.verifying, m.fencing.asked = false, nil
	if m.GetMode() == base.ModeUnconfirmed {
		m.armTimer(&m.fencing.timer, m.limits.WitnessInterval, timerFunc((*Machine).warnIfUnconfirmed))
	}
}

func (m *Machine) warnIfUnconfirmed() {
	if m.GetMode() == base.ModeUnconfirmed {
		m.Warn("calls wait for a witness", "error", m.CheckActive())
	}
}

// IsAwaitingClaim reports whether a confirmed copy only waits, within VerifyTimeout, for peers to store
// its epoch. That takes one round trip, so Open waits for it instead of returning a quarantined kernel.
func (m *Machine) IsAwaitingClaim() bool { return m.fencing.isClaiming && !m.fencing.hasClaimTimedOut }

func (m *Machine) noteClaimTimeout() { m.fencing.hasClaimTimedOut = true }

// needsConfirmation reports whether the instance waits for p to become active.
func (m *Machine) needsConfirmation(p *peer) bool {
	switch {
	case p.name == m.self.Name: // A copy does not displace an original that it can reach.
		originalMayRun := !p.responded || errors.Is(p.lastError, errOtherProcess)
		return m.IsCopy() && m.recovery == nil && !p.confirmed && originalMayRun
	case m.IsCopy():
		isClaimPending := m.fencing.isClaiming && !p.hasStoredEpoch
		return !p.isRetiredAndAbsent() && (!p.confirmed || isClaimPending)
	}
	return !p.confirmed && !m.meta.Confirmed && slices.Contains(m.witnesses.peers, p)
}

func (m *Machine) listUnconfirmedPeers() []*peer {
	peers := slices.Clone(m.witnesses.peers)
	if m.IsCopy() {
		peers = peers[:0]
		for _, name := range m.directory.ListNames() {
			peers = append(peers, m.getPeer(name))
		}
	}
	return slices.DeleteFunc(peers, func(p *peer) bool { return !m.needsConfirmation(p) })
}

func (m *Machine) advanceMode() {
	if m.fencing.verifying && !slices.ContainsFunc(m.fencing.asked, func(p *peer) bool { return !p.responded }) {
		m.endVerification()
	}
	mode := m.GetMode()
	if mode != base.ModeUnconfirmed && mode != base.ModeQuarantined {
		return
	}
	missing := m.listUnconfirmedPeers()
	if mode == base.ModeQuarantined && len(missing) == 0 && !m.fencing.isClaiming {
		restoreOnRollback(m, &m.fencing.isClaiming)
		m.fencing.isClaiming, m.fencing.hasClaimTimedOut = true, false
		m.armTimer(&m.fencing.timer, m.limits.VerifyTimeout, timerFunc((*Machine).noteClaimTimeout))
		m.repeatHellos()
		missing = m.listUnconfirmedPeers()
	}
	isConfirmedByWitness := mode == base.ModeUnconfirmed && len(missing) < len(m.witnesses.peers)
	if len(missing) == 0 || isConfirmedByWitness {
		meta := m.editMeta()
		meta.Confirmed, meta.FileIdentity = true, m.fileIdentity
		m.onRollback(m.scheduleLazyCommit)
		return
	}
	for _, p := range missing {
		m.touch(p)
	}
}

// checkOwnHistory compares what p has seen of this instance with the local history. It fences the
// instance and returns false if p has seen something that is missing here.
func (m *Machine) checkOwnHistory(p *peer, hello *wire.Hello) bool {
	switch {
	case slices.Contains(hello.Retired, m.meta.Incarnation):
		m.fence(p, "has retired its incarnation %s", m.meta.Incarnation)
	case hello.SeenIncarnation == 0 || slices.Contains(m.meta.Predecessors, hello.SeenIncarnation):
		// p has seen no position of this incarnation.
	case hello.SeenIncarnation != m.meta.Incarnation:
		m.fence(p, "knows the instance by incarnation %s, but this database is %s", hello.SeenIncarnation, m.meta.Incarnation)
	case !m.checkSeenPosition(p, hello.SeenPosition):
		return false
	}
	canConfirm := m.checkPeerCanConfirm(p, hello)
	isTrusted := m.fencing.reason == "" && m.meta.Fence == ""
	// The verdict depends on edits of this transaction, and the peer repeats a Hello that is rolled back.
	restoreOnRollback(m, &p.responded)
	restoreOnRollback(m, &p.confirmed)
	p.responded, p.confirmed = true, isTrusted && canConfirm
	p.hasStoredEpoch = p.hasStoredEpoch || hello.SeenPosition.Epoch == m.position.Epoch
	if m.recovery != nil {
		m.noteRecoveryHello(p, hello)
	}
	if p.confirmed && !m.meta.Confirmed {
		// A peer that has missed the retirement, or has lost it, must not fence the replacement.
		m.addPredecessors(hello.Retired...)
	}
	return isTrusted
}

// checkLateHellos looks for proof of lost commits in a frame whose session has closed. Behind a long queue
// of inputs a handshake can time out although its Hello has arrived, and the instance would keep running.
func (m *Machine) checkLateHellos(conn base.Conn, frame wire.Frame) {
	for _, message := range frame.Messages {
		hello, ok := message.(*wire.Hello)
		if ok && hello.SeenIncarnation == m.meta.Incarnation && hello.From != m.self.Name && m.checkIdentity(&session{conn: conn}, hello) == nil {
			m.checkSeenPosition(m.getPeer(hello.From), hello.SeenPosition)
		}
	}
}

// checkSeenPosition fences the instance unless its history contains seen. ok is false after a storage failure.
func (m *Machine) checkSeenPosition(p *peer, seen base.Position) (ok bool) {
	contains, ok := m.containsPosition(seen)
	if ok && !contains {
		m.fence(p, "has seen position %s, which this database does not contain", seen)
	}
	return ok
}

// checkPeerCanConfirm returns false if p cannot confirm a copy, because it lacks the database that would
// have seen the copy's lost commits. It fences the copy once that database is permanently lost.
func (m *Machine) checkPeerCanConfirm(p *peer, hello *wire.Hello) bool {
	known := p.getLiveRecord().Incarnation
	if !m.IsCopy() || known == 0 || known == hello.Incarnation {
		return true
	}
	if slices.Contains(hello.Predecessors, known) {
		m.fence(p, "has lost its own database since this copy was made, and so cannot confirm it")
	}
	return false
}

// containsPosition reports whether position is in the local history. ok is false after a storage failure.
func (m *Machine) containsPosition(position base.Position) (contains, ok bool) {
	if position.Epoch == m.position.Epoch {
		return position.Commit <= m.position.Commit, true
	}
	return m.storage.ContainsPosition(position)
}

// fence stops the instance until a recovery, because p has proven that the database lost commits.
func (m *Machine) fence(p *peer, format string, args ...any) {
	reason := "peer " + p.name + " " + fmt.Sprintf(format, args...)
	if m.recovery == nil {
		m.fencing.reason = cmp.Or(m.fencing.reason, reason)
	} else if m.meta.Fence == "" {
		m.editMeta().Fence = reason
	}
}

// SaveFence makes the fence durable. The engine first rolls back the transaction that found it.
func (m *Machine) SaveFence() { m.editMeta().Fence = m.fencing.reason }
