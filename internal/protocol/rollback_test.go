package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// These tests cover volatile state that is derived from uncommitted records. They drive one machine by
// hand, and deliver none of its output.

func (n *testNode) runFailingCycle(input func()) {
	n.pair.failNextCommit = true
	n.runCycle(input)
}

// acceptConnection opens an inbound connection whose remote end never answers.
func (n *testNode) acceptConnection() *testConn {
	conn := &testConn{node: n, remote: &testConn{node: n.other}}
	n.runCycle(func() { n.machine.HandleOpen(conn) })
	return conn
}

func (n *testNode) receiveHello(conn *testConn, position base.Position, hello wire.Hello) {
	hello.From, hello.To, hello.Incarnation = n.other.name, n.name, n.other.storage.meta.Incarnation
	n.machine.HandleFrame(conn, wire.Frame{Header: wire.Header{Position: position}, Messages: []wire.Message{&hello}})
}

// startCopy restarts the caller as a copy that reaches neither its original nor the callee.
func (p *testPair) startCopy() *Machine {
	p.caller.storage.meta.FileIdentity = "original"
	p.caller.start()
	m := p.caller.machine
	p.caller.runCycle(func() {
		m.HandleDialError(p.caller.name, errPeerUnresponsive)
		m.HandleDialError(p.callee.name, errPeerUnresponsive)
	})
	return m
}

func requireRetirement(t *testing.T, n *testNode) {
	_, err := n.machine.RetirePeer(n.other.name)
	require.NoError(t, err)
}

func TestRolledBackRetirementDoesNotEndQuarantine(t *testing.T) {
	pair := newTestPair(ShortHandler)
	pair.startCopy()
	pair.caller.runCycle(func() { requireRetirement(t, pair.caller) })

	m := pair.startCopy()
	pair.caller.runFailingCycle(func() { requireRetirement(t, pair.caller) })
	pair.caller.runCycle(func() {})
	require.Equal(t, base.ModeQuarantined, m.GetMode())

	pair.caller.runCycle(func() { requireRetirement(t, pair.caller) })
	require.Equal(t, base.ModeActive, m.GetMode())
}

// A claim makes the other peers fence the original.
func TestRolledBackRetirementStartsNoClaim(t *testing.T) {
	pair := newTestPair(ShortHandler)
	m := pair.startCopy()
	pair.caller.runFailingCycle(func() { requireRetirement(t, pair.caller) })
	require.False(t, m.IsAwaitingClaim())
}

func TestNewDatabaseIsConfirmedOnlyTogetherWithItsPredecessors(t *testing.T) {
	n := newTestPair(ShortHandler).caller
	retired := []base.Incarnation{n.storage.meta.Incarnation}
	n.storage = newMemoryStorage(n.name, 3)
	n.start()
	conn := n.acceptConnection()
	receiveHello := func() { n.receiveHello(conn, n.other.machine.position, wire.Hello{Retired: retired}) }

	n.runFailingCycle(receiveHello)
	n.runCycle(func() {})
	n.runCycle(receiveHello)
	require.True(t, n.storage.meta.Confirmed)
	require.Equal(t, retired, n.storage.meta.Predecessors)
}

func TestRecoveryWaitsForPeerWhoseFenceReasonWasRolledBack(t *testing.T) {
	n := newTestPair(ShortHandler).caller
	m := n.machine
	m.startRecovery(base.RecoverOptions{Timeout: time.Minute})
	m.RestartRecoveryTimeout()
	conn := n.acceptConnection()
	receiveFenceReason := func() {
		n.receiveHello(conn, n.other.machine.position, wire.Hello{Retired: []base.Incarnation{m.meta.Incarnation}})
	}

	n.runFailingCycle(receiveFenceReason)
	require.ErrorContains(t, m.CheckRecoveryPhase(), "waits for peer callee")
	n.runCycle(receiveFenceReason)
	require.NoError(t, m.CheckRecoveryPhase())
	require.Contains(t, m.recovery.FindLossCause(), "has retired")
}

func TestCloneIsNotAcceptedAtPositionThatItHasNotChecked(t *testing.T) {
	n := newTestPair(ShortHandler).callee
	originalPosition, clonePosition := base.Position{Epoch: 8, Commit: 100}, base.Position{Epoch: 9, Commit: 100}
	originalConn, cloneConn := n.acceptConnection(), n.acceptConnection()
	acceptOriginal := func() { n.receiveHello(originalConn, originalPosition, wire.Hello{Ready: true}) }
	n.runCycle(func() { n.receiveHello(originalConn, originalPosition, wire.Hello{}) })

	// The answer to the clone presents the position from before this transaction, which both databases contain.
	n.runFailingCycle(func() {
		acceptOriginal()
		n.receiveHello(cloneConn, clonePosition, wire.Hello{})
	})
	n.runCycle(acceptOriginal)
	n.runCycle(func() { n.receiveHello(cloneConn, clonePosition, wire.Hello{Ready: true}) })
	require.Equal(t, originalPosition, n.machine.getPeer(n.other.name).getLiveRecord().Position)
}

func TestRetiredRunIsFoundAfterItsEndIsRolledBack(t *testing.T) {
	pair := newTestPair(LongHandler)
	pair.startCall()
	pair.deliverMessage(0)
	pair.runJobs(pair.callee, 1)
	m, s, id := pair.callee.machine, pair.callee.getSession(), pair.calls[0].id
	s.channel.Retired = true

	pair.callee.runFailingCycle(func() {
		m.FinishAttempt(pair.callee.attempts[id], nil, nil)
		m.findRetiredRun(s, id)
	})
	require.NotNil(t, m.findRetiredRun(s, id))
}

func TestCrashCandidatesStayIsolatedAfterRollback(t *testing.T) {
	pair := newTestPair(LongHandler)
	for index := range 2 {
		pair.startCall()
		pair.deliverMessage(index)
	}
	n := pair.callee
	for _, r := range n.machine.runs {
		r.Execution.AttributedCrashCount = 3 // Such functions run singly.
	}
	pair.runJobs(n, 1)

	n.runFailingCycle(func() {
		n.machine.FinishAttempt(n.attempts[pair.calls[0].id], nil, nil)
		n.runJobs(1)
	})
	pair.runJobs(n, 1)
	require.Len(t, n.attempts, 1)
}
