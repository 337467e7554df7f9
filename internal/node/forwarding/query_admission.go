package forwarding

import (
	"container/list"
	"context"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// maxRunningResponseBytes bounds the estimated size of the responses that the handlers of one query build at once.
	maxRunningResponseBytes = 32 << 20
	// minRunningQueryCount queries are admitted at any estimate, so that a few slow ones do not block the rest.
	minRunningQueryCount = 8
	// maxResponseEstimateBytes is also the estimate before the first response.
	maxResponseEstimateBytes = maxRunningResponseBytes / minRunningQueryCount
)

// queryAdmission admits the queries of one kind in order of arrival. The size of a response is unknown until its handler has
// allocated it, so the recent responses supply an estimate.
type queryAdmission struct {
	mutex                       sync.Mutex
	runningCount, estimateBytes int
	// waiters holds each *queryWaiter that is not admitted. It is empty while hasCapacity is true.
	waiters list.List
	// prefersNewest reverses the order from an interruption until the next response. The oldest waiters would start too late to
	// finish, so no response would ever lower the estimate.
	prefersNewest bool
}

type queryWaiter struct {
	signal     base.Signal
	isAdmitted bool
}

func newQueryAdmission() *queryAdmission {
	return &queryAdmission{estimateBytes: maxResponseEstimateBytes}
}

func (a *queryAdmission) hasCapacity() bool {
	return int64(a.runningCount)*int64(a.estimateBytes) < maxRunningResponseBytes
}

// acquireSlot returns the error of ctx, or nil, which releaseSlot must follow.
func (a *queryAdmission) acquireSlot(ctx context.Context, scheduler base.Scheduler) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hasCapacity() {
		a.runningCount++
		return nil
	}
	waiter := &queryWaiter{signal: scheduler.NewSignal()}
	element := a.waiters.PushBack(waiter)
	err := func() error {
		a.mutex.Unlock()
		defer a.mutex.Lock()
		return waiter.signal.Wait(ctx)
	}()
	if waiter.isAdmitted {
		return nil
	}
	a.waiters.Remove(element)
	return err
}

// recordResponse raises the estimate to byteCount, or lowers it by at most an eighth.
func (a *queryAdmission) recordResponse(byteCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.prefersNewest = false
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
	for a.waiters.Len() > 0 && a.hasCapacity() {
		next := a.waiters.Front()
		if a.prefersNewest {
			next = a.waiters.Back()
		}
		waiter, _ := a.waiters.Remove(next).(*queryWaiter)
		a.runningCount++
		waiter.isAdmitted = true
		waiter.signal.Notify()
	}
}
