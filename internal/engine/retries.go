package engine

import (
	"cmp"
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/replay"
)

// stalledFailureCount is the number of failed attempts without a new step after which each error that the handler returns is retried,
// and a run without a retry limit is suspended if it returns none. A run with the default limit fails before.
const stalledFailureCount = 12

func (r *Run) isStalled() bool { return r.record.Execution.Failures >= stalledFailureCount }

// handlerFailure is what an attempt knows when its handler returns an error. The writer reads it.
type handlerFailure struct {
	retries  replay.Retries
	children map[string]childState
}

// finishAttempt records the outcome of the attempt, and the operations that the next attempt or a re-drive repeats. It runs on the writer.
func (r *Run) finishAttempt(response []byte, handlerErr error, failure handlerFailure) {
	machine := r.engine.machine
	if handlerErr == nil {
		machine.FinishAttempt(r.attempt, response, nil)
		return
	}
	mayHaveEffect := func(key record.StepKey) bool {
		if key.Kind != record.ChildStep {
			return true
		}
		stored, err := machine.ReadCall(&protocol.Draft{}, failure.children[key.Name].id)
		return err != nil || stored.MayHaveEffect()
	}
	var fallback string
	retries, isFinal := failure.retries, r.attempt.IsFinalError(handlerErr)
	if isFinal {
		retries, fallback = retries.PlanRedrive(func(name string) bool { return r.isUnfinished(failure.children[name]) })
		r.warnOfFallback(fallback, "a re-drive will continue an unfinished child instead of retrying the errors before it; "+
			"Run.DeclareRemovedStep exempts a child that is no fallback")
	}
	r.warnOfFallback(retries.HandledStep, "a step is not retried, because a call outside steps followed its error; wrap that error with %w to retry it")
	if !r.isStalled() {
		retries, fallback = retries.KeepHandledErrors(mayHaveEffect)
		r.warnOfFallback(fallback, "the errors before a step that may be their fallback are not retried while the handler also returns a later error; "+
			"Run.DeclareAddedStep exempts a failed step that has no fallback")
	}
	if deferred, found := retries.SelectDeferredRetries(); found && !base.IsMismatch(handlerErr) {
		_, errorPath := deferred.SplitEffects()
		machine.RetryDeferredErrors(r.attempt, deferred.ListSteps(), errorPath)
		return
	}
	if isFinal {
		retries = retries.KeepErrorsAfterUndoneSteps(mayHaveEffect, func(key record.StepKey) bool { return machine.MayUndoStep(r.attempt, key) })
		replayedPath, _ := retries.SplitEffects()
		machine.DeferRetries(r.attempt, retries.ListDeferredErrors())
		machine.NoteReplayedPath(r.attempt, append(retries.ListErrorsBeforeUnsavedWork(), replayedPath...))
	}
	for _, step := range retries.ListSteps() {
		machine.SaveStep(r.attempt, step)
	}
	if r.isStalled() && !isFinal && !base.IsMismatch(handlerErr) && !r.attempt.HasRetryLimit() {
		handlerErr = cmp.Or(retries.NewStallError(), handlerErr)
	}
	machine.FinishAttempt(r.attempt, nil, handlerErr)
}

func (r *Run) warnOfFallback(stepName, message string) {
	if stepName != "" {
		r.engine.machine.Warn(message, "method", r.record.Method.String(), "call", r.record.CallID, "step", stepName)
	}
}

// NoteUnsavedWork must precede the commit of a call with ctx, which may belong to a long handler.
func NoteUnsavedWork(ctx context.Context) {
	if run, ok := ctx.Value(runContextKey{}).(*Run); ok && !run.inStep.Load() {
		run.history.NoteUnsavedWork()
	}
}

// noteReplayedStep commits that saved, which may be nil, does not depend on the error that preceded it, if this attempt shows that.
func (r *Run) noteReplayedStep(ctx context.Context, saved *replay.SavedStep) error {
	if saved == nil || !r.history.HasLeftErrorPath(saved) {
		return nil
	}
	return r.apply(context.WithoutCancel(ctx), func() error {
		r.engine.machine.NoteReplayedPath(r.attempt, []record.StepKey{saved.StepKey})
		return nil
	})
}
