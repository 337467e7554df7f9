package protocol

import "github.com/gulmarfreight/callkernel/internal/record"

// maxHeldCallsWithoutCredit bounds the memory of held calls. Further ones keep their credit, so the rest of a backlog stays on disk.
const maxHeldCallsWithoutCredit = 20_000

// SendGate reports whether call may be sent. It serves calls whose cancels commit in an outside database first.
// It runs on the writer, and must not block. A call that it holds is like one whose message was lost, so a cancel stops it.
type SendGate func(call *record.CallRecord) bool

// SetSendGate must precede Start.
func (m *Machine) SetSendGate(gate SendGate) { m.sendGate = gate }

// passesSendGate notes c for RetryHeldCalls if it returns false, and leaves its credit to other calls.
func (m *Machine) passesSendGate(c *call) bool {
	wasHeld := c.delivery.isHeld
	if c.delivery.isHeld = m.sendGate != nil && !m.sendGate(&c.CallRecord); !c.delivery.isHeld {
		return true
	}
	if !wasHeld {
		m.heldCallCount++
	}
	if c.credit.waitsIn = nil; m.heldCallCount <= maxHeldCallsWithoutCredit {
		m.releaseCredit(c)
	}
	return false
}

// RetryHeldCalls offers each call that the SendGate has held to it again.
func (m *Machine) RetryHeldCalls() error {
	m.heldCallCount = 0
	for _, c := range listByKey(m.calls) {
		if c.delivery.isHeld {
			c.delivery.isHeld = false
			m.markForReconcile(c)
		}
	}
	return nil
}
