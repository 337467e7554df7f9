package engine

import (
	"context"
	"regexp"
	"runtime"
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
		panicErr, stack := describePanic(value), removeArguments(string(debug.Stack()))
		*err = panicErr
		e.post(notice(func() { e.machine.Warn("application function panicked", "error", panicErr, "stack", stack) }))
	}
}

var numberPattern = regexp.MustCompile(`\b\d+\b`)

// describePanic keeps a message that the application has written, like that of a returned error. Any other value,
// and an index or a length in the runtime's own message, can come from a payload.
func describePanic(value any) *base.Error {
	switch value := value.(type) {
	case runtime.Error:
		return base.Errorf(base.CodePanic, "%s", numberPattern.ReplaceAllString(value.Error(), "N"))
	case error, string:
		return base.Errorf(base.CodePanic, "%v", value)
	default:
		return base.Errorf(base.CodePanic, "a value of type %T", value)
	}
}
