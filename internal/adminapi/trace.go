package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxTraceLookups bounds the runs that one trace looks up. Further calls show the caller's side only.
const maxTraceLookups = 200

// Trace is a call as both sides see it, with its descendants.
type Trace struct {
	CallID base.CallID `json:"call_id"`
	Method string      `json:"method"`
	State  base.State  `json:"state"`
	// Diagnosis says where the call is and why it has not finished, or how it ended.
	Diagnosis string `json:"diagnosis"`
	// At least one of Caller and Callee is set. Note says why the other is not.
	Caller   *Record  `json:"caller,omitzero"`
	Callee   *Record  `json:"callee,omitzero"`
	Note     string   `json:"note,omitzero"`
	Children []*Trace `json:"children,omitzero"`
	// Compensations are the calls that undo this one.
	Compensations []*Trace `json:"compensations,omitzero"`
	// NeedsAttention says that a handler or a hook keeps failing, or that an effect which should be undone may remain.
	NeedsAttention bool `json:"needs_attention,omitzero"`
	// Only the root has the remaining fields, and Cancel only while it is open.
	Timeline []Event       `json:"timeline,omitzero"`
	Cancel   *CancelAdvice `json:"cancel,omitzero"`
	// Termination has the consequences of terminating the run, while that is open.
	Termination []string `json:"termination,omitzero"`

	// isCalleeUnknown says that Callee is nil although the callee may have a run.
	isCalleeUnknown bool
	// isRunDeleted says that the call has had an attempt, of which the callee has no record any more.
	isRunDeleted bool
	// redriven is the call that a failed or cancelled re-drive was to repeat, if its handler has not started. Its effects may stand.
	redriven *Trace
	// submittedCallErr says why a call that OnAbort has submitted may be missing from Compensations.
	submittedCallErr error
}

// IsCalleeUnknown reports whether Callee is nil although the callee may have a run.
func (t *Trace) IsCalleeUnknown() bool { return t.isCalleeUnknown }

// TraceCall finds a call among candidates, and follows it and its children through the fleet.
func (f Fleet) TraceCall(ctx context.Context, candidates Fleet, id base.CallID, withPayloads bool) (*Trace, error) {
	trace, err := (&tracer{fleet: f}).traceFromID(ctx, candidates, id, withPayloads)
	if err == nil {
		trace.Timeline, trace.Cancel, trace.Termination = trace.buildTimeline(), trace.adviseCancel(), trace.adviseTermination()
	}
	return trace, err
}

func (t *tracer) traceFromID(ctx context.Context, candidates Fleet, id base.CallID, withPayloads bool) (*Trace, error) {
	call, callErr := candidates.FindRecord(ctx, Lookup{CallID: id, WithPayloads: withPayloads})
	if callErr == nil {
		return t.traceFromCall(ctx, &call), nil
	}
	run, err := candidates.FindRecord(ctx, Lookup{CallID: id, Run: true, WithPayloads: withPayloads})
	if err != nil {
		return nil, callErr
	}
	return t.completeTrace(ctx, &Trace{Callee: &run, Note: "the record of caller " + run.Peer + " is not available"}), nil
}

type tracer struct {
	fleet       Fleet
	lookupCount atomic.Int64
}

func (t *tracer) traceFromCall(ctx context.Context, call *Record) *Trace {
	trace := &Trace{Caller: call}
	if call.Bound {
		t.findRun(ctx, trace)
	}
	return t.completeTrace(ctx, trace)
}

// findRun sets the run of a bound call, or a note that says why there is none.
func (t *tracer) findRun(ctx context.Context, trace *Trace) {
	call := trace.Caller
	callee, ok := t.fleet.GetTarget(call.Peer)
	if !ok || t.lookupCount.Add(1) > maxTraceLookups {
		trace.isCalleeUnknown = true
		trace.Note = fmt.Sprintf("%s was not asked; run 'callkernel calls show %s' with --directory", call.Peer, call.CallID)
		return
	}
	run, err := callee.Inspector.FindRecord(ctx, Lookup{CallID: call.CallID, Run: true, RunID: call.RunID})
	switch code := base.GetCode(err); {
	case err == nil:
		trace.Callee = &run
	case code == base.CodeUnknownCall || code == base.CodeExpired:
		trace.isRunDeleted, trace.Note = call.Attempt > 0, call.Peer+" has no record of the call"
	default:
		trace.isCalleeUnknown, trace.Note = true, fmt.Sprintf("the admin API of %s gave no answer: %v", call.Peer, err)
	}
}

func (t *tracer) completeTrace(ctx context.Context, trace *Trace) *Trace {
	traceCalls := func(calls []Record) []*Trace {
		if len(calls) == 0 {
			return nil
		}
		return mapConcurrently(calls, func(call Record) *Trace { return t.traceFromCall(ctx, &call) })
	}
	var compensations []Record
	for _, record := range []*Record{trace.Callee, trace.Caller} {
		if record != nil {
			compensations, record.Compensations = append(compensations, record.Compensations...), nil
			trace.NeedsAttention = trace.NeedsAttention || record.Hook != nil && record.Hook.Error != nil || record.Suspended || record.Retrying
		}
	}
	if run := trace.Callee; run != nil {
		trace.Children, run.Children = traceCalls(run.Children), nil
		submitted, err := t.findSubmittedCalls(ctx, run)
		compensations, trace.submittedCallErr = append(compensations, submitted...), err
	}
	trace.Compensations = traceCalls(t.addRedrives(ctx, compensations))
	record := cmp.Or(trace.Caller, trace.Callee)
	trace.CallID, trace.Method, trace.State = record.CallID, record.Method, record.State
	if trace.isUnstartedRedrive() && trace.State.IsFinal() {
		trace.redriven = t.traceRedrivenCall(ctx, trace.Caller)
	}
	trace.Diagnosis = trace.diagnoseCall()
	if call := trace.Caller; trace.Callee == nil && call.State == base.StatePending && call.Kind == KindCall && !trace.isCalleeUnknown {
		if clause := t.describeCalleeDelay(ctx, call); clause != "" {
			trace.Diagnosis += "; " + clause
		}
	}
	return trace
}

func (t *Trace) isUnstartedRedrive() bool {
	return t.Caller != nil && !t.Caller.Redrives.IsZero() && t.Caller.Attempt == 0 && (t.Callee == nil || t.Callee.Attempt == 0) &&
		t.State != base.StateDone
}

// traceRedrivenCall returns the trace of the call that redrive repeats, or nil if that is not found.
func (t *tracer) traceRedrivenCall(ctx context.Context, redrive *Record) *Trace {
	caller, hasCaller := t.fleet.GetTarget(redrive.Instance)
	if !hasCaller || t.lookupCount.Add(1) > maxTraceLookups {
		return nil
	}
	call, err := caller.Inspector.FindRecord(ctx, Lookup{CallID: redrive.Redrives})
	if err != nil {
		return nil
	}
	return t.traceFromCall(ctx, &call)
}

// addRedrives returns each of calls once, followed by those of its re-drives that are found.
func (t *tracer) addRedrives(ctx context.Context, calls []Record) (chains []Record) {
	isListed := map[base.CallID]bool{}
	addCall := func(call Record) {
		if !isListed[call.CallID] {
			isListed[call.CallID], chains = true, append(chains, call)
		}
	}
	for _, call := range calls {
		addCall(call)
		if caller, hasCaller := t.fleet.GetTarget(call.Instance); hasCaller {
			for redrive, err := range caller.ScanRedrives(ctx, call) {
				if err == nil { // addCompensations reports a missing one.
					addCall(redrive)
				}
			}
		}
	}
	return chains
}

// findSubmittedCalls returns the calls that the OnAbort hook of run has submitted to other instances, and an unsettled call of their
// hooks. A cancelled run does not keep their ids, so each instance of its service is asked for one that is not done.
func (t *tracer) findSubmittedCalls(ctx context.Context, run *Record) (calls []Record, err error) {
	for _, id := range run.SubmittedCalls {
		call, err := t.fleet.FindRecord(ctx, Lookup{CallID: id})
		if err != nil {
			return calls, err
		}
		calls = append(calls, call)
	}
	if len(calls) == 0 && (run.State != base.StateCancelled || run.Attempt == 0) {
		return nil, nil
	}
	callee, _ := t.fleet.GetTarget(run.Instance)
	siblings := slices.DeleteFunc(slices.Clone(t.fleet), func(target Target) bool {
		hasCall := slices.ContainsFunc(calls, func(call Record) bool { return call.Instance == target.Name })
		return target.Service != callee.Service || target.Name == run.Instance || len(calls) > 0 && !hasCall
	})
	for _, reply := range Broadcast(siblings, func(target Target) (Record, error) {
		return target.Inspector.FindRecord(ctx, Lookup{CallID: run.CallID, Compensation: true})
	}) {
		switch {
		case reply.Error == nil:
			calls = append(calls, reply.Result)
		case reply.Error.Code != base.CodeUnknownCall:
			err = fmt.Errorf("%s: %w", reply.Instance, reply.Error)
		}
	}
	return calls, err
}

// diagnoseCall prefers the side that has to act next.
func (t *Trace) diagnoseCall() string {
	call, run := t.Caller, t.Callee
	lacksRunState := run == nil || run.Inconclusive
	switch {
	case call == nil && run.Inconclusive:
		return fmt.Sprintf("only %s knows the state of the call; %s reports %v", run.Peer, run.Instance, run.Error)
	case call != nil && call.Waiting != "" && (lacksRunState || call.State == base.StateInDoubt || call.State.IsFinal()):
		return call.Waiting
	case run != nil && !run.State.IsFinal() && t.State.IsFinal():
		return fmt.Sprintf("%s has lost the commit that finished it, and runs it again", run.Instance)
	case run != nil && !run.State.IsFinal():
		return t.diagnoseOpenRun()
	case !t.State.IsFinal():
		return fmt.Sprintf("%s has ended it as %s, but %s lacks the result: %s", run.Instance, run.State, call.Instance, call.Waiting)
	case run != nil && run.Waiting != "":
		return run.Waiting
	case cmp.Or(call, run).Purged:
		return t.State.String() + ", and purged: its payloads and steps are erased"
	}
	return t.diagnoseOutcome()
}

// diagnoseOutcome claims an effect only if the callee has shown the run that committed it, and claims that there is
// none only if no descendant has one. It sets NeedsAttention if an effect is not undone.
func (t *Trace) diagnoseOutcome() (diagnosis string) {
	call, run := t.Caller, t.Callee
	hasEffect := run != nil && run.State == base.StateDone
	switch err := cmp.Or(call, run).Error; {
	case t.State != base.StateDone && hasEffect:
		return fmt.Sprintf("%s has an effect of it nevertheless, because it ran on a database that had lost commits", run.Instance)
	case err != nil:
		diagnosis, t.NeedsAttention = t.diagnoseAbort(err)
		return diagnosis
	case len(t.Compensations) > 0:
		diagnosis, t.NeedsAttention = t.diagnoseCompensations()
		return diagnosis
	case hasEffect || call.Kind == KindTimer:
		return "finished, with its effect committed once"
	case run != nil:
		return fmt.Sprintf("its effect is missing: %s has lost the commit that finished it", run.Instance)
	case t.isCalleeUnknown:
		return "finished, according to its caller; " + t.Note
	default:
		return fmt.Sprintf("finished, but no record of its effect was found: its retention at %s has ended, or that has lost commits", call.Peer)
	}
}

func (t *Trace) diagnoseOpenRun() string {
	run := t.Callee
	if t.Caller != nil && t.Caller.CancelRequested && !run.CancelRequested {
		return t.Caller.Waiting
	}
	index := slices.IndexFunc(t.Children, func(child *Trace) bool { return !child.State.IsFinal() && !child.Caller.Detached })
	if index < 0 || !run.WakeAt.IsZero() {
		return run.Waiting
	}
	child := t.Children[index]
	return fmt.Sprintf("%s; its child %s (%s) is open: %s", run.Waiting, child.Method, child.CallID, child.Diagnosis)
}
