package engine

import (
	"context"
	"maps"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// jobContext is the root context of a handler or hook. It builds a base.CallInfo only on request.
type jobContext struct {
	context.Context

	callID     base.CallID
	method     base.MethodName
	kind       protocol.FunctionKind
	caller     string
	attempt    int
	deadline   base.WallTime
	metadata   map[string]string
	precedence wire.Precedence
	// isCompensation says that the calls of the function are compensations.
	isCompensation bool
	// abortsFailedRun says that the function is the abort hook of a run that a re-drive can continue.
	abortsFailedRun bool
	// followsCancel is CallOptions.FollowsCancel of the calls of the function.
	followsCancel bool
	// compensates is CallOptions.Compensates of the call of a hook.
	compensates base.CallID
	// mayRepeat becomes protocol.Draft.MayRepeat of every transaction with this context.
	mayRepeat bool
	instance  string
}

type jobContextKey struct{}

func (e *Engine) newJobContext(job protocol.Job) *jobContext {
	ctx := &jobContext{Context: context.Background(), callID: job.GetCallID(), kind: job.Function.Kind(), instance: e.options.Self.Name}
	if run := job.Run; run != nil {
		ctx.method, ctx.caller, ctx.attempt = run.Method, e.machine.GetPeerName(run.Channel), run.Attempt
		ctx.deadline, ctx.metadata, ctx.precedence = run.Deadline, run.Metadata, run.Precedence
		ctx.isCompensation = run.IsCompensation || ctx.kind == protocol.AbortHook
		ctx.abortsFailedRun = ctx.kind == protocol.AbortHook && (run.State == base.StateFailed || run.IsResumable)
		ctx.mayRepeat = run.Inherited || protocol.IsResubmitted(run)
	} else {
		options := job.Call.GetOptions()
		ctx.method, ctx.caller, ctx.attempt = job.Call.Method, e.options.Self.Name, job.Call.Attempt
		ctx.deadline, ctx.metadata, ctx.precedence = options.Deadline, options.Metadata, options.Precedence
		ctx.compensates, ctx.mayRepeat = options.Compensates, job.Call.Inherited
		ctx.isCompensation = options.IsCompensation || ctx.kind == protocol.CompensateHook
		// The hook of an unsuccessful refund can repeat it. The hook of a done call can continue a polling loop, which a filter must cancel.
		mayRepeatRefund := options.FollowsCancel && ctx.kind == protocol.ResultHook && job.Call.State != base.StateDone
		ctx.followsCancel = job.Call.CancelCode == base.CodeCancelled || mayRepeatRefund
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
		Priority: c.precedence.Priority, FairnessKey: c.precedence.FairnessKey,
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

// MarkCompensation marks a call that is made by OnCompensate, OnAbort or one of their descendants.
func MarkCompensation(ctx context.Context, request *protocol.CallRequest) {
	job, ok := ctx.Value(jobContextKey{}).(*jobContext)
	request.IsCompensation = ok && job.isCompensation
	if ok && (job.kind == protocol.CompensateHook || job.kind == protocol.AbortHook) {
		request.Compensates = job.callID
	} else if ok {
		request.Compensates = job.compensates
	}
}

// IsAwaitedByRedrive returns CallOptions.IsAwaitedByRedrive of a call that the function with ctx submits to the instance owner.
func IsAwaitedByRedrive(ctx context.Context, owner string) bool {
	job, ok := ctx.Value(jobContextKey{}).(*jobContext)
	return ok && job.abortsFailedRun && job.instance != owner
}

// GetSubmitter returns CallOptions.Submitter of a call that the function with ctx commits before it returns.
func GetSubmitter(ctx context.Context) base.CallID {
	if job, ok := ctx.Value(jobContextKey{}).(*jobContext); ok && job.kind == protocol.LongHandler {
		return job.callID
	}
	return base.CallID{}
}

// followsCancel returns Draft.FollowsCancel. It is false unless ctx belongs to a handler or hook of this instance.
func (e *Engine) followsCancel(ctx context.Context) bool {
	job, ok := ctx.Value(jobContextKey{}).(*jobContext)
	return ok && job.instance == e.options.Self.Name && job.followsCancel
}

// MayRepeat reports whether ctx belongs to a handler or hook that may also have run in lost commits.
func MayRepeat(ctx context.Context) bool {
	job, ok := ctx.Value(jobContextKey{}).(*jobContext)
	return ok && job.mayRepeat
}
