package engine

import (
	"cmp"
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/replay"
)

// StartAttempt implements protocol.Host.
func (h machineHost) StartAttempt(attempt *protocol.Attempt, job protocol.Job) {
	request, err := h.loadRequest(job.Run)
	if err != nil {
		return // release stops the engine.
	}
	var function LongHandler
	switch registered := job.Function.(type) {
	case LongHandler:
		function = registered
	case AbortHook:
		function = LongHandler(registered)
	}
	h.attemptCount++
	run := &Run{engine: h.Engine, attempt: attempt, number: h.attemptCount, record: *job.Run, root: h.newJobContext(job)}
	run.ctx, run.cancel = context.WithCancelCause(context.WithValue(run.root, runContextKey{}, run))
	h.attempts[attempt] = run
	var steps []record.Step
	var epoch base.Epoch
	build := GetBuild(&h.options.Environment)
	if job.Function.Kind() == protocol.LongHandler {
		if steps, epoch = h.machine.ListSteps(attempt, build); h.store.Err() != nil {
			return // release stops the engine.
		}
	}
	h.scheduler.Go(func() {
		run.history = replay.NewHistory(steps, epoch, build, (*historyHost)(run))
		steps = nil
		run.execute(run.ctx, function, request)
	})
}

type runContextKey struct{}

// WaitForOutcome is WaitForCall within WaitInAttempt, for a wait that lasts until the call has finished.
func (e *Engine) WaitForOutcome(
	ctx context.Context, id base.CallID, payloads Payloads, condition record.WaitCondition, read func(*Call) error,
) error {
	return WaitInAttempt(ctx, e.options.Self.Name, id, condition, ReleaseSlot, func() error {
		return e.WaitForCall(ctx, id, payloads, condition, read)
	})
}

// WaitForChange is WaitForOutcome for a wait after which the handler can stop following the call.
func (e *Engine) WaitForChange(
	ctx context.Context, id base.CallID, payloads Payloads, condition record.WaitCondition, read func(*Call) error,
) error {
	return WaitInAttempt(ctx, e.options.Self.Name, id, condition, ReleaseSlot, func() error {
		return e.WaitForCall(ctx, id, payloads, condition, read)
	})
}

// ResumeAttempt implements protocol.Host.
func (h machineHost) ResumeAttempt(attempt *protocol.Attempt) { h.attempts[attempt].resume(nil) }

// EndAttempt implements protocol.Host.
func (h machineHost) EndAttempt(attempt *protocol.Attempt, cause error) {
	h.attempts[attempt].end(cause)
}

func (r *Run) end(cause error) {
	r.cancel(cause)
	r.resume(cause)
}

func (r *Run) resume(err error) {
	op, read := r.parkedOperation, r.readOnResume
	if op == nil {
		return
	}
	r.parkedOperation, r.readOnResume = nil, nil
	if err == nil && read != nil {
		err = read()
	}
	op.complete(err)
}

// execute is the task of an attempt.
func (r *Run) execute(ctx context.Context, function LongHandler, request []byte) {
	e := r.engine
	ctx, endExecution := e.interceptExecution(ctx, r.root)
	var commit CommitFunc
	var err error = errFunctionExited
	var failure handlerFailure
	defer func() {
		if name := r.childToRepeat.Swap(&noStepName); name != nil {
			endExecution(r.commitRepetition(*name))
		} else {
			endExecution(r.commitOutcome(ctx, commit, err, failure))
		}
		r.cancel(context.Canceled)
		e.post(notice(func() {
			delete(e.attempts, r.attempt)
			e.machine.ReleaseAttempt(r.attempt)
		}))
	}()
	defer e.recoverPanic(&err)
	markAttemptStack(func() { commit, err = function(ctx, r, request) })
	r.history.NoteReturn()
	failure, err = r.checkOutcome(inspectError(err))
}

// commitOutcome commits the effect or the error of the attempt, unless that is fenced. failure has the
// errors that functionErr passes on.
func (r *Run) commitOutcome(ctx context.Context, commit CommitFunc, functionErr error, failure handlerFailure) error {
	e := r.engine
	for {
		var outcome error
		err := r.apply(context.Background(), func() error {
			var response []byte
			outcome = functionErr
			if outcome == nil {
				response, outcome = e.runCommitFunc(ctx, func(ctx context.Context, tx *Tx) ([]byte, error) {
					response, err := commit(ctx, tx)
					if mismatch := r.mismatch.Load(); mismatch != nil {
						return nil, *mismatch
					}
					return response, err
				})
			}
			r.finishAttempt(response, outcome, failure)
			return nil
		})
		if code := base.GetCode(err); code != base.CodeTransactionAborted && code != base.CodeTransactionTooLarge && !errors.Is(err, errFunctionExited) {
			return cmp.Or(err, outcome)
		}
		functionErr = cmp.Or(outcome, err)
	}
}
