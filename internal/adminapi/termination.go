package adminapi

import (
	"context"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const terminateRoute = "POST /api/v1/terminate"

// TerminateRequest fails one open run at its callee.
type TerminateRequest base.TerminateRequest

func (r *TerminateRequest) setOperator(name string) { r.Operator = name }

// TerminateOutcome is what a TerminateRequest has found.
type TerminateOutcome string

// The outcomes of a TerminateRequest.
const (
	// Terminated is also the outcome of a repeated request.
	Terminated               TerminateOutcome = "terminated"
	TerminateAlreadyFinished TerminateOutcome = "already_finished"
	// TerminateDryRun is an open run that a dry run selected.
	TerminateDryRun TerminateOutcome = "dry_run"
)

// TerminateResult has the outcome, and the state of the run after it.
type TerminateResult struct {
	Outcome TerminateOutcome `json:"outcome"`
	State   base.State       `json:"state"`
}

// NewTerminateResult returns the result for a record that has a final state.
func NewTerminateResult(finished *Record) TerminateResult {
	if finished.State == base.StateFailed && finished.Error != nil && finished.Error.Code == base.CodeTerminated {
		return TerminateResult{Terminated, finished.State}
	}
	return TerminateResult{TerminateAlreadyFinished, finished.State}
}

// TerminateRun implements Controller.
func (c *Client) TerminateRun(ctx context.Context, request TerminateRequest) (TerminateResult, error) {
	return sendRequest[TerminateResult](ctx, c, terminateRoute, request)
}

// adviseTermination returns the consequences of a termination as full sentences, or nil if no open run is known.
func (t *Trace) adviseTermination() (consequences []string) {
	run := t.Callee
	if run == nil || run.State.IsFinal() {
		return nil
	}
	consequences = append(consequences, fmt.Sprintf("%s stops the handler, fails the call with the code %s, and runs its OnAbort hook, if it has one.",
		run.Instance, base.CodeTerminated))
	if run.CancelDisabled {
		consequences = append(consequences, "The handler has called DisableCancel, so its hooks may not expect to undo its work.")
	}
	if run.IsCompensation {
		consequences = append(consequences, "This call is part of a compensation. The effect that it undoes stays until you re-drive it.")
	}
	return append(consequences, t.listAbortConsequences()...)
}

// HasOpenWork reports whether a call, a run or a hook of t or its attached descendants has yet to finish.
func (t *Trace) HasOpenWork() bool {
	for _, record := range []*Record{t.Caller, t.Callee} {
		if record != nil && (!record.State.IsFinal() || record.Hook != nil) {
			return true
		}
	}
	for _, child := range t.Children {
		if !child.Caller.Detached && child.HasOpenWork() {
			return true
		}
	}
	for _, compensation := range t.Compensations {
		if compensation.HasOpenWork() {
			return true
		}
	}
	return false
}
