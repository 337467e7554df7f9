package forwarding

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// maxRunningResponseBytes bounds the estimated size of the responses that the handlers of one query build at once.
	maxRunningResponseBytes = 32 << 20
	// minRunningQueryCount queries are admitted at any estimate, so that a few slow ones do not block the rest.
	minRunningQueryCount = 8
	// maxResponseEstimateBytes is also the estimate before the first response.
	maxResponseEstimateBytes = maxRunningResponseBytes / minRunningQueryCount
	// minBurstDelay is how long the queries of a burst wait for its first responses, unless the handler has been slower.
	minBurstDelay = time.Second
)

// queryAdmission admits the queries of one kind in order of arrival. The size of a response is unknown until its handler has
// allocated it, so the recent responses supply an estimate. Those say nothing about a burst that follows them, which therefore
// starts with minRunningQueryCount handlers, and gains one with each response.
type queryAdmission struct {
	mutex                       sync.Mutex
	runningCount, estimateBytes int
	// extraCount is the number of handlers beyond minRunningQueryCount that responses have allowed. It falls with runningCount.
	extraCount int
	// lastDuration is that of the latest handler with a response.
	lastDuration time.Duration
	// waiters holds each *queryWaiter that is not admitted. It is empty while a new query has capacity.
	waiters list.List
	// prefersNewest reverses the order from an interruption until the next response. The oldest waiters would start too late to
	// finish, so no response would ever lower the estimate.
	prefersNewest bool
}

type queryWaiter struct {
	signal    base.Signal
	isWaiting bool
	// isOverdue says that it has waited for the burst's responses as long as it may.
	isOverdue bool
}

func newQueryAdmission() *queryAdmission {
	return &queryAdmission{estimateBytes: maxResponseEstimateBytes}
}

func (a *queryAdmission) hasCapacity(isOverdue bool) bool {
	return int64(a.runningCount)*int64(a.estimateBytes) < maxRunningResponseBytes && (isOverdue || a.runningCount < minRunningQueryCount+a.extraCount)
}

// getBurstDelay returns how long a query waits for the responses of its burst: at most a quarter of the part of timeout that
// its handler does not need. After a longer delay it would time out, and no response would ever raise extraCount.
func (a *queryAdmission) getBurstDelay(timeout time.Duration) time.Duration {
	return min(max(minBurstDelay, 2*a.lastDuration), max(timeout-a.lastDuration, 0)/4)
}

// acquireSlot returns the error of ctx, or nil, which releaseSlot must follow.
func (a *queryAdmission) acquireSlot(ctx context.Context, scheduler base.Scheduler, timeout time.Duration) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hasCapacity(false) {
		a.runningCount++
		return nil
	}
	waiter := &queryWaiter{signal: scheduler.NewSignal(), isWaiting: true}
	element := a.waiters.PushBack(waiter)
	defer scheduler.AfterFunc(a.getBurstDelay(timeout), func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if waiter.isOverdue = true; waiter.isWaiting && a.hasCapacity(true) {
			a.admitWaiter(element)
		}
	}).Stop()
	err := func() error {
		a.mutex.Unlock()
		defer a.mutex.Lock()
		return waiter.signal.Wait(ctx)
	}()
	if !waiter.isWaiting {
		return nil
	}
	waiter.isWaiting = false
	a.waiters.Remove(element)
	return err
}

// recordResponse raises the estimate to byteCount, or lowers it by at most an eighth.
func (a *queryAdmission) recordResponse(byteCount int, duration time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.prefersNewest, a.lastDuration = false, duration
	a.extraCount++
	a.estimateBytes = min(max(byteCount, a.estimateBytes-a.estimateBytes/8), maxResponseEstimateBytes)
}

// recordInterruption reports that the context of a handler has ended before its response.
func (a *queryAdmission) recordInterruption() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.prefersNewest = true
}

func (a *queryAdmission) releaseSlot() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.runningCount--
	a.extraCount = min(a.extraCount, 2*a.runningCount)
	for a.waiters.Len() > 0 {
		next := a.waiters.Front()
		if a.prefersNewest {
			next = a.waiters.Back()
		}
		if waiter, _ := next.Value.(*queryWaiter); !a.hasCapacity(waiter.isOverdue) {
			return
		}
		a.admitWaiter(next)
	}
}

func (a *queryAdmission) admitWaiter(element *list.Element) {
	waiter, _ := a.waiters.Remove(element).(*queryWaiter)
	a.runningCount++
	waiter.isWaiting = false
	waiter.signal.Notify()
}
