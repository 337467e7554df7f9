package engine

import (
	"cmp"
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// jobKey identifies a job across a rollback, which gives a new run another id.
type jobKey struct {
	callID base.CallID
	kind   protocol.FunctionKind
}

// maxResultHookRuns bounds the runs of a result hook in one transaction. A discarded function stops further deferrals, so only one that
// was in progress can discard the second run.
const maxResultHookRuns = 3

// runJob runs a short handler or a hook of a call in the current transaction. isWithFinalState says that this finishes the hook's call.
func (e *Engine) runJob(b *batch, job protocol.Job, isWithFinalState bool) {
	if job.Permit != nil {
		defer func() { job.Permit.End(e.scheduler.Now().Monotonic) }()
		if !job.Permit.StartHandler(e.scheduler.Now().Monotonic) {
			e.machine.PostponeJob(job, 0)
			return
		}
	}
	key := jobKey{job.GetCallID(), job.Function.Kind()}
	if abortErr := e.abortedJobs[key]; abortErr != nil {
		b.usedAborts = append(b.usedAborts, key)
		e.machine.FinishJob(job, nil, abortErr)
		return
	}
	e.running.job = key
	e.jobCount.Add(1)
	response, err := e.executeJob(job)
	for runCount := 1; isWithFinalState && runCount < maxResultHookRuns && e.confirmDeferredOutcomes(err); runCount++ {
		response, err = e.executeJob(job)
	}
	e.running.job = jobKey{}
	switch storeErr := e.store.Err(); {
	case storeErr == nil && isUnconfirmedRead(err):
		if unconfirmed, _ := errors.AsType[*protocol.UnconfirmedCallError](err); isWithFinalState && e.machine.HoldResult(job, unconfirmed.ID) {
			b.hasHeldResult = true
		}
		e.machine.PostponeUnconfirmedJob(job)
	case storeErr == nil:
		e.machine.FinishJob(job, response, err)
	case database.IsAbortedByFunction(storeErr) && key.kind == protocol.ShortHandler && e.mayRestOnUncommittedWork(storeErr):
		// Its error may rest on the work of the others. That of a hook may too, but is always retried.
		e.isolatedHandler, b.jobLimit, b.abortedByFunction = key.callID, 0, true
	case database.IsAbortedByFunction(storeErr):
		e.abortedJobs[key], b.abortedByFunction = cmp.Or(err, storeErr), true
	}
}

// confirmDeferredOutcomes applies the deferred outcomes if one may have discarded a function with err, and reports whether it has.
func (e *Engine) confirmDeferredOutcomes(err error) bool {
	if !isUnconfirmedRead(err) || e.store.Err() != nil || !e.machine.HasUnappliedOutcomes() {
		return false
	}
	e.machine.ApplyDeferredOutcomes()
	return true
}

func (e *Engine) executeJob(job protocol.Job) (response []byte, err error) {
	root := e.newJobContext(job)
	ctx, endExecution := e.interceptExecution(root, root)
	err = errFunctionExited
	defer func() { endExecution(err) }()
	if job.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, job.Timeout)
		defer cancel()
	}
	response, err = e.runCommitFunc(ctx, func(ctx context.Context, tx *Tx) ([]byte, error) { return e.callJobFunction(ctx, tx, job) })
	if ctx.Err() != nil && errors.Is(err, context.DeadlineExceeded) {
		err = protocol.ErrAttemptTimeout
	}
	return response, err
}

func (e *Engine) callJobFunction(ctx context.Context, tx *Tx, job protocol.Job) ([]byte, error) {
	var hook CallHook
	switch function := job.Function.(type) {
	case ShortHandler:
		request, err := e.loadRequest(job.Run)
		if err != nil {
			return nil, err
		}
		return function(ctx, tx, request)
	case ResultHook:
		hook = CallHook(function)
	case CompensateHook:
		hook = CallHook(function)
	}
	var call Call
	if err := e.fillCall(&call, job.Call, AllPayloads); err != nil {
		return nil, err
	}
	return nil, hook(ctx, tx, &call)
}

func (e *Engine) loadRequest(run *record.RunRecord) ([]byte, error) {
	request := run.Request
	if !request.Load(e.store, run.ID, record.RequestSlot) {
		return nil, e.store.Err()
	}
	return request.Data, nil
}

// runCommitFunc is runFunction for a function with a response. An oversized one undoes its work.
func (e *Engine) runCommitFunc(ctx context.Context, commit CommitFunc) (response []byte, err error) {
	err = e.runFunction(ctx, func(ctx context.Context, tx *Tx) (err error) {
		if response, err = commit(ctx, tx); err != nil {
			return err
		}
		e.batchBytes += len(response)
		return base.MarkPermanent(record.CheckSize("response", len(response), e.options.Limits.MaxPayloadBytes))
	})
	return response, err
}
