package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// window is a sender's credit for one method on one session. A call holds credit from its binding
// until the caller learns that its first attempt has started.
type window struct {
	session *session
	granted [wire.LaneCount]wire.Credit
	used    [wire.LaneCount]wire.Credit
	// resends are calls from an earlier session that wait for credit in the backlog lane.
	resends queue[*call]
	// avoidUntil is set when the callee lacks the handler.
	avoidUntil time.Duration
}

// heldCredit is the credit of one call.
type heldCredit struct {
	window *window // nil if the call holds none
	lane   wire.Lane
	bytes  int
	// waitsIn is the window whose resends list the call.
	waitsIn *window
}

func (s *session) getWindow(target *method) *window {
	w := s.windows[target]
	if w == nil {
		w = &window{session: s, granted: s.hello.StandingCredit}
		s.windows[target] = w
	}
	return w
}

// getStandingCredit returns the credit that a new session offers for each method.
func (m *Machine) getStandingCredit() [wire.LaneCount]wire.Credit {
	credit := wire.Credit{Calls: m.limits.WindowCalls, Bytes: m.limits.WindowBytes}
	return [...]wire.Credit{credit, credit}
}

// hasCredit lets the last call exceed the byte limit, so that any payload fits an empty window.
func (w *window) hasCredit(lane wire.Lane) bool {
	return w.used[lane].Calls < w.granted[lane].Calls && w.used[lane].Bytes < w.granted[lane].Bytes
}

func (w *window) getLoad() int {
	return len(w.session.channel.calls) + w.used[wire.LaneFresh].Calls + w.used[wire.LaneBacklog].Calls
}

func (m *Machine) acquireCredit(c *call, w *window, lane wire.Lane) {
	m.releaseCredit(c)
	c.credit = heldCredit{window: w, lane: lane, bytes: c.Request.Size()}
	w.used[lane].Calls++
	w.used[lane].Bytes += c.credit.bytes
}

func (m *Machine) releaseCredit(c *call) {
	held := c.credit
	if held.window == nil {
		return
	}
	c.credit = heldCredit{}
	held.window.used[held.lane].Calls--
	held.window.used[held.lane].Bytes -= held.bytes
	m.grantResends(held.window)
	m.requestPump()
}

// ensureCredit reports whether the bound call c may be sent on s. If not, c is touched when it may.
func (m *Machine) ensureCredit(c *call, s *session) bool {
	if c.credit.window == nil {
		if w := s.getWindow(c.task.method); c.credit.waitsIn != w {
			c.credit.waitsIn = w
			w.resends.push(c)
			m.grantResends(w)
		}
	}
	return c.credit.window != nil
}

func (m *Machine) grantResends(w *window) {
	for w.resends.length() > 0 && w.hasCredit(wire.LaneBacklog) && w.session.isEstablished() {
		if c := w.resends.pop(); c.credit.waitsIn == w {
			m.acquireCredit(c, w, wire.LaneBacklog)
			m.touch(c)
		}
	}
}
