package forwarding

import "github.com/gulmarfreight/callkernel/internal/base"

// A frame in the queue of a connection cannot be withdrawn when its request times out. So a request waits for room like a response, and
// is sent again only if it is known to be lost. The functions here require Forwarder.mutex.

// canBeOvertaken reports whether the transport may deliver later frames before frame.
func canBeOvertaken(frame []byte) bool { return len(frame) > base.MaxCopiedFrameBytes }

// mayBeQueued reports whether a probe could arrive before frame, which was sent on conn. conn may be nil.
func mayBeQueued(conn base.Conn, frame []byte) bool {
	return conn != nil && canBeOvertaken(frame) && conn.BufferedBytes() > 0
}

// chooseNextFrame returns the frame of pending, or its probe if isOverdue. conn is nil if that must not be sent now.
func (t *requestTable) chooseNextFrame(pending *pendingRequest, isOverdue bool) (conn base.Conn, frame []byte) {
	conn = t.findOrDial(pending.target)
	if !isOverdue {
		if t.mustWaitForRoom(conn, pending) {
			return nil, nil
		}
		return conn, pending.frame
	}
	if t.noteMissingAnswer(pending.target); pending.awaitedConn != nil || mayBeQueued(conn, pending.frame) {
		return nil, nil
	}
	pending.isProbed = true
	return conn, encodeBareRequest(kindProbe, pending.id, pending.instance)
}

// mustWaitForRoom queues pending behind the requests that wait for conn, unless it can be sent now. conn may be nil.
func (t *requestTable) mustWaitForRoom(conn base.Conn, pending *pendingRequest) bool {
	if conn == nil || len(pending.frame) < minPacedBytes || len(t.waitingResponses[conn]) == 0 && conn.BufferedBytes() <= maxQueuedBytes {
		return false
	}
	pending.awaitedConn, t.waitingResponses[conn] = conn, append(t.waitingResponses[conn], pending.signal)
	return true
}

// sendIfRoom sends a waiting request whose turn it is. mustPoll says that it only lacks room; otherwise its signal announces its turn.
func (t *requestTable) sendIfRoom(pending *pendingRequest) (mustPoll bool) {
	conn := pending.awaitedConn
	if t.waitingResponses[conn][0] != pending.signal {
		return false
	}
	if conn.BufferedBytes() > maxQueuedBytes {
		return true
	}
	conn.Send(pending.frame)
	t.removeTurn(conn, pending.signal)
	pending.awaitedConn = nil
	return false
}
