package network

import (
	"bytes"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// connection is one end of a connection. It implements base.Conn.
type connection struct {
	endpoint   *Endpoint
	remote     *connection
	isOutbound bool
	isClosed   bool
	// openTime is when this end's handler gets HandleOpen.
	openTime time.Duration
	// lastArrivalTime is when the latest packet reaches this end. No later one overtakes it.
	lastArrivalTime  time.Duration
	undeliveredBytes int
}

func connectEndpoints(dialer, listener *Endpoint) {
	outbound := &connection{endpoint: dialer, isOutbound: true}
	outbound.remote = &connection{endpoint: listener, remote: outbound}
	outbound.open()
	outbound.remote.open()
}

func (c *connection) open() {
	c.endpoint.connections = append(c.endpoint.connections, c)
	c.scheduleArrival(func() {
		if !c.endpoint.isClosed {
			c.trace("opened")
			c.endpoint.handler.HandleOpen(c)
		}
	})
	c.openTime = c.lastArrivalTime
}

// scheduleArrival runs callback at this end after the network's latency, and after earlier arrivals.
func (c *connection) scheduleArrival(callback func()) {
	network := c.getNetwork()
	now := network.world.Elapsed()
	c.lastArrivalTime = max(c.lastArrivalTime, now+network.drawLatency())
	c.endpoint.process.AfterFunc(c.lastArrivalTime-now, callback)
}

func (c *connection) Peer() string { return c.remote.endpoint.host.name }

func (c *connection) IsOutbound() bool { return c.isOutbound }

func (c *connection) Send(frame []byte) {
	if c.isClosed {
		return
	}
	frame = bytes.Clone(frame)
	c.undeliveredBytes += len(frame)
	c.remote.scheduleArrival(func() {
		c.undeliveredBytes -= len(frame)
		c.remote.receiveFrame(frame)
	})
}

func (c *connection) receiveFrame(frame []byte) {
	if c.isClosed {
		c.sendReset()
		return
	}
	network := c.getNetwork()
	network.world.HashBytes(frame)
	if network.ObserveFrame != nil {
		network.ObserveFrame(c.Peer(), c.endpoint.host.name, frame)
	}
	c.endpoint.handler.HandleFrame(c, frame)
}

func (c *connection) BufferedBytes() int {
	return max(0, c.undeliveredBytes-c.getNetwork().SocketBufferBytes)
}

func (c *connection) Close() { c.closeWithError(errClosed) }

func (c *connection) closeWithError(cause error) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.trace(cause.Error())
	endpoint := c.endpoint
	endpoint.connections = slices.DeleteFunc(endpoint.connections, func(other *connection) bool { return other == c })
	endpoint.postEvent(c.openTime-c.getNetwork().world.Elapsed(), func() { endpoint.handler.HandleClose(c, cause) })
	c.sendReset()
}

func (c *connection) sendReset() {
	if !c.endpoint.host.IsPoweredOff && !c.remote.isClosed {
		c.remote.scheduleArrival(func() { c.remote.closeWithError(errReset) })
	}
}

func (c *connection) getNetwork() *Network { return c.endpoint.host.network }

func (c *connection) trace(change string) {
	c.getNetwork().world.Tracef(world.TopicNetwork, c.endpoint.host.name, "connection with %s: %s", c.Peer(), change)
}
