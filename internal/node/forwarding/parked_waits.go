package forwarding

import (
	"context"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/deque"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A node serves a few waits of other nodes with a task each, like any request. The others are parked: they subscribe to their call, and
// get a task only once that has an answer. So no wait depends on another, and each needs about 1 KiB (journal/fair-queues.md).

// parkedAnswerTimeout bounds how long a parked wait holds its task for an answer that is no longer available. Its sender then repeats it.
const parkedAnswerTimeout = 10 * time.Second

// getWaitTaskLimit returns how many waits are not parked, and also the number of tasks of each waitPool.
func (f *Forwarder) getWaitTaskLimit() int { return max(2*f.options.Limits.BatchSize, 1) }

// parkedWait is a request of kindRead.
type parkedWait struct {
	pool      *waitPool
	id        uint64
	callID    base.CallID
	condition record.WaitCondition
	payloads  engine.Payloads
	// isNotified says that the subscription has notified. waitPool.mutex guards it.
	isNotified bool

	// Forwarder.mutex guards the remaining fields.
	isCancelled bool
	// cancelStep ends the subscription or the answer, and is nil before both.
	cancelStep func()
}

type waitPoolKey struct {
	conn     base.Conn
	instance string
}

// waitPool runs the two steps of the parked waits of one connection and instance.
type waitPool struct {
	waitPoolKey

	forwarder *Forwarder
	// mutex guards the remaining fields. No other is taken under it.
	mutex sync.Mutex
	// due is served from both ends, so that a wait that follows a burst does not wait for it.
	due       deque.Deque[*parkedWait]
	taskCount int
}

// parkWait requires the mutex.
func (f *Forwarder) parkWait(conn base.Conn, message *request) *parkedWait {
	key := waitPoolKey{conn, message.instance}
	pool := f.waitPools[key]
	if pool == nil {
		pool = &waitPool{waitPoolKey: key, forwarder: f}
		f.waitPools[key] = pool
	}
	wait := &parkedWait{pool: pool, id: message.id, callID: message.callID, condition: message.condition, payloads: message.payloads}
	pool.schedule(wait, false)
	return wait
}

func (p *waitPool) schedule(wait *parkedWait, isNotified bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	wait.isNotified = isNotified
	if p.due.PushBack(wait); p.taskCount < p.forwarder.getWaitTaskLimit() {
		p.taskCount++
		p.forwarder.scheduler.Go(p.runSteps)
	}
}

func (p *waitPool) runSteps() {
	for {
		p.mutex.Lock()
		if p.due.Len() == 0 {
			p.taskCount--
			p.mutex.Unlock()
			return
		}
		wait := p.due.PopAlternating()
		isNotified := wait.isNotified
		p.mutex.Unlock()
		if isNotified {
			wait.sendAnswer()
		} else {
			wait.subscribe()
		}
	}
}

func (w *parkedWait) subscribe() {
	f := w.pool.forwarder
	running, kernel := f.host.FindEngine(w.pool.instance)
	if running == nil || kernel.WaitUntilActive(f.options.Lifetime) != nil {
		w.sendAnswer()
		return
	}
	subscription := running.Subscribe(w.callID, w.condition, func() { w.pool.schedule(w, true) })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if w.isCancelled {
		subscription.Cancel()
	} else if w.cancelStep == nil { // Otherwise the answer has begun.
		w.cancelStep = subscription.Cancel
	}
}

func (w *parkedWait) sendAnswer() {
	f := w.pool.forwarder
	ctx, cancel := context.WithCancel(f.options.Lifetime)
	defer cancel()
	f.mutex.Lock()
	isCancelled := w.isCancelled
	w.cancelStep = cancel
	f.mutex.Unlock()
	if isCancelled {
		return
	}
	message := &request{id: w.id, kind: kindRead, instance: w.pool.instance, callID: w.callID, condition: w.condition, payloads: w.payloads}
	executionCtx, cancelExecution := base.WithTimeout(ctx, f.scheduler, parkedAnswerTimeout)
	answer := f.executeRequest(executionCtx, message)
	if answer.err != nil && executionCtx.Err() != nil {
		answer.err = errRerouted
	}
	if cancelExecution(); ctx.Err() == nil {
		f.requests.sendResponse(ctx, w.pool.conn, message, answer)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !w.isCancelled {
		delete(f.requests.served[w.pool.conn], w.id)
	}
}

// cancel implements servedRequest.
func (w *parkedWait) cancel() {
	delete(w.pool.forwarder.requests.served[w.pool.conn], w.id)
	if w.isCancelled = true; w.cancelStep != nil {
		w.cancelStep()
	}
}
