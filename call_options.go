package callkernel

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// CallOption is an option of [Method.Call] and [Method.CallChild]. The zero value has no effect.
type CallOption struct {
	apply func(*protocol.CallRequest) error
}

// WithRoutingKey sends the call to the instance that owns the shard of key. A service that is keyed,
// or assigns shards to several instances, refuses a call without a key with [ErrInvalidArgument]; see [WithAnyInstance].
// For any other service, such a call goes to any reachable instance.
func WithRoutingKey(key string) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.RoutingKey = key
		return base.ValidateKey("routing key", key)
	}}
}

// WithAnyInstance lets a call without a routing key go to any reachable instance of a keyed service. Use it only if the
// handler reads and writes no rows that belong to a key. [WithOptionalRoutingKey] says the same for all calls of a method.
func WithAnyInstance() CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.AllowsAnyInstance = true
		return nil
	}}
}

// WithSameInstanceAs sends the call to the instance that ran an earlier call of this caller, such
// as a release to the instance that took the hold. The earlier call must have started, and its
// record must still be retained. A draining instance still accepts the call.
func WithSameInstanceAs(id CallID) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		if id.IsZero() {
			return base.Errorf(CodeInvalidArgument, "WithSameInstanceAs got the zero CallID")
		}
		call.SameInstanceAs = id
		return nil
	}}
}

// WithInstance sends the call to the named instance; see [Directory.ListInstanceNames] and [Method.CallAll]. The call waits while that
// instance is down or drains, and fails if it leaves the directory. An idempotency key then applies to each instance separately.
func WithInstance(name string) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.Instance = name
		return base.ValidateName("instance", name)
	}}
}

// WithIdempotencyKey makes a resubmission harmless: another call of the same method on the same
// instance with this key returns the id of the first, or [ErrIdempotencyConflict] if its routing key
// or the value of its request differs. The first request is decoded with the current type for that, so a
// compatible change of the type is no difference. If the type cannot hold the first request, the error is
// [ErrCommitUnknown]. Config.IdempotencyKeyRetention says how long a key and the result of its call last.
func WithIdempotencyKey(key string) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.IdempotencyKey = key
		return base.ValidateKey("idempotency key", key)
	}}
}

// WithOrderingKey sends the call only after every earlier call from this instance to the same
// service with this key has reached its final state.
//
// A child that the earlier call itself waits for, directly or through other children, is sent as part
// of that call. If two calls instead each wait for a child behind the other's key, one of those
// children fails with [ErrDeadlock]. So does a call for which the earlier call's handler waits in
// [Method.Wait], directly or through other calls. If the handler can abandon that wait, because it
// runs on another goroutine or its context has a deadline or a cancel function, the call fails only
// once the wait has lasted for Config.RejectionTimeout. A compensation is sent instead of failing.
func WithOrderingKey(key string) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.OrderingKey = key
		return base.ValidateKey("ordering key", key)
	}}
}

// WithMetadata attaches an entry that the handler reads from [CallInfo].
func WithMetadata(key, value string) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.SetMetadata(key, value)
		return base.ValidateKey("metadata key", key)
	}}
}

// WithLabel attaches a business identifier, such as a booking id, by which [Kernel.FindCalls] and operators find the call.
// A call has at most 8 labels. Its children do not inherit them, and they reach its callee only if the caller has an archive.
// A value has at most 1,024 bytes, and costs its length and about 10 bytes on disk. Calls from before database format 4 are not indexed.
func WithLabel(name, value string) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		if call.Labels == nil {
			call.Labels = map[string]string{}
		}
		if call.Labels[name] = value; len(call.Labels) > base.MaxLabels {
			return base.Errorf(CodeInvalidArgument, "label %q exceeds the limit of %d labels per call", name, base.MaxLabels)
		}
		return base.ValidateLabel(name, value)
	}}
}

// WithDelay holds the call at the caller for delay, which passes on the same clock as a timeout.
func WithDelay(delay time.Duration) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.Start = protocol.NewRelativeTime(delay)
		return nil
	}}
}

// WithStartTime holds the call at the caller until the wall clock shows start.
func WithStartTime(start time.Time) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.Start = protocol.NewAbsoluteTime(start)
		return nil
	}}
}

// WithDeadline cancels the call at deadline. As with any cancel, the callee decides: the call ends
// cancelled with [ErrDeadlineExceeded] unless it has finished first. The callee gets the time that is
// left, so it also stops the call while the caller is down. That time passes on a monotonic clock, which a failover
// continues. A future deadline that is not after the start of a delayed call is refused with [ErrInvalidArgument].
func WithDeadline(deadline time.Time) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.Deadline = protocol.NewAbsoluteTime(deadline)
		return nil
	}}
}

// WithTimeout is [WithDeadline] at timeout from now, or from the end of a [WithDelay] or [WithStartTime], also if the caller is down then.
// The timeout of a tick starts when it leaves the queue of [QueueOverlap].
func WithTimeout(timeout time.Duration) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.Deadline = protocol.NewRelativeTime(timeout)
		return nil
	}}
}

// WithDetached lets a child call continue when its parent ends. [Method.OnCompensate] still applies.
func WithDetached() CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.Detached = true
		return nil
	}}
}
