package forwarding

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/burstqueue"
)

const (
	// maxForwardedBytes bounds the memory that the requests of one flow occupy at the leader, apart from one more.
	maxForwardedBytes = 64 << 20
	// requestBytes is about what the leader needs for a forwarded request besides its payload, and taskBytes for a local one or a wait.
	requestBytes = 32 << 10
	taskBytes    = 8 << 10
	// payloadFactor is about what the leader needs per byte of a payload: the frame, its copies until the commit, and their garbage.
	payloadFactor = 4
	// A flow has minOpenCancels for each cancelDuration that its fastest cancel has taken. The cancels of a few nodes then commit no
	// faster than their callee answers, so that their calls do not pile up in memory.
	minOpenCancels = 96
	cancelDuration = 10 * time.Millisecond
	// waitTimeSlice is how long a wait stays in a full window. The handler that would end it can depend on a wait that is not admitted.
	waitTimeSlice = 4 * time.Second
)

// windowKey gives each kind of request its own window. A submission can wait for a former owner, and must not delay a cancel. Its
// repetitions must not delay a new submission either.
type windowKey struct {
	// instance is empty for the searches of findOwner.
	instance         string
	kind             requestKind
	isWait           bool
	isRepeatedSubmit bool
}

// flowKey has the method of a submission, the name of a signal, or the epoch of a search.
type flowKey struct {
	method base.MethodName
	epoch  base.Epoch
}

// requestWindow bounds the open requests of one kind for one instance. Its flows get equal parts of maxForwardedBytes, and each at
// least one request, so a burst in one never delays another. Forwarder.mutex guards it.
type requestWindow map[flowKey]*requestFlow

// requestFlow exists while it has an admitted request.
type requestFlow struct {
	key       flowKey
	window    requestWindow
	usedBytes int
	// minDuration is that of the fastest cancel, or 0 before the first and in other flows.
	minDuration  time.Duration
	isForCancels bool
	waiters      burstqueue.Queue[windowWaiter]
}

type windowWaiter struct {
	byteCount int
	signal    base.Signal
}

func (f *requestFlow) hasWaiters() bool { return f.waiters.Len() > 0 }

func (f *requestFlow) hasCapacity() bool {
	limit := maxForwardedBytes / len(f.window)
	if f.isForCancels {
		limit = min(limit, requestBytes*minOpenCancels*max(int(f.minDuration/cancelDuration), 1))
	}
	return f.usedBytes == 0 || f.usedBytes < limit
}

// acquireWindow waits until a flow admits byteCount for call, which may be 0. Unless it returns the error of ctx, releaseWindow must follow.
func (f *Forwarder) acquireWindow(ctx context.Context, window windowKey, key flowKey, call base.RecordID, byteCount int) (*requestFlow, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	flow := f.getFlow(window, key)
	if !flow.hasWaiters() && flow.hasCapacity() {
		flow.usedBytes += byteCount
		return flow, nil
	}
	waiter := flow.waiters.Push(uint64(call), windowWaiter{byteCount, f.scheduler.NewSignal()})
	if err := f.waitUnlocked(ctx, waiter.Value.signal); waiter.IsQueued() {
		flow.waiters.Remove(waiter)
		return nil, err
	} else if err != nil {
		flow.release(byteCount)
		return nil, err
	}
	return flow, nil
}

func (f *Forwarder) getFlow(window windowKey, key flowKey) *requestFlow {
	if f.windows[window] == nil {
		f.windows[window] = requestWindow{}
	}
	flows := f.windows[window]
	if flows[key] == nil {
		flows[key] = &requestFlow{key: key, window: flows, isForCancels: window.kind == kindCancel}
	}
	return flows[key]
}

func (f *Forwarder) releaseWindow(flow *requestFlow, byteCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	flow.release(byteCount)
}

func (f *Forwarder) recordDuration(flow *requestFlow, startTime time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	flow.minDuration = base.PickEarliest(flow.minDuration, max(f.getTime()-startTime, 1))
}

func (f *requestFlow) release(byteCount int) {
	for f.usedBytes -= byteCount; f.hasWaiters() && f.hasCapacity(); {
		waiter := f.waiters.Pop()
		f.usedBytes += waiter.byteCount
		waiter.signal.Notify()
	}
	if f.usedBytes == 0 {
		delete(f.window, f.key)
	}
}

// getWindowBytes returns how much of its window message occupies, or 0 if it needs none.
//
// A lookup at a former owner needs none, since the submission that causes it already occupies a window, and two instances can be each
// other's former owners. Neither does a wait, except at release b445def9, which gives each a task. A cancel already has its window.
func (f *Forwarder) getWindowBytes(message *request, target string) int {
	switch isLocal := target == f.options.Node; {
	case message.isForFormerOwner, message.kind == kindCancel, isLocal && message.kind == kindRead, message.isWait() && f.host.ParksWaits(target):
		return 0
	case isLocal, message.isWait():
		return taskBytes
	default:
		return requestBytes + payloadFactor*len(message.call.Payload)
	}
}

// executeInWindow executes one attempt of message at target, once its window admits it.
func (f *Forwarder) executeInWindow(ctx context.Context, message *request, target string) *response {
	var preemptingFlow *requestFlow
	if byteCount := f.getWindowBytes(message, target); byteCount > 0 {
		key := windowKey{message.instance, message.kind, message.isWait(), message.kind == kindSubmit && message.isRepeated}
		flow, err := f.acquireWindow(ctx, key, flowKey{method: message.call.Method}, message.callID.Counter, byteCount)
		if err != nil {
			return newFailure(err)
		}
		defer f.releaseWindow(flow, byteCount)
		if key.isWait {
			preemptingFlow = flow
		}
	}
	if target == f.options.Node {
		return f.requests.executeLocally(ctx, message)
	}
	return f.requests.forwardPreemptibly(ctx, message, target, preemptingFlow)
}
