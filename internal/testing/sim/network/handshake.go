package network

import "time"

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
			inbound.queueHandshake(func() {
				outbound.scheduleArrival(outbound.reportOpen)
				inbound.reportOpen()
			})
		})
	})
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

// AbandonDial implements base.Network.
func (e *Endpoint) AbandonDial(peer string) {
	for _, conn := range e.connections {
		if conn.isOutbound && conn.peer == peer && !conn.remote.hasReportedOpen {
			conn.closeWithError(errClosed)
			return
		}
	}
}
