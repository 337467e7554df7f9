package protocol

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CallWait is the wait of an attempt for a call that it has not made with CallChild. Unlike the wait for
// a child, it does not park the attempt, which can have several. It releases the attempt's concurrency slot,
// which the call may need, and is an edge of the wait-for graph.
type CallWait struct {
	Attempt *Attempt
	Call    base.CallID
	// Owner is the instance that made Call, or "" if that is this one.
	Owner string
	// Method is that of Call, if the wait knows it.
	Method base.MethodName
	// MinRevision, unless 0, is the revision with which the wait ends, although Call may still be open.
	MinRevision uint64
	// IsOptional says that the run can finish before the call, so that a cycle through the wait is a deadlock
	// only once it has lasted for Limits.RejectionTimeout.
	IsOptional bool
	// MayKeepSlot lets the attempt keep its slot instead; see canKeepSlot.
	MayKeepSlot bool
	// IgnoresSlot makes the wait only an edge of that graph.
	IgnoresSlot bool
	// Resume is called once after EndWait, unless IgnoresSlot is set, when the attempt may continue. It must not modify the machine.
	Resume func()

	startedAt time.Duration
	// index is the position in Attempt.waits.
	index int
}

// BeginWait adds wait until EndWait. Neither needs a transaction.
func (m *Machine) BeginWait(wait *CallWait) {
	wait.index = len(wait.Attempt.waits)
	wait.Attempt.waits = append(wait.Attempt.waits, wait)
	wait.countInAttempt(1)
	wait.startedAt = m.now.Monotonic
	if target := wait.Attempt.run.task.method; wait.Method == target.name {
		target.releasesOnlySlot = true
	}
	m.scheduleOrderingTrace(wait.Attempt.run.ID, wait.Call.Counter)
	m.markForReconcile(wait.Attempt.run)
}

func (w *CallWait) countInAttempt(difference int) {
	if w.IgnoresSlot {
		return
	}
	if w.Attempt.slotWaitCount += difference; !w.MayKeepSlot {
		w.Attempt.releasingWaitCount += difference
	}
}

// EndWait removes wait, in constant time however many the attempt has.
func (m *Machine) EndWait(wait *CallWait) {
	a := wait.Attempt
	last := a.waits[len(a.waits)-1]
	a.waits[wait.index], last.index = last, wait.index
	a.waits = slices.Delete(a.waits, len(a.waits)-1, len(a.waits))
	if wait.countInAttempt(-1); wait.IgnoresSlot {
		return
	}
	a.resumeWait()
	if a != a.run.current || !slices.Contains(a.run.attempts, a) {
		wait.Resume()
		return
	}
	a.resumingWait = wait
	m.markForReconcile(a.run)
}

func (a *Attempt) resumeWait() {
	if wait := a.resumingWait; wait != nil {
		a.resumingWait = nil
		wait.Resume()
	}
}

// reconcileWaits takes the slot from an attempt that waits, and resumes its last wait once it has one again.
func (m *Machine) reconcileWaits(a *Attempt) {
	m.setKeepsSlot(a, m.canKeepSlot(a))
	switch r := a.run; {
	case a != r.current || r.parked || a.keepsSlot:
	case a.slotWaitCount > 0:
		m.setSlot(a, false)
	case a.resumingWait == nil:
	case m.scheduler.slotHolders[a] || r.task.method.tasks.HasFreeSlot():
		m.setSlot(a, true)
	default:
		return // The task is queued for a slot.
	}
	a.resumeWait()
}

// loadOpenCall returns nil unless id, which may belong to no call, is an open call of this instance.
func (m *Machine) loadOpenCall(id base.CallID) *call {
	if record, err := m.ReadCall(&Draft{}, id); err != nil || record.State.IsFinal() {
		return nil
	}
	return m.loadCall(id.Counter)
}

// isAbandonable reports whether the handler can stop following the call c of w, which may be nil, before that has run. The status
// of a call does not change while it waits for its ordering key.
func (w *CallWait) isAbandonable(c *call) bool {
	isUnchanging := c != nil && c.Phase == record.PhaseOrdered && c.Revision < w.MinRevision
	return w.IsOptional || w.MinRevision != 0 && !isUnchanging
}

func (r *run) listCallWaits() []*CallWait {
	if r.current == nil {
		return nil
	}
	return r.current.waits
}
