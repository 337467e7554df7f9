package forwarding

import (
	"container/list"
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const (
	// maxForwardedBytes bounds the memory that the requests of one window occupy at the leader, apart from one more.
	maxForwardedBytes = 64 << 20
	// submitOverheadBytes is about what the leader needs for a submission besides its payload, and waitBytes for a wait.
	submitOverheadBytes = 32 << 10
	waitBytes           = 8 << 10
	// payloadFactor is about what the leader needs per byte of a payload: the frame, its copies until the commit, and their garbage.
	payloadFactor = 4
	// waitTimeSlice is how long a wait stays in a full window. The handler that would end it can depend on a wait that is not admitted.
	waitTimeSlice = 4 * time.Second
)

// windowKey gives the waits for calls and each kind of request their own window. A submission can wait for a former owner,
// and must not delay a cancel. Its repetitions must not delay a new submission either.
type windowKey struct {
	instance         string
	kind             requestKind
	isWait           bool
	isRepeatedSubmit bool
}

// requestWindow admits the forwarded requests for one instance in order of arrival. Forwarder.mutex guards it.
type requestWindow struct {
	usedBytes int
	// waiters holds each *windowWaiter that is not admitted. It is empty while usedBytes is below maxForwardedBytes.
	waiters list.List
}

type windowWaiter struct {
	byteCount  int
	signal     base.Signal
	isAdmitted bool
}

func (w *requestWindow) admitWaiters() {
	for w.waiters.Len() > 0 && w.usedBytes < maxForwardedBytes {
		waiter, _ := w.waiters.Remove(w.waiters.Front()).(*windowWaiter)
		w.usedBytes += waiter.byteCount
		if waiter.isAdmitted = true; waiter.signal != nil {
			waiter.signal.Notify()
		}
	}
}

// forwardInWindow is forward for a request that waits while its window is full. A lookup at a former owner does
// not, since the submission that needs it already occupies a window, and two instances can be each other's former owners.
func (t *requestTable) forwardInWindow(ctx context.Context, message request, target string) response {
	if message.isForFormerOwner {
		return t.forward(ctx, message, target)
	}
	f, waiter := t.forwarder, &windowWaiter{byteCount: submitOverheadBytes + payloadFactor*len(message.call.Payload)}
	isLookup := message.condition.Kind == record.WaitForRevision && message.condition.MinRevision == 0
	key := windowKey{message.instance, message.kind, message.kind == kindRead && !isLookup, message.kind == kindSubmit && message.isRepeated}
	if key.isWait {
		waiter.byteCount = waitBytes
	}
	f.mutex.Lock()
	window := t.windows[key]
	if window == nil {
		window = new(requestWindow)
		t.windows[key] = window
	}
	element := window.waiters.PushBack(waiter)
	if window.admitWaiters(); !waiter.isAdmitted {
		waiter.signal = f.scheduler.NewSignal()
	}
	f.mutex.Unlock()
	defer func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if window.waiters.Remove(element); waiter.isAdmitted {
			window.usedBytes -= waiter.byteCount
			window.admitWaiters()
		}
	}()
	if waiter.signal != nil {
		if err := waiter.signal.Wait(ctx); err != nil {
			return response{err: err}
		}
	}
	if key.isWait {
		return t.forwardPreemptibly(ctx, message, target, window)
	}
	return t.forward(ctx, message, target)
}
