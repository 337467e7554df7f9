package forwarding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// A response of at least minPacedBytes waits while its connection has more than maxQueuedBytes to send. It can then still be
	// dropped if its requester gives up.
	minPacedBytes  = 4 << 10
	maxQueuedBytes = 4 << 20
	pacingInterval = 2 * time.Millisecond
	// maxWaitingBytes bounds the responses that wait. Beyond it, a query is refused.
	maxWaitingBytes = 256 << 20
)

// A node answers kindProbe, unless it is executing that request, as any release answers a kind that it does not know.
var (
	errUnknownProbe      = newUnknownKindError(kindProbe)
	errUnknownQueryProbe = newNoQueryError(kindProbe)
)

// newUnknownKindError and newNoQueryError have texts that isProbeAnswer compares, so those must not change.
func newUnknownKindError(kind requestKind) *base.Error {
	return &base.Error{Code: base.CodeUnsupportedVersion, Message: fmt.Sprintf("the node does not know requests of kind %d", kind)}
}

func newNoQueryError(kind requestKind) *base.Error {
	return &base.Error{Code: base.CodePermissionDenied, Message: fmt.Sprintf("a request of kind %d is no query", kind)}
}

// isProbeAnswer reports whether err says that the request or its response was lost.
func isProbeAnswer(err error) bool {
	failure, isCoded := errors.AsType[*base.Error](err)
	return isCoded && (*failure == *errUnknownProbe || *failure == *errUnknownQueryProbe)
}

// sendResponse sends answer to message, unless ctx ends first.
func (t *requestTable) sendResponse(ctx context.Context, conn base.Conn, message *request, answer *response) {
	frame := answer.encode(message.id)
	if len(frame) < minPacedBytes {
		conn.Send(frame)
		return
	}
	if !t.sendInTurn(ctx, conn, message, frame) && ctx.Err() == nil {
		refusal := response{err: base.Errorf(base.CodeBacklogFull, "instance %s has more responses than the network carries", message.instance)}
		conn.Send(refusal.encode(message.id))
	}
}

// sendInTurn sends frame once conn has room for it and for the earlier ones. It gives up on a query in time for a refusal to arrive, so
// that the connection is not filled with responses that come too late.
func (t *requestTable) sendInTurn(ctx context.Context, conn base.Conn, message *request, frame []byte) (isSent bool) {
	f := t.forwarder
	turn := f.scheduler.NewSignal()
	f.mutex.Lock()
	t.waitingResponses[conn], t.waitingBytes = append(t.waitingResponses[conn], turn), t.waitingBytes+len(frame)
	isFirst, isFull := len(t.waitingResponses[conn]) == 1, t.waitingBytes > maxWaitingBytes
	f.mutex.Unlock()
	defer t.endTurn(conn, turn, len(frame))
	if message.kind == kindQuery {
		if isFull {
			return false
		}
		var cancel context.CancelFunc
		ctx, cancel = base.WithTimeout(ctx, f.scheduler, cmp.Or(message.call.GetTimeout(), defaultQueryTimeout)/4*3)
		defer cancel()
	}
	if !isFirst && turn.Wait(ctx) != nil {
		return false
	}
	for conn.BufferedBytes() > maxQueuedBytes {
		if base.WaitWithTimeout(ctx, f.scheduler, turn, pacingInterval) != nil {
			return false
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if conn.Send(frame); canBeOvertaken(frame) && t.served[conn] != nil {
		t.hasLargeResponse[conn] = true
	}
	return true
}

func (t *requestTable) endTurn(conn base.Conn, turn base.Signal, byteCount int) {
	t.forwarder.mutex.Lock()
	defer t.forwarder.mutex.Unlock()
	t.waitingBytes -= byteCount
	t.removeTurn(conn, turn)
}

// removeTurn requires the mutex.
func (t *requestTable) removeTurn(conn base.Conn, turn base.Signal) {
	switch turns := t.waitingResponses[conn]; {
	case len(turns) == 1:
		delete(t.waitingResponses, conn)
	case turns[0] == turn:
		t.waitingResponses[conn] = turns[1:]
		turns[1].Notify()
	default:
		index := slices.Index(turns, turn)
		t.waitingResponses[conn] = slices.Delete(turns, index, index+1)
	}
}
