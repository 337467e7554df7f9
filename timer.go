package callkernel

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// TimerID identifies a timer that was set. Timers and calls share one id space, so
// [Kernel.GetStatus] also accepts it.
type TimerID = CallID

// Timer is the typed declaration of a kind of durable timer, which carries a payload of type T
// and fires on the instance that set it.
type Timer[T any] struct {
	method Method[T, struct{}]
}

// NewTimer declares a kind of timer. The name is stored with each timer, so it must stay the same
// across releases.
func NewTimer[T any](name string, options ...MethodOption) *Timer[T] {
	return &Timer[T]{Method[T, struct{}]{
		name:    base.MethodName{Name: name},
		options: defaultMethodOptions.extend(options),
		err:     base.ValidateName("timer", name),
	}}
}

// Set adds a timer to tx that fires after delay.
func (t *Timer[T]) Set(ctx context.Context, tx *Tx, delay time.Duration, payload T) (TimerID, error) {
	return t.method.Call(ctx, tx, payload, WithDelay(delay))
}

// SetAt adds a timer to tx that fires at due.
func (t *Timer[T]) SetAt(ctx context.Context, tx *Tx, due time.Time, payload T) (TimerID, error) {
	return t.method.Call(ctx, tx, payload, WithStartTime(due))
}

// Cancel keeps a timer from firing if tx commits. It returns false if the timer has fired or was
// cancelled before.
func (t *Timer[T]) Cancel(ctx context.Context, tx *Tx, id TimerID) (stopped bool, err error) {
	timer, err := t.method.readCall(tx, id, engine.NoPayloads)
	if GetCode(err) == CodeExpired {
		return false, nil
	}
	if err != nil || timer.State.IsFinal() || timer.IsCancelRequested() {
		return false, err
	}
	_, err = tx.Cancel(ctx, id)
	return err == nil, err
}

// OnFire registers the transaction function that commits exactly once for each timer that fires.
// It is retried like the hook of [Method.OnResult]. A timer that fires without one is kept, and
// reported as a failing hook.
func (t *Timer[T]) OnFire(k *Kernel, hook func(ctx context.Context, tx *Tx, id TimerID, payload T) error) {
	t.method.register(k, nil, hook == nil, engine.ResultHook(func(ctx context.Context, tx *engine.Tx, timer *engine.Call) error {
		payload, err := t.method.decodeRequest(timer.Request.Data)
		if err != nil {
			return err
		}
		return hook(ctx, (*Tx)(tx), timer.ID, payload)
	}))
}
