package network

import (
	"bytes"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/mux"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// The CPU costs of one end, on a core whose world.CPU.Slowdown is 1.
const (
	sendFrameCost    = 20 * time.Microsecond
	receiveFrameCost = 15 * time.Microsecond
	costPerByte      = 2 * time.Nanosecond
)

// secondRetransmissionDelay follows from Linux's shortest retransmission timeout, which doubles.
const secondRetransmissionDelay = 650 * time.Millisecond

// connection is one end of a connection. It implements base.Conn.
type connection struct {
	endpoint   *Endpoint
	remote     *connection
	peer       string
	isOutbound bool
	isClosed   bool
	// lastArrivalTime is when the latest packet reaches this end. No later one overtakes it.
	lastArrivalTime  time.Duration
	undeliveredBytes int
	// firstUnacknowledgedAt is when this end began to send to a host that it cannot reach, or 0.
	firstUnacknowledgedAt time.Duration
	// unreadFrames have arrived. isReading is set while the first of them waits for the CPU.
	unreadFrames        [][]byte
	isReading, isPaused bool
	// hasReportedOpen says that the handler has had HandleOpen.
	hasReportedOpen, hasReceivedFrame bool
	closeCause                        error
}

func (c *connection) readNextFrame() {
	if c.isReading || c.isPaused || len(c.unreadFrames) == 0 {
		return
	}
	frame := c.unreadFrames[0]
	c.unreadFrames = c.unreadFrames[1:]
	c.remote.undeliveredBytes -= len(frame)
	c.isReading = true
	c.endpoint.process.RunOnCPU(receiveFrameCost+time.Duration(len(frame))*costPerByte, func() {
		c.receiveFrame(frame)
		c.isReading = false
		c.readNextFrame()
	})
}

func (c *connection) PauseReading() { c.isPaused = true }

func (c *connection) ResumeReading() {
	if c.isPaused {
		c.isPaused = false
		c.endpoint.postEvent(0, c.readNextFrame)
	}
}

// scheduleArrival runs callback at this end after the network's latency, and after earlier arrivals.
func (c *connection) scheduleArrival(callback func()) {
	sender, receiver := c.remote.endpoint.host, c.endpoint.host
	if path := sender.links[receiver]; path.state == LinkDown {
		path.heldArrivals = append(path.heldArrivals, func() { c.scheduleArrival(callback) })
		sender.links[receiver] = path
		return
	}
	network := c.getNetwork()
	now := network.world.Elapsed()
	c.lastArrivalTime = max(c.lastArrivalTime, now+network.drawLatency())
	c.endpoint.process.AfterFunc(c.lastArrivalTime-now, callback)
}

func (c *connection) Peer() string { return c.peer }

func (c *connection) IsOutbound() bool { return c.isOutbound }

func (c *connection) Send(frame []byte) {
	if c.isClosed || c.endpoint.host.links[c.remote.endpoint.host].state == LinkDiscarding {
		return
	}
	if c.reachesHost() {
		c.firstUnacknowledgedAt = 0
	} else if c.firstUnacknowledgedAt == 0 {
		c.firstUnacknowledgedAt = c.getNetwork().world.Elapsed()
	}
	frame = bytes.Clone(frame)
	c.undeliveredBytes += len(frame)
	c.endpoint.process.ChargeCPU(sendFrameCost + time.Duration(len(frame))*costPerByte)
	c.remote.scheduleArrival(func() {
		if remote := c.remote; remote.isClosed {
			remote.sendReset()
		} else {
			remote.unreadFrames = append(remote.unreadFrames, frame)
			remote.readNextFrame()
		}
	})
}

func (c *connection) receiveFrame(frame []byte) {
	if c.isClosed {
		return
	}
	network := c.getNetwork()
	network.FrameCount, network.ByteCount = network.FrameCount+1, network.ByteCount+len(frame)
	network.world.HashBytes(frame)
	if network.ObserveLinkFrame != nil {
		network.ObserveLinkFrame(frame)
	}
	if content := mux.GetStreamContent(frame); network.ObserveFrame != nil && content != nil {
		network.ObserveFrame(c.remote.endpoint.host.name, c.endpoint.host.name, content)
	}
	c.endpoint.handler.HandleFrame(c, frame)
	if !c.isOutbound && !c.hasReceivedFrame {
		c.hasReceivedFrame = true
		c.endpoint.AbandonDial(c.peer) // As in package transport.
	}
}

func (c *connection) BufferedBytes() int {
	return max(0, c.undeliveredBytes-c.getNetwork().SocketBufferBytes)
}

func (c *connection) reachesHost() bool { return c.endpoint.host.canDial(c.remote.endpoint.host) }

// IsHostUnreachable implements base.HostMonitor.
func (c *connection) IsHostUnreachable() bool {
	return !c.reachesHost() && c.firstUnacknowledgedAt != 0 && c.getNetwork().world.Elapsed()-c.firstUnacknowledgedAt >= secondRetransmissionDelay
}

func (c *connection) Close() { c.closeWithError(errClosed) }

func (c *connection) closeWithError(cause error) {
	if c.isClosed {
		return
	}
	c.isClosed, c.closeCause, c.unreadFrames = true, cause, nil
	c.trace(cause.Error())
	endpoint := c.endpoint
	endpoint.connections = slices.DeleteFunc(endpoint.connections, func(other *connection) bool { return other == c })
	if c.hasReportedOpen {
		c.reportClose()
	}
	c.sendReset()
}

func (c *connection) reportClose() {
	c.endpoint.postEvent(0, func() { c.endpoint.handler.HandleClose(c, c.closeCause) })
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
