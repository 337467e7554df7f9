package replication

import (
	"bytes"
	"errors"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// maxInlineSyncDuration is the mean sync time up to which a connection may stop reading to sync the log.
const maxInlineSyncDuration = 2 * time.Millisecond

// networkHandler receives the events of a Node's network.
type networkHandler struct{ *Node }

func (n networkHandler) HandleOpen(conn base.Conn) {
	n.mutex.Lock()
	defer n.unlock()
	if n.isClosed || conn.Peer() == n.options.Name {
		conn.Close()
		return
	}
	l := &link{conn: conn, peer: n.findPeer(conn.Peer()), openedAt: n.clock}
	l.peer.neededAt = n.clock
	n.noteActivity()
	n.linksByConn[conn], n.links = l, append(n.links, l)
	n.sendHellos(l)
}

func (n networkHandler) HandleDialError(name string, err error) {
	n.mutex.Lock()
	defer n.unlock()
	p := n.findPeer(name)
	p.isDialing, p.hasDialFailed = false, true
	// The first dial after a close can still reach the exiting process, and then ends with another error.
	p.hasExited = errors.Is(err, syscall.ECONNREFUSED) || p.hasExited && n.clock-p.lastReceivedAt <= n.getTimeouts(p).response
	if !p.hasExited {
		p.hostUnresponsiveAt = n.clock
	}
	for _, g := range n.groups {
		if !n.isClosed {
			g.advanceConfirmation()
		}
	}
}

func (n networkHandler) HandleClose(conn base.Conn, _ error) {
	n.mutex.Lock()
	defer n.unlock()
	switch l := n.linksByConn[conn]; {
	case l == nil || n.isClosed:
	case l.processID == 0:
		n.closeLink(l)
	default:
		l.peer.hasExited = true
		n.disconnectPeer(l.peer)
	}
}

func (n networkHandler) HandleFrame(conn base.Conn, frame []byte) {
	if len(frame) <= base.MaxBorrowedFrameBytes {
		frame = bytes.Clone(frame)
	}
	n.mutex.Lock()
	defer n.unlock()
	l := n.linksByConn[conn]
	if l == nil || n.isClosed {
		return
	}
	if err := n.handleMessages(l, frame); err != nil {
		n.options.Logger.Warn("replication connection is refused", "peer", l.peer.name, "error", err)
		l.peer.dialAt = n.clock + n.limits.ElectionTimeout
		n.closeLink(l)
	}
	// While this connection is blocked, it cannot deliver the acknowledgements that a local commit waits for. Further
	// frames usually follow a full one, and are decrypted during the sync.
	if n.options.CanBlockInHandler && len(frame) < n.limits.ChunkBytes && n.waitingCount == 0 &&
		n.log.meanSync <= maxInlineSyncDuration && n.canFlushLog() {
		n.flushLog()
	}
}

func (n *Node) handleMessages(l *link, frame []byte) error {
	p, m := l.peer, &n.received
	if l.processID == 0 {
		return n.handleFirstFrame(l, frame)
	}
	// A much longer unresponsive period was a fault, and says nothing about the next one.
	if unresponsiveDuration := n.clock - p.lastReceivedAt; unresponsiveDuration > p.longestFrameGap && !n.hasExtendedTimeout(p) {
		if t := n.getTimeouts(p); unresponsiveDuration <= t.progress {
			p.longestFrameGap = min(unresponsiveDuration, t.response)
		}
	}
	p.lastReceivedAt = n.clock
	var pingedAt time.Duration
	isQuiescent := false
	for n.decoder = binenc.NewFrameDecoder(frame); len(n.decoder.Buffer()) > 0 && n.linksByConn[l.conn] != nil; {
		if err := decodeMessage(&n.decoder, m); err != nil {
			return err
		}
		switch n.noteMessage(m); {
		case m.Kind == kindQuiescent:
			isQuiescent = true
		case m.Kind == kindDelays:
			p.recordDelays(m.Delays, n.scheduler.Now().Monotonic)
		case m.Kind == kindPing && m.PingedAt != 0:
			n.sendDeferred(p, &message{Kind: kindPong, PingedAt: m.PingedAt})
		case m.Kind == kindPing:
			p.owesPong = true
		case m.Kind == kindPong:
			pingedAt = max(pingedAt, m.PingedAt)
		case m.belongsToGroup():
			n.handleGroupMessage(p, m)
		}
	}
	if n.setQuiescent(&p.quiescence, isQuiescent); n.hasExtendedTimeout(p) {
		p.pingedAt = 0
	}
	p.recordPong(pingedAt, n.clock-2*n.limits.HeartbeatInterval) // Ping and pong can each wait for a tick.
	return nil
}
