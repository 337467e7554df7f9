package callkernel

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// CallInfo describes the call on whose behalf a handler or hook runs. Its fields are:
//
//	CallID   CallID
//	Method   string            // "SERVICE.NAME" or "timer:NAME"
//	Function string            // HandleTx, Handle, OnResult, OnCompensate, OnAbort, OnFire or Query
//	Caller   string            // the instance that made the call
//	Attempt  int               // counts the executions of the handler, from 1
//	Deadline time.Time         // by the caller's clock, or zero
//	Metadata map[string]string // a copy of the entries from WithMetadata
//
//	Priority    int    // from WithPriority, or inherited from the parent
//	FairnessKey string // from WithFairnessKey, or inherited from the parent
//
// For a query, which only an [Interceptor] sees, Caller is the calling service, and CallID, Attempt and Deadline are zero.
type CallInfo = base.CallInfo

// GetCallInfo returns the CallInfo in the context of a handler or hook.
func GetCallInfo(ctx context.Context) (CallInfo, bool) { return engine.GetCallInfo(ctx) }

// Interceptor observes calls and executions. Package callkernelotel has one for OpenTelemetry.
// Its methods must be quick and safe for concurrent use.
type Interceptor interface {
	// InterceptCall runs when a call or timer is created, and before a query is sent. It can attach metadata, which is stored
	// with the call and so survives restarts. An entry that would take the call's metadata past 8 KiB is dropped.
	InterceptCall(ctx context.Context, method string, setMetadata func(key, value string))
	// InterceptExecution runs before each execution of a handler, hook or query. It returns the context
	// for that execution, and a function that receives its error. Either can be nil.
	InterceptExecution(ctx context.Context, info CallInfo) (context.Context, func(error))
}
