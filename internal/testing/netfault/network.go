package netfault

import (
	"sync"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/mux"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// network decorates a base.Network, and is the handler of its events.
type network struct {
	base.Network
	layer     *Layer
	scheduler base.Scheduler
	handler   base.NetworkHandler
	// connections maps each open inner base.Conn to its *connection.
	connections sync.Map

	// established holds, per peer, the connections that carried a message after their
	// handshake. layer.mutex guards it and isReplayScheduled.
	established       map[string][]*connection
	isReplayScheduled bool
}

func (n *network) Listen(address string, handler base.NetworkHandler) error {
	n.handler = handler
	return n.Network.Listen(address, n)
}

func (n *network) Close() error {
	err := n.Network.Close()
	for _, wrapped := range n.connections.Range {
		wrapped.(*connection).markClosed()
	}
	n.layer.mutex.Lock()
	defer n.layer.mutex.Unlock()
	if n.layer.network == n {
		n.layer.network = nil
	}
	return err
}

func (n *network) HandleOpen(inner base.Conn) {
	wrapped := &connection{Conn: inner, network: n}
	wrapped.peer.Store(new(inner.Peer()))
	n.connections.Store(inner, wrapped)
	n.handler.HandleOpen(wrapped)
}

func (n *network) HandleDialError(peer string, err error) { n.handler.HandleDialError(peer, err) }

func (n *network) HandleFrame(inner base.Conn, frame []byte) {
	if wrapped, ok := n.connections.Load(inner); ok {
		wrapped.(*connection).transferFrame(Inbound, frame)
	}
}

func (n *network) HandleClose(inner base.Conn, err error) {
	if wrapped, ok := n.connections.LoadAndDelete(inner); ok {
		wrapped.(*connection).markClosed()
		n.handler.HandleClose(wrapped.(*connection), err)
	}
}

// connection decorates a base.Conn. A delayed frame is lost if its connection closes first.
type connection struct {
	base.Conn
	network *network
	// peer comes from the Hello if the connection is inbound and has no TLS.
	peer          atomic.Pointer[string]
	isEstablished atomic.Bool
	isClosed      atomic.Bool
	// precedesReplacement is set by Layer.ForgetCaptures. The messages of such a connection are not captured.
	precedesReplacement atomic.Bool
	// receiveMutex serializes HandleFrame, which alarms also call, and orders it before HandleClose.
	receiveMutex sync.Mutex
	delayQueues  [directionCount]delayQueue
}

func (c *connection) Send(frame []byte) {
	if mux.RefusesDirectStream(frame) {
		c.network.layer.refusedStreamCount.Add(1)
	}
	c.observeFrame(Outbound, frame)
	c.transferFrame(Outbound, frame)
}

func (c *connection) getPeer() string { return *c.peer.Load() }

func (c *connection) transferFrame(direction Direction, data []byte) {
	if !c.delayFrame(direction, data) {
		c.applyFaults(direction, data)
	}
}

func (c *connection) applyFaults(direction Direction, data []byte) {
	if !c.isEstablished.Load() {
		c.trackHandshake(direction, data)
	}
	key := link{c.getPeer(), direction}
	c.network.layer.countAnswers(key, data)
	faults := c.network.layer.getFaults(key)
	var frame wire.Frame
	if faults != (Faults{}) {
		frame = decodeFrame(data)
	}
	if len(frame.Messages) == 0 {
		if faults.Loss < 1 {
			c.deliverFrame(direction, data)
		}
		return
	}
	for _, planned := range c.network.layer.planDeliveries(key, faults, frame, !c.precedesReplacement.Load()) {
		if planned.delay == 0 {
			c.deliverFrame(direction, planned.frame)
		} else {
			c.network.scheduler.AfterFunc(planned.delay, func() { c.deliverFrame(direction, planned.frame) })
		}
	}
}

// decodeFrame returns no messages for an empty, malformed or multiplexed frame, which is left to the node.
func decodeFrame(data []byte) wire.Frame {
	if mux.IsMultiplexed(data) {
		return wire.Frame{}
	}
	frame, _ := wire.DecodeFrame(data)
	return frame
}

// trackHandshake learns the peer's name, and when the connection can carry replays. Before the
// handshake has passed, a kernel would discard them without deduplication.
func (c *connection) trackHandshake(direction Direction, data []byte) {
	messages := decodeFrame(data).Messages
	if len(messages) == 0 {
		return
	}
	if hello, ok := messages[0].(*wire.Hello); ok {
		if direction == Inbound && c.getPeer() == "" {
			c.peer.Store(&hello.From)
		}
		return
	}
	c.network.layer.mutex.Lock()
	defer c.network.layer.mutex.Unlock()
	c.isEstablished.Store(true)
	c.network.established[c.getPeer()] = append(c.network.listEstablishedLocked(c.getPeer()), c)
}

func (c *connection) deliverFrame(direction Direction, frame []byte) {
	if direction == Outbound {
		if !c.isClosed.Load() {
			c.Conn.Send(frame)
		}
		return
	}
	c.receiveMutex.Lock()
	defer c.receiveMutex.Unlock()
	if !c.isClosed.Load() {
		c.observeFrame(Inbound, frame)
		c.network.handler.HandleFrame(c, frame)
	}
}

var decoderPool base.Pool[wire.Decoder]

func (c *connection) observeFrame(direction Direction, data []byte) {
	observe := c.network.layer.observers[direction]
	if observe == nil || mux.IsMultiplexed(data) {
		return
	}
	decoder := decoderPool.Get()
	frame, _ := decoder.Decode(data) // As in decodeFrame, an error leaves no messages.
	for _, message := range frame.Messages {
		observe(c.getPeer(), message)
	}
	decoder.Reset()
	decoderPool.Put(decoder)
}

func (c *connection) markClosed() {
	c.receiveMutex.Lock()
	defer c.receiveMutex.Unlock()
	c.isClosed.Store(true)
}

// IsHostUnreachable implements base.HostMonitor. The faults of a Layer are above TCP, and do not count.
func (c *connection) IsHostUnreachable() bool { return base.IsHostUnreachable(c.Conn) }
