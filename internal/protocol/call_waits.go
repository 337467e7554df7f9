package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// CallWait is the wait of an attempt for a call that it has not made with CallChild. Unlike the wait for
// a child, it does not park the attempt. It is only an edge for the traces of dependencies.go.
type CallWait struct {
	Attempt *Attempt
	Call    base.CallID
	// IsOptional says that the run can finish before the call, so that a cycle through the wait is no deadlock.
	IsOptional bool

	origin traceOrigin
}

// BeginWait adds wait until EndWait. Neither needs a transaction.
func (m *Machine) BeginWait(wait *CallWait) {
	wait.Attempt.waits = append(wait.Attempt.waits, wait)
	m.armTimer(&wait.origin.timer, 0, wait)
}

// EndWait removes wait.
func (m *Machine) EndWait(wait *CallWait) {
	wait.Attempt.waits = slices.DeleteFunc(wait.Attempt.waits, func(other *CallWait) bool { return other == wait })
	m.stopTimer(&wait.origin.timer)
}

// loadOpenCall returns the call of w, or nil if that has finished.
func (w *CallWait) loadOpenCall(m *Machine) *call {
	// The id comes from the application, so it may belong to no call.
	if record, err := m.ReadCall(&Draft{}, w.Call); err != nil || record.State.IsFinal() {
		return nil
	}
	return m.loadCall(w.Call.Counter)
}

func (w *CallWait) handleTimer(m *Machine, _ *timer) {
	if c := w.loadOpenCall(m); c != nil && !w.IsOptional && !m.isFirstInOrder(c) {
		m.startOrderingTrace(&w.origin, c, w)
	}
}

func (r *run) listCallWaits() []*CallWait {
	if r.current == nil {
		return nil
	}
	return r.current.waits
}
