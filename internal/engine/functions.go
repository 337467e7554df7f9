package engine

import (
	"context"
	"maps"
	"runtime/debug"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// Function is one of the function types below, with payloads still encoded.
type Function = protocol.Function

type (
	// TxFunc is a transaction function.
	TxFunc func(ctx context.Context, tx *Tx) error
	// CommitFunc ends an attempt. It returns the response.
	CommitFunc func(ctx context.Context, tx *Tx) ([]byte, error)
	// CallHook receives a finished call with its payloads.
	CallHook func(ctx context.Context, tx *Tx, call *Call) error

	// ShortHandler runs a call in one transaction.
	ShortHandler func(ctx context.Context, tx *Tx, request []byte) ([]byte, error)
	// LongHandler runs an attempt of a call.
	LongHandler func(ctx context.Context, run *Run, request []byte) (CommitFunc, error)
	// AbortHook runs like an attempt, after a run was cancelled or has failed.
	AbortHook LongHandler
	// ResultHook runs for each finished call, and for each timer that fires.
	ResultHook CallHook
	// CompensateHook runs for a done child of a cancelled or failed run.
	CompensateHook CallHook
)

// Kind implements protocol.Function.
func (ShortHandler) Kind() protocol.FunctionKind { return protocol.ShortHandler }

// Kind implements protocol.Function.
func (LongHandler) Kind() protocol.FunctionKind { return protocol.LongHandler }

// Kind implements protocol.Function.
func (AbortHook) Kind() protocol.FunctionKind { return protocol.AbortHook }

// Kind implements protocol.Function.
func (ResultHook) Kind() protocol.FunctionKind { return protocol.ResultHook }

// Kind implements protocol.Function.
func (CompensateHook) Kind() protocol.FunctionKind { return protocol.CompensateHook }

// jobContext is the root context of a handler or hook. It builds a base.CallInfo only on request.
type jobContext struct {
	context.Context

	callID   base.CallID
	method   base.MethodName
	kind     protocol.FunctionKind
	caller   string
	attempt  int
	deadline base.WallTime
	metadata map[string]string
}

type jobContextKey struct{}

func (e *Engine) newJobContext(job protocol.Job) *jobContext {
	ctx := &jobContext{Context: context.Background(), callID: job.GetCallID(), kind: job.Function.Kind()}
	if run := job.Run; run != nil {
		ctx.method, ctx.caller, ctx.attempt = run.Method, e.machine.GetPeerName(run.Channel), run.Attempt
		ctx.deadline, ctx.metadata = run.Deadline, run.Metadata
	} else {
		options := job.Call.GetOptions()
		ctx.method, ctx.caller, ctx.attempt = job.Call.Method, e.options.Self.Name, job.Call.Attempt
		ctx.deadline, ctx.metadata = options.Deadline, options.Metadata
	}
	return ctx
}

func (c *jobContext) Value(key any) any {
	if key == (jobContextKey{}) {
		return c
	}
	return nil
}

func (c *jobContext) buildInfo() base.CallInfo {
	info := base.CallInfo{
		CallID: c.callID, Method: c.method.String(), Function: c.kind.String(), Caller: c.caller,
		Attempt: c.attempt, Deadline: c.deadline.Time(), Metadata: maps.Clone(c.metadata),
	}
	if c.method.IsTimer() {
		info.Function = "OnFire"
	}
	return info
}

// GetCallInfo describes the call on whose behalf the function with ctx runs.
func GetCallInfo(ctx context.Context) (base.CallInfo, bool) {
	if job, ok := ctx.Value(jobContextKey{}).(*jobContext); ok {
		return job.buildInfo(), true
	}
	return base.CallInfo{}, false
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

func (e *Engine) interceptCall(ctx context.Context, request *protocol.CallRequest) {
	if e.options.Interceptor != nil {
		e.options.Interceptor.InterceptCall(ctx, request.Method.String(), request.SetMetadata)
	}
}

// inspectError calls the methods of an application's error that the writer calls later, and returns
// it. Those of a nil pointer panic, which has to happen under recoverPanic.
func inspectError(err error) error {
	if err != nil {
		_, _, _ = err.Error(), base.IsPermanent(err), base.GetCode(err)
	}
	return err
}

// recoverPanic, when deferred, turns a panic of application code into *err.
func (e *Engine) recoverPanic(err *error) {
	if value := recover(); value != nil {
		panicErr, stack := base.Errorf(base.CodePanic, "%v", value), string(debug.Stack())
		*err = panicErr
		e.post(notice(func() { e.machine.Warn("application function panicked", "error", panicErr, "stack", stack) }))
	}
}
