package network

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// handshakeCost is the CPU time of one end, on a core whose world.CPU.Slowdown is 1.
const handshakeCost = 600 * time.Microsecond

// connectEndpoints runs the handshake of the dialer, then that of the listener, and then opens both ends.
func connectEndpoints(dialer, listener *Endpoint, dialedPeer string) {
	outbound := &connection{endpoint: dialer, peer: dialedPeer, isOutbound: true}
	inbound := &connection{endpoint: listener, peer: dialer.host.Identity, remote: outbound}
	outbound.remote = inbound
	dialer.connections, listener.connections = append(dialer.connections, outbound), append(listener.connections, inbound)
	outbound.queueHandshake(func() {
		inbound.scheduleArrival(func() {
			inbound.queueAccept(func() {
				outbound.scheduleArrival(outbound.reportOpen)
				inbound.reportOpen()
			})
		})
	})
}

// LimitAccepts implements base.AcceptLimiter.
func (e *Endpoint) LimitAccepts(admit func() bool) { e.admit = admit }

// queueAccept is queueHandshake for an inbound connection, which waits for its admission and for the earlier ones.
func (c *connection) queueAccept(finish func()) {
	e := c.endpoint
	if e.admit == nil {
		c.queueHandshake(finish)
		return
	}
	e.accepts.PushBack(func() {
		if !e.admit() {
			e.postEvent(base.AcceptPollInterval, e.accepts.Front())
			return
		}
		c.queueHandshake(func() {
			finish()
			if e.accepts.PopFront(); e.accepts.Len() > 0 {
				e.accepts.Front()()
			}
		})
	})
	if e.accepts.Len() == 1 {
		e.accepts.Front()()
	}
}

// queueHandshake calls finish after the work of this end. One handshake at a time uses the core, as in package transport.
func (c *connection) queueHandshake(finish func()) {
	handshakes := &c.endpoint.handshakes
	handshakes.PushBack(func() {
		cost := handshakeCost
		if c.isClosed || c.remote.isClosed {
			cost = receiveFrameCost
		}
		c.endpoint.process.RunOnCPU(cost, func() {
			finish()
			if handshakes.PopFront(); handshakes.Len() > 0 {
				handshakes.Front()()
			}
		})
	})
	if handshakes.Len() == 1 {
		handshakes.Front()()
	}
}

func (c *connection) reportOpen() {
	if c.endpoint.isClosed {
		return
	}
	c.trace("opened")
	c.endpoint.handler.HandleOpen(c)
	if c.hasReportedOpen = true; c.isClosed {
		c.reportClose()
	}
}

// HasAcceptedDial implements base.DialObserver.
func (e *Endpoint) HasAcceptedDial(peer string) bool {
	return slices.ContainsFunc(e.connections, func(c *connection) bool {
		return c.isOutbound && c.peer == peer && !c.isClosed && !c.hasReportedOpen
	})
}

// AbandonDial implements base.Network.
func (e *Endpoint) AbandonDial(peer string) {
	for _, conn := range e.connections {
		if conn.isOutbound && conn.peer == peer && !conn.remote.hasReportedOpen {
			conn.closeWithError(errClosed)
			return
		}
	}
}
