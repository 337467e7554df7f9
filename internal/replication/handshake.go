package replication

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

func (n *Node) sendHellos(l *link) {
	encoder := binenc.NewEncoder(nil)
	for version := uint64(protocolVersion); version <= delaysVersion; version++ {
		codeMessage(&encoder, &message{Kind: kindHello, Hello: hello{Version: version, Service: n.options.Service, ProcessID: n.processID}})
	}
	l.conn.Send(encoder.Buffer())
}

// tickHandshake follows a tick while l waits for its hello. No delay may have been measured yet, so each expiry doubles
// the timeout. The repeated hello keeps that from delaying the detection of a broken connection.
func (n *Node) tickHandshake(l *link) {
	if wait := n.clock - l.openedAt; wait > n.getTimeouts(l.peer).hello {
		l.peer.longestHelloWait = wait
		n.closeLink(l)
	} else if wait >= n.limits.ElectionTimeout && n.isElectionTimeoutTick() {
		n.sendHellos(l)
	}
}

func (n *Node) handleFirstFrame(l *link, frame []byte) error {
	if len(frame) == 0 || messageKind(frame[0]) != kindHello { // The hello was lost.
		n.closeLink(l)
		return nil
	}
	accepted, err := n.decodeHello(frame)
	if err == nil {
		n.handleHello(l, accepted)
	}
	return err
}

// decodeHello returns the hello of protocolVersion in frame, with the highest version that both nodes have.
func (n *Node) decodeHello(frame []byte) (accepted hello, err error) {
	var m message
	decoder := binenc.NewFrameDecoder(frame)
	for len(decoder.Buffer()) > 0 && m.Hello.Version < protocolVersion {
		if err := decodeMessage(&decoder, &m); err != nil {
			return hello{}, err
		}
		if m.Hello.Version == protocolVersion {
			accepted = m.Hello
		}
	}
	if rest := decoder.Buffer(); accepted.Version != 0 && len(rest) > 0 && messageKind(rest[0]) == kindHello &&
		decodeMessage(&decoder, &m) == nil && m.Hello.Version == delaysVersion {
		accepted.Version = delaysVersion
	}
	switch {
	case accepted.Version == 0:
		return hello{}, base.Errorf(base.CodeUnsupportedVersion, "it has replication version %d, and this build has version %d; %s",
			m.Hello.Version, protocolVersion, base.UpgradeStep)
	case accepted.Service != n.options.Service || accepted.ProcessID == 0:
		return hello{}, base.Errorf(base.CodePermissionDenied, "it belongs to service %q, not to %q", accepted.Service, n.options.Service)
	}
	return accepted, nil
}

func (n *Node) handleHello(l *link, received hello) {
	p := l.peer
	if !l.conn.IsOutbound() && p.outbound != nil && p.outbound.processID != received.ProcessID {
		if n.clock-p.lastReceivedAt <= n.getTimeouts(p).response {
			n.send(p, &message{Kind: kindPing}) // If the peer has restarted, this breaks the old connection.
			n.closeLink(l)
			n.probeAddress(p.outbound)
			return
		}
		n.disconnectPeer(p)
	}
	if p.inbound != nil && (!l.conn.IsOutbound() || p.inbound.processID != received.ProcessID) {
		n.closeLink(p.inbound)
	}
	wasConnected := p.isConnected()
	if !wasConnected {
		p.peerHealth = peerHealth{acceptsDelays: received.Version >= delaysVersion}
	}
	l.processID, p.lastReceivedAt, p.hasExited = received.ProcessID, n.clock, false
	if l.conn.IsOutbound() {
		p.outbound = l
	} else {
		p.inbound, p.dialAt = l, 0
		n.dialPeer(p)
	}
	if !wasConnected {
		p.connectedAt, p.pingedAt = n.clock, 0
		for _, g := range n.groups {
			g.handleConnection(p)
		}
	}
}
