package engine

import (
	"context"
	"runtime/debug"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// Interceptor is documented in the root package.
type Interceptor interface {
	InterceptCall(ctx context.Context, method string, setMetadata func(key, value string))
	InterceptExecution(ctx context.Context, info base.CallInfo) (context.Context, func(error))
}

func (e *Engine) interceptExecution(ctx context.Context, job *jobContext) (context.Context, func(error)) {
	if e.options.Interceptor == nil { // buildInfo allocates.
		return ctx, func(error) {}
	}
	return InterceptExecution(ctx, e.options.Interceptor, job.buildInfo(), e.postWarning)
}

func (e *Engine) postWarning(message string, args ...any) {
	e.post(notice(func() { e.machine.Warn(message, args...) }))
}

// InterceptExecution returns the context of an execution, and the function that takes its error. interceptor may be nil.
// It only observes, so its panic is logged and the execution continues.
func InterceptExecution(
	ctx context.Context, interceptor Interceptor, info base.CallInfo, warn func(message string, args ...any),
) (executionCtx context.Context, endExecution func(error)) {
	executionCtx, endExecution = ctx, func(error) {}
	if interceptor == nil {
		return executionCtx, endExecution
	}
	logPanic := func() {
		if value := recover(); value != nil {
			warn("application function panicked", "error", describePanic(value), "stack", removeArguments(string(debug.Stack())))
		}
	}
	defer logPanic()
	intercepted, report := interceptor.InterceptExecution(ctx, info)
	if intercepted != nil {
		executionCtx = intercepted
	}
	if report != nil {
		endExecution = func(err error) {
			defer logPanic()
			report(err)
		}
	}
	return executionCtx, endExecution
}

// interceptCall adds the interceptor's metadata to request. An entry that exceeds the limit is dropped: its
// size can come from a client, as that of a baggage header does, and an observer must not fail the call.
func (e *Engine) interceptCall(ctx context.Context, request *protocol.CallRequest) {
	InterceptCall(ctx, e.options.Interceptor, request, e.postWarning)
}

// InterceptCall lets interceptor, which may be nil, add metadata to request.
func InterceptCall(ctx context.Context, interceptor Interceptor, request *protocol.CallRequest, warn func(message string, args ...any)) {
	if interceptor == nil {
		return
	}
	// request is reused for other calls, which an interceptor that keeps setMetadata must not reach.
	own := protocol.CallRequest{Metadata: request.Metadata}
	method := request.Method.String()
	interceptor.InterceptCall(ctx, method, func(key, value string) {
		size := len(key) + len(value)
		for otherKey, otherValue := range own.Metadata {
			if otherKey != key {
				size += len(otherKey) + len(otherValue)
			}
		}
		if size <= base.MaxTextBytes {
			own.SetMetadata(key, value)
			return
		}
		warn("an interceptor's metadata entry exceeds the limit and was dropped", "method", method, "key", key)
	})
	request.Metadata = own.Metadata
}
