package forwarding

import (
	"cmp"
	"container/list"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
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
	execute func(ctx context.Context, peer string, message *request) *response
	// hasLeft reports, under the mutex, whether an instance no longer runs at target.
	hasLeft func(instance, target string) bool
	// closesOnMove says that a connection serves one instance, so that it is dialed again once that has moved.
	closesOnMove bool
	// noteMissingAnswer is called, under the mutex, when a request to target is probed.
	noteMissingAnswer func(target string)
	// conns holds the outbound connection to each node, which is nil during its dial.
	conns map[string]base.Conn
	// pending holds the requests that wait for an answer, and pendingByRoute lists them in order. A list can be empty.
	pending        map[uint64]*pendingRequest
	pendingByRoute map[route]*list.List
	// served holds the requests that this node executes, by their connection and id.
	served map[base.Conn]map[uint64]servedRequest
	lastID uint64
	// waitingResponses has a signal for each response or request that waits for its connection. waitingBytes is the size of the responses.
	waitingResponses map[base.Conn][]base.Signal
	waitingBytes     int
	// hasLargeResponse holds the inbound connections whose queue may have a response that later frames overtake.
	hasLargeResponse map[base.Conn]bool
}

// route is an instance, and the node to which a request for it was sent.
type route struct{ instance, target string }

type pendingRequest struct {
	route

	id      uint64
	element *list.Element
	frame   []byte
	signal  base.Signal
	// answer is set by the response, or by the end of the connection.
	answer *response
	// isProbed says that a probe has been sent since the frame, and wasResent that the frame was sent again.
	isProbed, wasResent bool
	// awaitedConn is the connection for whose room the frame waits, or nil.
	awaitedConn base.Conn
}

// servedRequest is a parkedWait or a servedTask.
type servedRequest interface {
	// cancel requires the mutex.
	cancel()
}

type servedTask context.CancelFunc

func (t servedTask) cancel() { t() }

func newRequestTable(f *Forwarder, network base.Network) requestTable {
	return requestTable{
		execute:           func(ctx context.Context, _ string, message *request) *response { return f.executeRequest(ctx, message) },
		hasLeft:           func(instance, target string) bool { return f.host.GetLeader(instance).Node != target },
		noteMissingAnswer: func(string) {},
		forwarder:         f, network: network, conns: map[string]base.Conn{},
		pending: map[uint64]*pendingRequest{}, pendingByRoute: map[route]*list.List{}, served: map[base.Conn]map[uint64]servedRequest{},
		waitingResponses: map[base.Conn][]base.Signal{}, hasLargeResponse: map[base.Conn]bool{},
	}
}

// forward sends message to target, and returns its answer, or errRerouted once the instance has left that node.
func (t *requestTable) forward(ctx context.Context, message *request, target string) *response {
	return t.forwardPreemptibly(ctx, message, target, nil)
}

// forwardPreemptibly also returns errRerouted after waitTimeSlice while other requests wait for flow, which may be nil.
func (t *requestTable) forwardPreemptibly(ctx context.Context, message *request, target string, flow *requestFlow) *response {
	f := t.forwarder
	pending := &pendingRequest{route: route{message.instance, target}, signal: f.scheduler.NewSignal()}
	f.mutex.Lock()
	t.addPending(pending)
	message.id = pending.id
	pending.frame = message.encode()
	f.mutex.Unlock()
	defer t.endRequest(pending)

	sliceEnd := f.getTime() + waitTimeSlice
	for timeout, resendTime := minResendTimeout, time.Duration(0); ; {
		f.mutex.Lock()
		answer, now := pending.answer, f.getTime()
		isPreempted := flow != nil && now >= sliceEnd && flow.hasWaiters()
		if answer == nil && (isPreempted || f.isClosed || t.isRerouted(message, target)) {
			answer = newFailure(errRerouted)
		}
		var conn base.Conn
		var frame []byte
		delay, wasResent := resendTime-now, pending.wasResent
		if answer == nil && delay <= 0 {
			conn, frame = t.chooseNextFrame(pending, resendTime != 0)
			delay, resendTime, timeout = timeout, now+timeout, min(2*timeout, maxResendTimeout)
		}
		if answer == nil && pending.awaitedConn != nil && t.sendIfRoom(pending) {
			delay = min(delay, pacingInterval)
		}
		f.mutex.Unlock()
		if answer != nil {
			answer.wasResent = wasResent
			return answer
		}
		if conn != nil {
			conn.Send(frame)
		}
		if flow != nil {
			delay = min(delay, waitTimeSlice)
		}
		if err := base.WaitWithTimeout(ctx, f.scheduler, pending.signal, delay); err != nil {
			return newFailure(err)
		}
		system.EnsurePreemption(f.scheduler)
	}
}

// isRerouted reports, under the mutex, whether message has to go to another node than target.
func (t *requestTable) isRerouted(message *request, target string) bool {
	return !message.ignoresRoute && t.hasLeft(message.instance, target)
}

// encodeBareRequest is not inlined, for the same reason as newFailure.
//
//go:noinline
func encodeBareRequest(kind requestKind, id uint64, instance string) []byte {
	return (&request{id: id, kind: kind, instance: instance}).encode()
}

// addPending gives pending its id. endRequest must follow.
func (t *requestTable) addPending(pending *pendingRequest) {
	if t.pendingByRoute[pending.route] == nil {
		t.pendingByRoute[pending.route] = list.New()
	}
	t.lastID++
	pending.id, pending.element, t.pending[t.lastID] = t.lastID, t.pendingByRoute[pending.route].PushBack(pending), pending
}

// iteratePending yields the requests of the selected routes in a deterministic order. Those of other routes cost no time.
func (t *requestTable) iteratePending(isSelected func(route) bool) iter.Seq[*pendingRequest] {
	maps.DeleteFunc(t.pendingByRoute, func(_ route, requests *list.List) bool { return requests.Len() == 0 })
	routes := slices.DeleteFunc(slices.Collect(maps.Keys(t.pendingByRoute)), func(r route) bool { return !isSelected(r) })
	slices.SortFunc(routes, func(a, b route) int {
		return cmp.Or(cmp.Compare(a.instance, b.instance), cmp.Compare(a.target, b.target))
	})
	return func(yield func(*pendingRequest) bool) {
		for _, selected := range routes {
			for pending := range iterateList[*pendingRequest](t.pendingByRoute[selected]) {
				if !yield(pending) {
					return
				}
			}
		}
	}
}

// wakePending wakes the requests whose instance has moved, or all once the node has closed.
func (t *requestTable) wakePending() {
	for pending := range t.iteratePending(func(r route) bool { return t.forwarder.isClosed || t.hasLeft(r.instance, r.target) }) {
		pending.signal.Notify()
	}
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

func (t *requestTable) endRequest(pending *pendingRequest) {
	t.forwarder.mutex.Lock()
	defer t.forwarder.mutex.Unlock()
	delete(t.pending, pending.id)
	t.pendingByRoute[pending.route].Remove(pending.element)
	if pending.awaitedConn != nil {
		t.removeTurn(pending.awaitedConn, pending.signal)
	} else if conn := t.conns[pending.target]; conn != nil && pending.answer == nil {
		conn.Send(encodeBareRequest(kindAbandon, pending.id, ""))
	}
}

func (t *requestTable) HandleOpen(conn base.Conn) {
	t.forwarder.mutex.Lock()
	defer t.forwarder.mutex.Unlock()
	if !conn.IsOutbound() {
		return
	}
	t.conns[conn.Peer()] = conn
	for pending := range t.iteratePending(func(r route) bool { return r.target == conn.Peer() }) {
		conn.Send(pending.frame)
	}
}

func (t *requestTable) HandleDialError(peer string, err error) {
	t.forwarder.mutex.Lock()
	defer t.forwarder.mutex.Unlock()
	delete(t.conns, peer)
	failure := base.Errorf(base.CodeMoved, "%w", err)
	for pending := range t.iteratePending(func(r route) bool { return r.target == peer }) {
		if pending.answer == nil {
			pending.answer = newFailure(failure)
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
	served := t.served[conn]
	for _, id := range slices.Sorted(maps.Keys(served)) {
		served[id].cancel()
	}
	delete(t.served, conn)
	delete(t.hasLargeResponse, conn)
	maps.DeleteFunc(t.forwarder.waitPools, func(key waitPoolKey, _ *waitPool) bool { return key.conn == conn })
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
	f := t.forwarder
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if t.served[conn] == nil {
		t.served[conn] = map[uint64]servedRequest{}
	}
	// A connection for queries may come from any service, and answerQuery refuses its other requests.
	served, isWait := t.served[conn], message.isWait() && t == &f.requests
	switch current := served[message.id]; {
	case current != nil && message.kind == kindAbandon:
		current.cancel()
	case current != nil || message.kind == kindAbandon:
	case message.kind == kindProbe && t.hasLargeResponse[conn] && conn.BufferedBytes() > 0: // The answer could overtake the response.
	case message.kind == kindProbe:
		delete(t.hasLargeResponse, conn)
		conn.Send((&response{err: errUnknownProbe}).encode(message.id))
	case isWait && f.waitTaskCount >= f.getWaitTaskLimit():
		served[message.id] = f.parkWait(conn, &message)
	default:
		served[message.id] = t.startTask(conn, message, isWait)
	}
	return nil
}

// startTask serves message. It requires the mutex.
func (t *requestTable) startTask(conn base.Conn, message request, isWait bool) servedTask {
	f := t.forwarder
	ctx, cancel := context.WithCancel(f.options.Lifetime)
	if isWait {
		f.waitTaskCount++
	}
	f.scheduler.Go(func() {
		if answer := t.execute(ctx, conn.Peer(), &message); ctx.Err() == nil {
			t.sendResponse(ctx, conn, &message, answer)
		}
		cancel()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if delete(t.served[conn], message.id); isWait {
			f.waitTaskCount--
		}
	})
	return servedTask(cancel)
}
