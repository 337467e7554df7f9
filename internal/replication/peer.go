package replication

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// peer is another node of the service.
//
// Both nodes dial, and both then send on the connection that the lower name has dialed, so that TCP's
// acknowledgements ride on replies. The outbound connection reaches the process at the peer's address. While it is
// open, connections from any other process of that name, which can only be a clone, are refused.
type peer struct {
	name string
	// outbound and inbound are nil until their hello has arrived.
	outbound, inbound *link
	// lastProcessID is that of the latest hello, and hasRestarted says that an earlier one had another.
	lastProcessID uint64
	hasRestarted  bool
	// isDialing lasts until the outbound connection closes.
	isDialing bool
	// hasDialFailed says that the latest attempt ended without a connection.
	hasDialFailed bool
	// frame collects messages. If isFrameDue, it is sent when the mutex is released, and otherwise with the next tick.
	frame      []byte
	isFrameDue bool

	// The times are on Node.clock.
	neededAt, heardAt, sentAt, dialAt time.Duration
	// longestSilence is a decaying maximum of the time between the peer's frames.
	longestSilence time.Duration
	// reportedTimeout is the peer's latest getOwnTimeout.
	reportedTimeout time.Duration
	owesPong        bool
}

// link is a connection to a peer.
type link struct {
	conn base.Conn
	peer *peer
	// processID is 0 until the hello has arrived.
	processID uint64
	openedAt  time.Duration
}

func (p *peer) isConnected() bool { return p.outbound != nil || p.inbound != nil }

// getPeer returns the peer, and keeps a connection to it for a while.
func (n *Node) getPeer(name string) *peer {
	p := n.findPeer(name)
	p.neededAt = n.clock
	n.dialPeer(p)
	return p
}

func (n *Node) findPeer(name string) *peer {
	id := getRaftID(name)
	p := n.peersByID[id]
	if p == nil {
		p = &peer{name: name, heardAt: n.clock, neededAt: n.clock}
		n.peersByID[id], n.peers = p, append(n.peers, p)
	}
	return p
}

func (n *Node) dialPeer(p *peer) {
	if !p.isDialing && n.clock >= p.dialAt {
		p.isDialing, p.hasDialFailed, p.dialAt = true, false, n.clock+min(max(1, (n.clock-p.heardAt)/8), n.limits.ElectionTimeout)
		n.options.Network.Dial(p.name, "")
	}
}

// send adds m to the frame that sendFrames sends. Without a connection, m is lost.
func (n *Node) send(p *peer, m *message) {
	if !p.isConnected() {
		return
	}
	if !n.isDeferring {
		n.scheduleFrame(p)
	}
	n.encoder = binenc.NewEncoder(p.frame)
	codeMessage(&n.encoder, m)
	if p.frame = n.encoder.Buffer(); len(p.frame) >= n.limits.ChunkBytes {
		n.sendFrame(p)
	}
}

func (n *Node) scheduleFrame(p *peer) {
	if !p.isFrameDue {
		p.isFrameDue, n.peersWithFrames = true, append(n.peersWithFrames, p)
	}
}

func (n *Node) sendFrames() {
	for _, p := range n.peersWithFrames {
		p.isFrameDue = false
		n.sendFrame(p)
	}
	n.peersWithFrames = n.peersWithFrames[:0]
}

func (n *Node) sendFrame(p *peer) {
	chosen := p.outbound
	if chosen == nil || p.inbound != nil && p.name < n.options.Name {
		chosen = p.inbound
	}
	if chosen != nil && len(p.frame) > 0 {
		chosen.conn.Send(p.frame)
		p.sentAt, p.owesPong = n.clock, false
		n.counters.FramesSent++
		n.counters.BytesSent += uint64(len(p.frame))
	}
	if len(p.frame) > base.MaxCopiedFrameBytes {
		p.frame = nil
	}
	p.frame = p.frame[:0]
}

// tickPeers follows the groups' ticks, whose messages make a ping unnecessary.
func (n *Node) tickPeers() {
	for _, l := range slices.Clone(n.links) {
		if l.processID == 0 && n.clock-l.openedAt > 2*n.limits.ElectionTimeout {
			n.closeLink(l)
		}
	}
	n.peers = slices.DeleteFunc(n.peers, func(p *peer) bool {
		p.longestSilence -= p.longestSilence / 32
		// The peer takes a closed connection for an exit, so only one that is probably broken is closed.
		if p.isConnected() && n.clock-p.heardAt > max(2*n.getTimeout(p), n.getDemotionTimeout(p)/2) {
			n.disconnectPeer(p)
		}
		isNeeded := n.clock-p.neededAt < n.limits.DemotionTimeout
		switch {
		case len(p.frame) > 0:
			n.scheduleFrame(p)
		case n.clock-p.sentAt <= n.limits.HeartbeatInterval && !p.owesPong && p.heardAt >= p.sentAt:
		case isNeeded:
			n.send(p, &message{Kind: kindPing})
		case p.owesPong:
			n.send(p, &message{Kind: kindPong})
		}
		isUnused := !isNeeded && !p.isConnected() && !p.isDialing
		if isUnused {
			delete(n.peersByID, getRaftID(p.name))
		}
		return isUnused
	})
}

func (n *Node) closeLink(l *link) {
	if l == nil || n.linksByConn[l.conn] == nil {
		return
	}
	delete(n.linksByConn, l.conn)
	n.links = slices.DeleteFunc(n.links, func(other *link) bool { return other == l })
	l.conn.Close()
	switch p := l.peer; {
	case l.conn.IsOutbound():
		p.outbound, p.isDialing = nil, false
	case p.inbound == l:
		p.inbound = nil
	}
}

func (n *Node) disconnectPeer(p *peer) {
	n.closeLink(p.outbound)
	n.closeLink(p.inbound)
	for _, g := range n.groups {
		g.handleDisconnection(p)
	}
}

func (n *Node) handleHello(l *link, received hello) error {
	p := l.peer
	switch {
	case received.Version != protocolVersion:
		return base.Errorf(base.CodeUnsupportedVersion, "it has replication version %d, and this build has %d", received.Version, protocolVersion)
	case received.Service != n.options.Service || received.ProcessID == 0:
		return base.Errorf(base.CodePermissionDenied, "it belongs to service %q, not to %q", received.Service, n.options.Service)
	case !l.conn.IsOutbound() && p.outbound != nil && p.outbound.processID != received.ProcessID:
		if n.clock-p.heardAt <= n.getTimeout(p) {
			n.send(p, &message{Kind: kindPing}) // If the peer has restarted, this breaks the old connection.
			n.closeLink(l)
			return nil
		}
		n.disconnectPeer(p)
	}
	if p.inbound != nil && (!l.conn.IsOutbound() || p.inbound.processID != received.ProcessID) {
		n.closeLink(p.inbound)
	}
	wasConnected := p.isConnected()
	p.hasRestarted, p.lastProcessID = p.hasRestarted || p.lastProcessID != 0 && p.lastProcessID != received.ProcessID, received.ProcessID
	l.processID, p.heardAt = received.ProcessID, n.clock
	if l.conn.IsOutbound() {
		p.outbound = l
	} else {
		p.inbound, p.dialAt = l, 0
		n.dialPeer(p)
	}
	if !wasConnected {
		for _, g := range n.groups {
			g.handleConnection(p)
		}
	}
	return nil
}
