package engine

import (
	"context"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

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
	waiter.mayDetach = true
	waiter.afterCommit = func(*operation) { e.conditions = append(e.conditions, waiter) }
	return e.executeInterruptible(ctx, &waiter.operation, func() {
		e.post(notice(func() { waiter.contextErr = ctx.Err() }))
	})
}

func (e *Engine) checkConditions() {
	e.publishConfirmation()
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
	for _, watcher := range e.watchers.removeAll() {
		watcher.complete(cause)
	}
	for _, waiter := range e.conditions {
		waiter.complete(cause)
	}
}
