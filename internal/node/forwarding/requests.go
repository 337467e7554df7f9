package forwarding

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// An unanswered request is probed after a timeout that doubles.
	minResendTimeout = 500 * time.Millisecond
	maxResendTimeout = 30 * time.Second
)

// requestTable sends requests to the node that runs their instance, and serves those of other nodes. Every request
// may be executed more than once. Forwarder.mutex guards the table.
type requestTable struct {
	forwarder *Forwarder
	network   base.Network
	// execute serves a request of peer.
	execute func(ctx context.Context, peer string, message request) response
	// hasLeft reports, under the mutex, whether an instance no longer runs at target.
	hasLeft func(instance, target string) bool
	// closesOnMove says that a connection serves one instance, so that it is dialed again once that has moved.
	closesOnMove bool
	// noteSilence is called, under the mutex, when a request to target is probed.
	noteSilence func(target string)
	// conns holds the outbound connection to each node, which is nil during its dial.
	conns map[string]base.Conn
	// pending holds the requests that wait for an answer, and served the ones that this node executes.
	pending map[uint64]*pendingRequest
	served  map[servedKey]context.CancelFunc
	lastID  uint64
	// waitingResponses has a signal for each response that waits for its connection, and waitingBytes their total size.
	waitingResponses map[base.Conn][]base.Signal
	waitingBytes     int
	windows          map[windowKey]*requestWindow
}

type pendingRequest struct {
	target string
	frame  []byte
	signal base.Signal
	// answer is set by the response, or by the end of the connection.
	answer *response
	// isProbed says that a probe has been sent since the frame, and wasResent that the frame was sent again.
	isProbed, wasResent bool
}

type servedKey struct {
	conn base.Conn
	id   uint64
}

func newRequestTable(f *Forwarder, network base.Network) requestTable {
	return requestTable{
		execute:     func(ctx context.Context, _ string, message request) response { return f.executeRequest(ctx, message) },
		hasLeft:     func(instance, target string) bool { return f.host.GetLeader(instance).Node != target },
		noteSilence: func(string) {},
		forwarder:   f, network: network, conns: map[string]base.Conn{},
		pending: map[uint64]*pendingRequest{}, served: map[servedKey]context.CancelFunc{},
		waitingResponses: map[base.Conn][]base.Signal{},
		windows:          map[windowKey]*requestWindow{},
	}
}

// forward sends message to target, and returns its answer, or errRerouted once the instance has left that node.
func (t *requestTable) forward(ctx context.Context, message request, target string) response {
	return t.forwardPreemptibly(ctx, message, target, nil)
}

// forwardPreemptibly also returns errRerouted after waitTimeSlice while other requests wait for window, which may be nil.
func (t *requestTable) forwardPreemptibly(ctx context.Context, message request, target string, window *requestWindow) response {
	f := t.forwarder
	pending := &pendingRequest{target: target, signal: f.scheduler.NewSignal()}
	f.mutex.Lock()
	t.lastID++
	message.id = t.lastID
	pending.frame, t.pending[message.id] = message.encode(), pending
	f.mutex.Unlock()
	defer t.endRequest(message.id, pending)

	sliceEnd := f.getTime() + waitTimeSlice
	for timeout, resendTime := minResendTimeout, time.Duration(0); ; {
		f.mutex.Lock()
		answer, now := pending.answer, f.getTime()
		isPreempted := window != nil && now >= sliceEnd && window.waiters.Len() > 0
		if answer == nil && (isPreempted || f.isClosed || t.hasLeft(message.instance, target)) {
			answer = &response{err: errRerouted}
		}
		var conn base.Conn
		frame, wasResent := pending.frame, pending.wasResent
		if answer == nil && now >= resendTime {
			if conn = t.findOrDial(target); resendTime != 0 {
				t.noteSilence(target)
				frame, pending.isProbed = (&request{id: message.id, kind: kindProbe, instance: message.instance}).encode(), true
			}
			resendTime, timeout = now+timeout, min(2*timeout, maxResendTimeout)
		}
		f.mutex.Unlock()
		if answer != nil {
			answer.wasResent = wasResent
			return *answer
		}
		if conn != nil {
			conn.Send(frame)
		}
		delay := resendTime - now
		if window != nil {
			delay = min(delay, waitTimeSlice)
		}
		if err := base.WaitWithTimeout(ctx, f.scheduler, pending.signal, delay); err != nil {
			return response{err: err}
		}
		base.EnsurePreemption(f.scheduler)
	}
}

// wakePending makes each pending request check whether its instance has moved.
func (t *requestTable) wakePending() {
	for _, pending := range t.listPending() {
		pending.signal.Notify()
	}
}

func (t *requestTable) listPending() (pending []*pendingRequest) {
	for _, id := range slices.Sorted(maps.Keys(t.pending)) {
		pending = append(pending, t.pending[id])
	}
	return pending
}

// findOrDial returns the connection to target, or nil. HandleOpen then sends the pending requests.
func (t *requestTable) findOrDial(target string) base.Conn {
	conn, isKnown := t.conns[target]
	if !isKnown {
		t.conns[target] = nil
		t.network.Dial(target, "")
	}
	return conn
}

func (t *requestTable) endRequest(id uint64, pending *pendingRequest) {
	t.forwarder.mutex.Lock()
	defer t.forwarder.mutex.Unlock()
	delete(t.pending, id)
	if conn := t.conns[pending.target]; conn != nil && pending.answer == nil {
		conn.Send((&request{id: id, kind: kindAbandon}).encode())
	}
}

func (t *requestTable) HandleOpen(conn base.Conn) {
	t.forwarder.mutex.Lock()
	defer t.forwarder.mutex.Unlock()
	if !conn.IsOutbound() {
		return
	}
	t.conns[conn.Peer()] = conn
	for _, pending := range t.listPending() {
		if pending.target == conn.Peer() {
			conn.Send(pending.frame)
		}
	}
}

func (t *requestTable) HandleDialError(peer string, err error) {
	t.forwarder.mutex.Lock()
	defer t.forwarder.mutex.Unlock()
	delete(t.conns, peer)
	for _, pending := range t.listPending() {
		if pending.target == peer && pending.answer == nil {
			pending.answer = &response{err: base.Errorf(base.CodeMoved, "%w", err)}
			pending.signal.Notify()
		}
	}
}

func (t *requestTable) HandleClose(conn base.Conn, err error) {
	if conn.IsOutbound() {
		t.HandleDialError(conn.Peer(), err)
		return
	}
	t.forwarder.mutex.Lock()
	defer t.forwarder.mutex.Unlock()
	for key, cancel := range t.served {
		if key.conn == conn {
			cancel()
		}
	}
}

func (t *requestTable) HandleFrame(conn base.Conn, frame []byte) {
	var err error
	switch {
	case len(frame) == 0: // Part of a large frame has arrived.
	case conn.IsOutbound():
		err = t.receiveResponse(conn, frame)
	default:
		err = t.receiveRequest(conn, frame)
	}
	if err != nil {
		t.forwarder.options.Logger.Warn("a node sent a malformed frame", "peer", conn.Peer(), "error", err)
		conn.Close()
	}
}

func (t *requestTable) receiveResponse(conn base.Conn, frame []byte) error {
	id, answer, err := decodeResponse(frame)
	if t.closesOnMove && base.GetCode(answer.err) == base.CodeMoved && !isShardRefusal(answer.err) {
		conn.Close()
	}
	t.forwarder.mutex.Lock()
	defer t.forwarder.mutex.Unlock()
	switch pending := t.pending[id]; {
	case err != nil || pending == nil:
	case isProbeAnswer(answer.err):
		if pending.isProbed && pending.answer == nil {
			pending.isProbed, pending.wasResent = false, true
			conn.Send(pending.frame)
		}
	default:
		pending.answer = &answer
		pending.signal.Notify()
	}
	return err
}

func (t *requestTable) receiveRequest(conn base.Conn, frame []byte) error {
	message, err := decodeRequest(frame)
	if err != nil {
		return err
	}
	f, key := t.forwarder, servedKey{conn, message.id}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if cancel := t.served[key]; cancel != nil || message.kind == kindAbandon {
		if cancel != nil && message.kind == kindAbandon {
			cancel()
		}
		return nil
	}
	if message.kind == kindProbe {
		conn.Send((&response{err: errUnknownProbe}).encode(message.id))
		return nil
	}
	ctx, cancel := context.WithCancel(f.options.Lifetime)
	t.served[key] = cancel
	f.scheduler.Go(func() {
		if answer := t.execute(ctx, conn.Peer(), message); ctx.Err() == nil {
			t.sendResponse(ctx, conn, &message, &answer)
		}
		cancel()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(t.served, key)
	})
	return nil
}
