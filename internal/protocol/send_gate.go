package protocol

import "github.com/gulmarfreight/callkernel/internal/record"

// SendGate reports whether call may be sent. It serves calls whose cancels commit in an outside database first.
// It runs on the writer, and must not block. A call that it holds is like one whose message was lost, so a cancel stops it.
type SendGate func(call *record.CallRecord) bool

// SetSendGate must precede Start.
func (m *Machine) SetSendGate(gate SendGate) { m.sendGate = gate }

// passesSendGate notes c for RetryHeldCalls if it returns false.
func (m *Machine) passesSendGate(c *call) bool {
	c.delivery.isHeld = m.sendGate != nil && !m.sendGate(&c.CallRecord)
	return !c.delivery.isHeld
}

// RetryHeldCalls offers each call that the SendGate has held to it again.
func (m *Machine) RetryHeldCalls() error {
	for _, c := range listByKey(m.calls) {
		if c.delivery.isHeld {
			m.markForReconcile(c)
		}
	}
	return nil
}
