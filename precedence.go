package callkernel

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// WithPriority starts the call before the waiting calls of its method that have a lower priority, from -100 to 100. Those wait for
// as long as calls of a higher one do. It neither interrupts a running handler nor passes an earlier call with the same
// [WithOrderingKey]. Default: 0, and for a child call that of its parent.
//
// Under a rate limit, priorities hold across the instances and the methods of that limit. A request above 256 KiB goes first only
// in its caller's next turn of flow control. Priorities and fairness keys need database format 8 at the caller and the callee.
// Retries and re-drives keep both. Other calls of a handler or hook inherit neither, but can copy them from [CallInfo].
func WithPriority(priority int) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		if priority < -wire.MaxPriority || priority > wire.MaxPriority {
			return base.Errorf(CodeInvalidArgument, "the priority is %d; expected %d to %d", priority, -wire.MaxPriority, wire.MaxPriority)
		}
		call.Precedence.Priority, call.HasPriority = priority, true
		return nil
	}}
}

// WithFairnessKey names the tenant of the call. The waiting calls of one method and priority start in turn, one for each key, so no tenant
// waits for another's backlog. The calls without a key take turns as if they shared one. Default for a child call: that of its parent.
// There can be any number of keys. They share Config.MaxBacklogCalls.
func WithFairnessKey(key string) CallOption {
	return CallOption{func(call *protocol.CallRequest) error {
		call.Precedence.FairnessKey = key
		return base.ValidateKey("fairness key", key)
	}}
}
