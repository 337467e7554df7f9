package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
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
}

// TraceCall finds a call among candidates, and follows it and its children through the fleet.
func (f Fleet) TraceCall(ctx context.Context, candidates Fleet, id base.CallID, withPayloads bool) (*Trace, error) {
	walker := &tracer{fleet: f}
	call, callErr := candidates.FindRecord(ctx, Lookup{CallID: id, WithPayloads: withPayloads})
	if callErr == nil {
		return walker.traceFromCall(ctx, &call), nil
	}
	run, err := candidates.FindRecord(ctx, Lookup{CallID: id, Run: true, WithPayloads: withPayloads})
	if err != nil {
		return nil, callErr
	}
	return walker.completeTrace(ctx, &Trace{Callee: &run, Note: "the record of caller " + run.Peer + " is not available"}), nil
}

type tracer struct {
	fleet       Fleet
	lookupCount atomic.Int64
}

func (t *tracer) traceFromCall(ctx context.Context, call *Record) *Trace {
	trace := &Trace{Caller: call}
	if call.Bound {
		trace.Callee, trace.Note = t.findRun(ctx, call)
	}
	return t.completeTrace(ctx, trace)
}

// findRun returns the run of a bound call, or a note that says why there is none.
func (t *tracer) findRun(ctx context.Context, call *Record) (_ *Record, note string) {
	callee, ok := t.fleet.GetTarget(call.Peer)
	if !ok || t.lookupCount.Add(1) > maxTraceLookups {
		return nil, fmt.Sprintf("%s was not asked; run 'callkernel calls show %s' with --directory", call.Peer, call.CallID)
	}
	run, err := callee.Inspector.FindRecord(ctx, Lookup{CallID: call.CallID, Run: true, RunID: call.RunID})
	switch code := base.GetCode(err); {
	case err == nil:
		return &run, ""
	case code == base.CodeUnknownCall || code == base.CodeExpired:
		return nil, call.Peer + " has no record of the call"
	default:
		return nil, fmt.Sprintf("the admin API of %s gave no answer: %v", call.Peer, err)
	}
}

func (t *tracer) completeTrace(ctx context.Context, trace *Trace) *Trace {
	if run := trace.Callee; run != nil && len(run.Children) > 0 {
		trace.Children = make([]*Trace, len(run.Children))
		var group sync.WaitGroup
		for index := range run.Children {
			group.Go(func() { trace.Children[index] = t.traceFromCall(ctx, &run.Children[index]) })
		}
		group.Wait()
		run.Children = nil
	}
	record := cmp.Or(trace.Caller, trace.Callee)
	trace.CallID, trace.Method, trace.State = record.CallID, record.Method, record.State
	trace.Diagnosis = trace.diagnoseCall()
	return trace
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
	}
	return t.diagnoseOutcome()
}

// diagnoseOutcome claims an effect only if the callee has shown the run that committed it.
func (t *Trace) diagnoseOutcome() string {
	call, run := t.Caller, t.Callee
	hasEffect := run != nil && run.State == base.StateDone
	switch err := cmp.Or(call, run).Error; {
	case t.State != base.StateDone && hasEffect:
		return fmt.Sprintf("%s has an effect of it nevertheless, because it ran on a database that had lost commits", run.Instance)
	case err != nil:
		return "finished without an effect: " + err.Error()
	case hasEffect || call.Kind == KindTimer:
		return "finished, with its effect committed once"
	case run != nil:
		return fmt.Sprintf("its effect is missing: %s has lost the commit that finished it", run.Instance)
	default:
		return "finished, but no record of its effect was found: the callee was not reached, its retention has ended, or it has lost commits"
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
