package callkernel

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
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

// TimerOption is an option of [Timer.Set] and [Timer.SetAt].
type TimerOption struct{ option CallOption }

// WithUniqueKey allows one pending timer of its kind with key on the instance. While there is one, Set and SetAt return its
// id and change nothing. The key is free again once that timer has fired or is cancelled, so its hook can set the next.
func WithUniqueKey(key string) TimerOption {
	return TimerOption{CallOption{func(call *protocol.CallRequest) error {
		call.OrderingKey = protocol.FormatTimerKey(call.Method, key)
		return base.ValidateKey("unique key", key)
	}}}
}

// Set adds a timer to tx that fires after delay.
func (t *Timer[T]) Set(ctx context.Context, tx *Tx, delay time.Duration, payload T, options ...TimerOption) (TimerID, error) {
	return t.method.Call(ctx, tx, payload, listTimerOptions(WithDelay(delay), options)...)
}

// SetAt adds a timer to tx that fires at due.
func (t *Timer[T]) SetAt(ctx context.Context, tx *Tx, due time.Time, payload T, options ...TimerOption) (TimerID, error) {
	return t.method.Call(ctx, tx, payload, listTimerOptions(WithStartTime(due), options)...)
}

func listTimerOptions(due CallOption, options []TimerOption) []CallOption {
	list := []CallOption{due}
	for _, option := range options {
		list = append(list, option.option)
	}
	return list
}

// CancelByKey is [Timer.Cancel] for the pending timer that was set with [WithUniqueKey] and key. To move a timer, cancel it
// and set it again in one transaction.
func (t *Timer[T]) CancelByKey(ctx context.Context, tx *Tx, key string) (stopped bool, err error) {
	id, err := tx.unwrap().FindPendingTimer(protocol.FormatTimerKey(t.method.name, key))
	if err != nil || id.IsZero() {
		return false, err
	}
	return t.Cancel(ctx, tx, id)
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
