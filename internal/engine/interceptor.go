package engine

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// Interceptor is documented in the root package.
type Interceptor interface {
	InterceptCall(ctx context.Context, method string, setMetadata func(key, value string))
	InterceptExecution(ctx context.Context, info base.CallInfo) (context.Context, func(error))
}

// interceptExecution returns the context of an execution, and the function that takes its error.
// An interceptor only observes, so its panic is logged and the execution continues.
func (e *Engine) interceptExecution(ctx context.Context, job *jobContext) (executionCtx context.Context, endExecution func(error)) {
	executionCtx, endExecution = ctx, func(error) {}
	if e.options.Interceptor == nil {
		return executionCtx, endExecution
	}
	defer e.recoverPanic(new(error))
	intercepted, report := e.options.Interceptor.InterceptExecution(ctx, job.buildInfo())
	if intercepted != nil {
		executionCtx = intercepted
	}
	if report != nil {
		endExecution = func(err error) {
			defer e.recoverPanic(new(error))
			report(err)
		}
	}
	return executionCtx, endExecution
}

// interceptCall adds the interceptor's metadata to request. An entry that exceeds the limit is dropped: its
// size can come from a client, as that of a baggage header does, and an observer must not fail the call.
func (e *Engine) interceptCall(ctx context.Context, request *protocol.CallRequest) {
	InterceptCall(ctx, e.options.Interceptor, request, func(message string, args ...any) {
		e.post(notice(func() { e.machine.Warn(message, args...) }))
	})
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
