package engine

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Subscription is a wait for a call without a task. It only tells when WaitForCall no longer has to wait.
type Subscription struct {
	engine  *Engine
	watcher callWatcher
}

// callbackSignal is a base.Signal that nobody waits for.
type callbackSignal func()

func (s callbackSignal) Notify() { s() }

func (callbackSignal) Wait(context.Context) error { panic("a callbackSignal has no waiter") }

// Subscribe calls notify once, when the call id satisfies condition, cannot be read, or the engine has stopped. notify can run under
// the engine's locks and before Subscribe returns, and must not block.
func (e *Engine) Subscribe(id base.CallID, condition record.WaitCondition, notify func()) *Subscription {
	s := &Subscription{engine: e}
	s.watcher.id, s.watcher.condition, s.watcher.signal = id, condition, callbackSignal(notify)
	if e.queueWatcher(&s.watcher) != nil {
		notify()
	}
	return s
}

// Cancel frees the subscription. It can still notify.
func (s *Subscription) Cancel() {
	e, watcher := s.engine, &s.watcher
	if !watcher.owner.CompareAndSwap(ownerNone, ownerSubmitter) && !e.watchers.remove(watcher) {
		e.post(notice(func() { e.watchers.remove(watcher) })) // The writer may be about to add it.
	}
}
