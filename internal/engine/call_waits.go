package engine

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// SlotPolicy says what happens to the concurrency slot of an attempt that waits.
type SlotPolicy int

const (
	// ReleaseSlot always releases it.
	ReleaseSlot SlotPolicy = iota
	// MayKeepSlot sets protocol.CallWait.MayKeepSlot.
	MayKeepSlot
)

// IsInAttempt reports whether ctx belongs to an attempt.
func IsInAttempt(ctx context.Context) bool { return ctx.Value(runContextKey{}) != nil }

// IsWaitOfAttempt reports whether WaitInAttempt would find an attempt.
func IsWaitOfAttempt(ctx context.Context) bool { return IsInAttempt(ctx) || findGoroutineRun() != nil }

// WaitInAttempt runs waitForCall, which waits until the call id of the instance owner satisfies condition. If ctx belongs to an attempt,
// policy applies to its concurrency slot meanwhile, and its machine learns that the run depends on the call. With another context on a
// handler's goroutine, only the latter holds.
func WaitInAttempt(
	ctx context.Context, owner string, id base.CallID, condition record.WaitCondition, policy SlotPolicy, waitForCall func() error,
) error {
	run, hasAttemptContext := ctx.Value(runContextKey{}).(*Run)
	if !hasAttemptContext {
		run = findGoroutineRun()
	}
	if run == nil || CheckOutsideTransaction(ctx) != nil || run.engine.checkOutsideTransaction(ctx) != nil {
		return waitForCall()
	}
	e := run.engine
	hasSlot := e.scheduler.NewSignal()
	// The handler can abandon a wait that has a deadline or a cancel function, or that another goroutine performs.
	isOptional := ctx.Done() != run.ctx.Done() && (hasAttemptContext || ctx.Done() != nil) || !attemptMark.isOnStack()
	wait := &protocol.CallWait{Attempt: run.attempt, Call: id, IsOptional: isOptional, MayKeepSlot: policy == MayKeepSlot, Resume: hasSlot.Notify}
	wait.IgnoresSlot, wait.Method = !hasAttemptContext, condition.Method
	if condition.Kind == record.WaitForRevision {
		wait.MinRevision, wait.IsOptional = condition.MinRevision, isOptional || condition.MinRevision == 0
	}
	if owner != e.options.Self.Name {
		wait.Owner = owner
	}
	e.post(attemptNotice{func() { e.machine.BeginWait(wait) }})
	err := waitForCall()
	e.post(attemptNotice{func() { e.machine.EndWait(wait) }})
	if hasAttemptContext {
		_ = hasSlot.Wait(run.ctx) // An attempt that has ended needs no slot.
	}
	// That fails only once the attempt has ended, whose cause must not pass for the outcome of the call.
	if run.renewPermit() != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	if !hasAttemptContext {
		return run.replaceRefusal(id, err)
	}
	return run.noteChildEnd(id, run.suspendOnMismatch(err))
}
