package engine

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// callWatcher waits until the committed state of a call satisfies isSatisfied.
type callWatcher struct {
	operation

	payloads    Payloads
	isSatisfied func(*protocol.CallRecord) bool
	call        Call
}

// WaitForCall returns the call id once its committed state satisfies isSatisfied, which runs on
// the writer.
func (e *Engine) WaitForCall(ctx context.Context, id base.CallID, payloads Payloads, isSatisfied func(*protocol.CallRecord) bool) (*Call, error) {
	watcher := &callWatcher{payloads: payloads, isSatisfied: isSatisfied}
	watcher.afterCommit = func(*operation) { e.addWatcher(watcher, id) }
	err := e.executeInterruptible(ctx, &watcher.operation, func() {
		e.post(notice(func() { e.removeWatcher(watcher, id, ctx.Err()) }))
	})
	return &watcher.call, err
}

func (e *Engine) addWatcher(watcher *callWatcher, id base.CallID) {
	if err := e.machine.CheckAvailable(); err != nil {
		watcher.complete(err)
	} else if watcher.call.CallRecord, err = e.machine.ReadCall(&protocol.Draft{}, id); err != nil {
		watcher.complete(err)
	} else if !e.offerCall(watcher, &watcher.call.CallRecord) {
		e.watchers[id.Counter] = append(e.watchers[id.Counter], watcher)
	}
}

func (e *Engine) offerCall(watcher *callWatcher, record *protocol.CallRecord) (isSatisfied bool) {
	if isSatisfied = watcher.isSatisfied(record); isSatisfied {
		watcher.complete(e.fillCall(&watcher.call, record, watcher.payloads))
	}
	return isSatisfied
}

// removeWatcher ends a wait whose context has ended. The error mentions what holds the call up,
// but does not wrap it, which would read as the call's outcome.
func (e *Engine) removeWatcher(watcher *callWatcher, id base.CallID, err error) {
	e.filterWatchers(id.Counter, func(other *callWatcher) bool {
		if other != watcher {
			return false
		}
		if record, _ := e.machine.ReadCall(&protocol.Draft{}, id); record.Error != nil {
			err = fmt.Errorf("%w; call %s is still open after the error %q", err, id, record.Error.Error())
		} else if inactive := e.machine.CheckActive(); inactive != nil {
			err = fmt.Errorf("%w; call %s is still open because of %q", err, id, inactive.Error())
		}
		watcher.complete(err)
		return true
	})
}

// PublishCall implements protocol.Host.
func (h machineHost) PublishCall(record *protocol.CallRecord) {
	h.filterWatchers(record.ID.Counter, func(watcher *callWatcher) bool { return h.offerCall(watcher, record) })
}

func (e *Engine) filterWatchers(id base.RecordID, shouldRemove func(*callWatcher) bool) {
	watchers, ok := e.watchers[id]
	if !ok {
		return
	}
	if watchers = slices.DeleteFunc(watchers, shouldRemove); len(watchers) == 0 {
		delete(e.watchers, id)
	} else {
		e.watchers[id] = watchers
	}
}

// conditionWaiter waits until check returns nil.
type conditionWaiter struct {
	operation

	check func(*protocol.Machine) error
	// contextErr is set once the wait is to be given up.
	contextErr error
}

// WaitUntil calls check after each step, until it returns nil or a permanent error. If ctx ends
// first, the error includes the last one of check.
func (e *Engine) WaitUntil(ctx context.Context, check func(*protocol.Machine) error) error {
	waiter := &conditionWaiter{check: check}
	waiter.afterCommit = func(*operation) { e.conditions = append(e.conditions, waiter) }
	return e.executeInterruptible(ctx, &waiter.operation, func() {
		e.post(notice(func() { waiter.contextErr = ctx.Err() }))
	})
}

func (e *Engine) checkConditions() {
	if !e.wasAvailable.Load() && e.machine.GetMode() != base.ModeVerifying {
		e.wasAvailable.Store(e.machine.CheckAvailable() == nil)
	}
	e.conditions = slices.DeleteFunc(e.conditions, func(waiter *conditionWaiter) bool {
		switch err := waiter.check(e.machine); {
		case err == nil || base.IsPermanent(err):
			waiter.complete(err)
		case waiter.contextErr != nil:
			waiter.complete(fmt.Errorf("%w: %w", waiter.contextErr, err))
		default:
			return false
		}
		return true
	})
}

func (e *Engine) failWaiters(cause error) {
	for _, id := range slices.Sorted(maps.Keys(e.watchers)) {
		for _, watcher := range e.watchers[id] {
			watcher.complete(cause)
		}
	}
	for _, waiter := range e.conditions {
		waiter.complete(cause)
	}
}
