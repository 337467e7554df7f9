package protocol

import (
	sessionstate "github.com/gulmarfreight/callkernel/internal/protocol/session"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// reconciler is an object whose volatile state and outputs follow from the committed state.
type reconciler interface {
	// reconcile must be idempotent, and must edit no record.
	reconcile(m *Machine)
	swapNeedsReconcile(needsReconcile bool) (previous bool)
}

// reconcileFlag is embedded by each reconciler.
type reconcileFlag struct{ needsReconcile bool }

func (f *reconcileFlag) swapNeedsReconcile(needsReconcile bool) (previous bool) {
	previous, f.needsReconcile = f.needsReconcile, needsReconcile
	return previous
}

// outputs holds the work of the next Release.
type outputs struct {
	// handshakes come first, since the other outputs need their sessions.
	handshakes     []*session
	replies        []reply
	acks           []pendingAck
	needsReconcile queue[reconciler]
	drainRequests  []*session
	unflushed      []*session
	// wasReady and couldExecute are the values of isReady and canExecute at the last Release.
	wasReady, couldExecute bool
	frame                  sessionstate.FrameBuffer
	lastSessionID          uint64
	// offeredVersion is the Hello.MaxVersion of new sessions.
	offeredVersion uint64
	// call and status are scratch space for the frequent messages, which would otherwise be allocated.
	call   wire.Call
	status wire.Status
}

func (m *Machine) markForReconcile(object reconciler) {
	if !object.swapNeedsReconcile(true) {
		m.outputs.needsReconcile.push(object)
	}
}

// HoldLargeFrames holds back the large frames of the releases before the next SendHeldFrames, until the call after that.
func (m *Machine) HoldLargeFrames() { m.outputs.frame.HoldLargeFrames() }

// SendHeldFrames sends the frames that were held before its previous call. It reports whether others remain.
func (m *Machine) SendHeldFrames() (hasMore bool) { return m.outputs.frame.SendHeldFrames() }

// Release produces the outputs that follow from the committed state. The engine calls it after
// Commit or Rollback, outside any transaction.
func (m *Machine) Release() {
	if m.isFenced() {
		return
	}
	out := &m.outputs
	m.publishOwnGeneration()
	m.updateOfferedVersion()
	m.advanceHandshakes()
	if canExecute := m.canExecute(); canExecute != out.couldExecute {
		out.couldExecute = canExecute
		for _, t := range m.listTasks() {
			m.markForReconcile(t.getOwner())
		}
	}
	for _, reply := range out.replies {
		m.send(reply.session, reply.message)
	}
	for _, pending := range out.acks {
		m.queueAck(pending)
	}
	out.replies, out.acks = truncate(out.replies), truncate(out.acks)
	for out.needsReconcile.length() > 0 {
		object := out.needsReconcile.pop()
		object.swapNeedsReconcile(false)
		object.reconcile(m)
	}
	for _, s := range out.drainRequests {
		m.answerDrain(s)
	}
	out.drainRequests = truncate(out.drainRequests)
	m.scheduleDrainTrace()
	for _, s := range out.unflushed {
		s.needsFlush = false
		m.flushSession(s)
	}
	out.unflushed = truncate(out.unflushed)
	m.scheduleEarlyResultTimer()
	out.call.Request, out.status.Response = nil, nil
}
