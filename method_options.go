package callkernel

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// MethodOption is an option of [NewMethod] and [NewTimer]: [WithCodec], [WithOptionalRoutingKey] or a [HandlerOption].
type MethodOption interface{ applyToMethod(options *methodOptions) }

// HandlerOption sets how the callee runs a method. It can be given where the method is declared or
// where its handler is registered.
type HandlerOption func(*protocol.Policy)

func (o HandlerOption) applyToMethod(options *methodOptions) { o(&options.policy) }

type methodOptions struct {
	codec             Codec
	policy            protocol.Policy
	allowsAnyInstance bool
}

var defaultMethodOptions = methodOptions{codec: JSONCodec{}}

func (o methodOptions) extend(options []MethodOption) methodOptions {
	for _, option := range options {
		option.applyToMethod(&o)
	}
	return o
}

type codecOption struct{ codec Codec }

func (o codecOption) applyToMethod(options *methodOptions) {
	if o.codec != nil {
		options.codec = o.codec
	}
}

// WithCodec sets the encoding of requests and responses. Default: [JSONCodec].
func WithCodec(codec Codec) MethodOption { return codecOption{codec} }

type optionalRoutingKeyOption struct{}

func (optionalRoutingKeyOption) applyToMethod(options *methodOptions) {
	options.allowsAnyInstance = true
}

// WithOptionalRoutingKey gives every call of the method [WithAnyInstance]. A call that has a routing key still goes to its owner.
func WithOptionalRoutingKey() MethodOption { return optionalRoutingKeyOption{} }

// RetryPolicy says how errors of a handler or hook are retried. The backoff doubles with each
// error, and a random part of up to half is subtracted. A zero field selects its default.
type RetryPolicy struct {
	// MaxAttempts is the number of consecutive errors after which a step returns its error, or the call fails. A new step resets
	// the count, and attempts that a crash, a shutdown or a suspension ended do not count. With it, a handler that keeps
	// killing its process fails with [ErrProcessCrashed]. Hooks, compensations and runs past DisableCancel have no limit.
	//
	// By default, steps and child calls have no limit either, and their run is reported as suspended after 12 errors.
	// Any other call fails after 12 errors outside steps, which with the default delays takes about a minute.
	MaxAttempts int
	// InitialBackoff is the delay after the first error. Default: 50 ms.
	InitialBackoff time.Duration
	// MaxBackoff bounds the delay. Default: 30 seconds, or InitialBackoff if that is longer.
	MaxBackoff time.Duration
}

// WithRetryPolicy sets how errors are retried.
func WithRetryPolicy(retry RetryPolicy) HandlerOption {
	return func(policy *protocol.Policy) { policy.Retry = protocol.RetryPolicy(retry) }
}

// WithAttemptTimeout ends an attempt with [ErrAttemptTimeout], which is retried, when it has run
// for timeout. The time starts again after [Run.Sleep], [Run.Select], a wait for a child and each replayed step.
// Default: none.
func WithAttemptTimeout(timeout time.Duration) HandlerOption {
	return func(policy *protocol.Policy) { policy.AttemptTimeout = timeout }
}

// WithConcurrencyLimit bounds the attempts of a long handler that work at once on one instance. An
// attempt does not count while it sleeps, or waits in [Child.Wait], [Method.Wait], [Kernel.WaitCancel] or
// [Kernel.WatchStatus] with a context that is derived from the handler's. Waits through a [Node] keep up to half of
// the slots, or the only one for 3 seconds. An attempt needs a free slot after a wait, also if its context has ended, so it must hold
// no lock that other attempts need. Default: 4,096.
func WithConcurrencyLimit(limit int) HandlerOption {
	return func(policy *protocol.Policy) { policy.ConcurrencyLimit = limit }
}

// WithAllowedCallers makes calls from any other service fail with [ErrPermissionDenied]. An empty
// list allows no service. A run that has started continues after a deploy that
// forbids its caller. Default: every service in the directory may call.
func WithAllowedCallers(services ...string) HandlerOption {
	services = slices.Clone(services)
	return func(policy *protocol.Policy) { policy.RestrictsCallers, policy.AllowedCallers = true, services }
}
