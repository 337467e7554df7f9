package replication

import "github.com/gulmarfreight/callkernel/internal/base"

// addressDialer is a connection of a multiplexer, which can serve a dial from a link that the peer has opened.
type addressDialer interface {
	DialPeerAddress(handler base.NetworkHandler) bool
}

// addressProbe reads the hello of the process at a peer's address, and disconnects the peer if outbound leads to another one.
// It sends no hello, so the peer's connections are unaffected.
type addressProbe struct {
	node     *Node
	outbound *link
	// hasAnswer is guarded by Node.mutex.
	hasAnswer bool
}

// probeAddress follows the hello of a second process that has the name of the peer of outbound.
func (n *Node) probeAddress(outbound *link) {
	if dialer, isMultiplexed := outbound.conn.(addressDialer); isMultiplexed && !outbound.isProbed {
		outbound.isProbed = dialer.DialPeerAddress(&addressProbe{node: n, outbound: outbound})
	}
}

func (*addressProbe) HandleOpen(base.Conn) {}

func (a *addressProbe) HandleDialError(string, error) { a.allowRetry() }

func (a *addressProbe) HandleClose(base.Conn, error) { a.allowRetry() }

func (a *addressProbe) allowRetry() {
	a.node.mutex.Lock()
	defer a.node.unlock()
	a.outbound.isProbed = a.hasAnswer
}

func (a *addressProbe) HandleFrame(conn base.Conn, frame []byte) {
	n, p := a.node, a.outbound.peer
	n.mutex.Lock()
	defer n.unlock()
	conn.Close()
	received, err := n.decodeHello(frame)
	if a.hasAnswer = err == nil; a.hasAnswer && !n.isClosed && p.outbound == a.outbound && received.ProcessID != a.outbound.processID {
		n.disconnectPeer(p)
		p.dialAt = 0
		n.dialPeer(p) // The multiplexer now shares the link of the probe.
	}
}
