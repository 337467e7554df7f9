package callkernel

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CallFilter selects the calls that meet all of its conditions. A zero field is no condition.
type CallFilter struct {
	// Labels, RoutingKey and IdempotencyKey are looked up in an index. Without them, a search reads every stored call.
	Labels                     map[string]string
	RoutingKey, IdempotencyKey string
	// Method is "SERVICE.NAME".
	Method string
	States []State
	// CreatedAfter and CreatedBefore bound Status.CreatedAt.
	CreatedAfter, CreatedBefore time.Time
	// ErrorCodes selects the calls whose Status.Err has one of these codes, and ExcludedErrorCodes omits such calls.
	ErrorCodes, ExcludedErrorCodes []Code
	// Redrivable selects the failed calls that have no re-drive yet, and are not steps of a parent. It omits a compensation, and a
	// call that OnResult has made after a cancel request, if that call has an OnResult hook, which may have replaced it.
	// It also omits a call that has failed with [ErrTerminated], unless ErrorCodes has that code.
	Redrivable bool
}

func (f *CallFilter) matchesState(state State) bool {
	return (len(f.States) == 0 || slices.Contains(f.States, state)) && (!f.Redrivable || state.IsFinal() && state != StateDone)
}

func (f *CallFilter) getErrorFilter() base.ErrorFilter {
	return base.ErrorFilter{Codes: f.ErrorCodes, ExcludedCodes: f.ExcludedErrorCodes, IsForRedrive: f.Redrivable}
}

func (f *CallFilter) matchesCall(call *record.CallRecord) bool {
	return !call.Method.IsTimer() && (f.Method == "" || f.Method == call.Method.String()) && (!f.Redrivable || call.IsRedrivable()) &&
		f.getErrorFilter().Matches(call.Error) &&
		call.CreatedAt.Time().After(f.CreatedAfter) && (f.CreatedBefore.IsZero() || call.CreatedAt.Time().Before(f.CreatedBefore))
}

// FindCalls yields the stored calls of this instance that match filter, oldest first. It omits those that are made after its
// start. The sequence ends after an error. It holds no snapshot while the loop's body runs, so that can call [Kernel.Update].
func (k *Kernel) FindCalls(ctx context.Context, filter CallFilter) iter.Seq2[Status, error] {
	return k.searchCalls(ctx, &engine.CallSearch{
		Terms:         record.SearchTerms{Labels: filter.Labels, RoutingKey: filter.RoutingKey, IdempotencyKey: filter.IdempotencyKey},
		IncludesState: filter.matchesState, Matches: filter.matchesCall,
	})
}

func (k *Kernel) searchCalls(ctx context.Context, search *engine.CallSearch) iter.Seq2[Status, error] {
	return func(yield func(Status, error) bool) {
		var cursor, lastCommit base.RecordID
		err := search.Terms.Validate()
		if err == nil {
			err = k.engine.View(ctx, func(_ context.Context, tx *engine.Tx) error { return tx.ConfirmMatches(search) })
		}
		for isFirst := true; err == nil && (isFirst || cursor != 0); isFirst = false {
			var calls []engine.Call
			after := cursor
			err = k.engine.View(ctx, func(_ context.Context, tx *engine.Tx) (err error) {
				if isFirst {
					lastCommit, err = tx.ReadLastCommit()
				}
				if err == nil {
					calls, cursor, err = tx.SearchCalls(search, after, lastCommit)
				}
				return err
			})
			for index := 0; index < len(calls) && err == nil; index++ {
				if !yield(newStatus(&calls[index]), nil) {
					return
				}
			}
		}
		if err != nil {
			yield(Status{}, err)
		}
	}
}

// RedriveOptions are the options of [Tx.Redrive].
type RedriveOptions struct {
	// Force runs a long handler from its start, which repeats the children and outside effects of the failed run. It also
	// overrides the refusal of a call that was resolved, or that lost commits may have re-driven.
	Force bool
}

// Redrive adds a new call with the request and the options of the failed call id, and returns its id. The failed call stays
// failed. It has at most one re-drive: if that exists, Redrive returns its id and adds nothing.
//
// A long handler continues with the steps of the failed run. It re-drives a child that has failed or was cancelled, and
// repeats one that was compensated, once the compensations are done.
// If the hook of [Method.OnAbort] has run, it also repeats each [Do], under a new
// [Run.IdempotencyKey]. If its callee no longer has the steps, the new call fails with [ErrRedriveRefused].
//
// A deadline moves, so that the new call has as much time as the failed one had. If it cancels the new call before its handler
// starts, that call counts as failed here and in [CallFilter]. So does a compensation that its deadline has cancelled.
// Redrive returns [ErrInvalidArgument] for a call that has not failed,
// for a child whose parent has to be re-driven instead, and while the hook of [Method.OnResult] is pending, except in that hook.
//
// An ordered call joins the end of its queue. A resubmission with the idempotency key still returns the failed call. A detached
// child of a done parent is re-driven by itself. A failed call that its caller has tried to cancel needs RedriveOptions.Force.
//
// # Replay
//
// The wait for compensations includes the calls that OnAbort has submitted to other instances, and the calls and timers of their
// hooks; cancel such a timer to end it. It does not include calls that their handlers make without waiting.
//
//   - The new run inherits [Run.DisableCancel] with the steps, unless a hook has undone work of the failed run.
//   - A done child returns its result whatever the new request is, and an open detached one continues.
//   - A Do counts as an effect from its start, unless it has returned a permanent error. So does a long handler without steps.
//   - A failed or cancelled child counts as an effect if its run had one, or made a call outside steps. Calling another method in its
//     place then suspends the run, and a routing key of another instance is refused. Before it is refused because of such a child,
//     the re-drive waits until the callee reports whether the child's hooks have undone it.
//   - If the handler went on to an effect without the result of such a child, the child keeps its outcome and its id until a wait
//     re-drives it. A signal, a read of its status or a later call with its ordering key re-drives it only if the failure of its
//     parent had cancelled it. It keeps its outcome if the application has tried to cancel it, or reads its status before the last
//     effect.
//   - A saved error or choice of [Run.Select] is replayed if an effect, a received signal or a call outside steps followed it.
//   - The run is suspended if a repeated step selects a branch without a signal that was received, or if the handler reads, signals
//     or cancels the old call of a repeated child.
//
// # Refusals
//
// The new call fails with [ErrRedriveRefused], before its handler starts, in these cases. If it is a child, a wait for it fails the
// parent with the same code, so that the parent takes no fallback.
//
//   - The callee lacks the steps, or has been recovered from a backup that may have those of an earlier run.
//   - An effect that stands follows an undone step, or was saved under database format 6 or earlier by a run that is a re-drive
//     too.
//   - A compensation has failed, was cancelled or has expired.
//   - A child that has to be re-driven had started at a callee of wire version 2.
//   - Such a child can have the token of a callback, and only a part of its work is known to be undone.
//   - A short handler has replaced the long one, and an effect stands.
//
// If the new call would repeat a terminated child, and the failed call has another error, it fails with [ErrTerminated] instead.
// A re-drive of the new call repeats that child.
//
// No call is made if an operator has resolved the call, if it is a forced re-drive that never started, or if the caller has lost
// commits since. The same holds for a call with an OnResult hook if release b445def9 has moved the shard of the run that made it;
// make that call again on the new owner.
//
// Config.FailureRetention counts from the end of each run, so a re-drive that does not reach a failed child does not renew that
// child's steps.
func (tx *Tx) Redrive(_ context.Context, id CallID, options RedriveOptions) (CallID, error) {
	return tx.unwrap().Redrive(id, options.Force)
}

// RedriveResult is the outcome of [Kernel.RedriveCalls] for one call.
type RedriveResult struct {
	CallID CallID
	// Method is "SERVICE.NAME".
	Method string
	// NewCallID is the call's re-drive, unless Err is set. IsNew is false if that existed already.
	NewCallID CallID
	IsNew     bool
	// Err is the error of [Tx.Redrive].
	Err error
}

// redriveBatchSize bounds the re-drives of one transaction, so that the largest default requests fit in it.
const redriveBatchSize = 64

// RedriveCalls re-drives each call of ids, in that order and in several transactions; see [Tx.Redrive]. With an error, it returns
// the results of the transactions that have committed, and can be repeated.
func (k *Kernel) RedriveCalls(ctx context.Context, ids []CallID, options RedriveOptions) ([]RedriveResult, error) {
	results := make([]RedriveResult, len(ids))
	for start, end := 0, 0; start < len(ids); start = end {
		if err := k.Update(ctx, func(ctx context.Context, tx *Tx) error {
			for end = start; end < min(len(ids), start+redriveBatchSize); end++ {
				before, readErr := tx.GetStatus(ctx, ids[end])
				newID, err := tx.Redrive(ctx, ids[end], options)
				if GetCode(err) == CodeTransactionTooLarge {
					break
				}
				results[end] = RedriveResult{ids[end], before.Method, newID, err == nil && before.RedrivenAs.IsZero(), cmp.Or(readErr, err)}
			}
			return nil
		}); err != nil {
			return results[:start], err
		}
	}
	return results, nil
}
