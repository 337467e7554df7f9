package adminapi

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Event is one entry of a call's timeline. Times are by the clock of the instance on which it happened.
type Event struct {
	// Kind is call, attempt, hook, child, compensation, or the Kind of a Step.
	Kind string `json:"kind"`
	Name string `json:"name"`
	// State is that of a Step or of a call.
	State string `json:"state,omitzero"`
	// StartedAt is zero if the time is not recorded. EndedAt is in the future for a sleep or a backoff.
	StartedAt time.Time `json:"started_at,omitzero"`
	EndedAt   time.Time `json:"ended_at,omitzero"`
	Attempt   int       `json:"attempt,omitzero"`
	Detail    string    `json:"detail,omitzero"`
	// CallID names an element of Trace.Children or Trace.Compensations.
	CallID base.CallID `json:"call_id,omitzero"`
}

// buildTimeline sorts only the events of the callee by time, since clocks differ between instances.
func (t *Trace) buildTimeline() (events []Event) {
	call, run := t.Caller, t.Callee
	if call != nil {
		events = append(events, Event{Kind: "call", Name: "created on " + call.Instance, StartedAt: call.CreatedAt})
	}
	if run != nil {
		events = append(events, Event{Kind: "call", Name: "received by " + run.Instance, StartedAt: run.CreatedAt})
		events = append(events, t.listWorkEvents()...)
		events = append(events, listAttemptEvents(run)...)
	}
	if call != nil && call.CancelRequested {
		events = append(events, Event{Kind: "call", Name: "cancel requested"})
	}
	for _, record := range []*Record{run, call} {
		if record == nil {
			continue
		}
		if record.State.IsFinal() {
			name := "ended on "
			if record == call && run != nil {
				name = "result received by "
			}
			events = append(events, Event{
				Kind: "call", Name: name + record.Instance, State: record.State.String(), StartedAt: record.FinishedAt, Detail: formatError(record.Error),
			})
		}
		if record.Hook != nil {
			events = append(events, Event{Kind: "hook", Name: record.Hook.Name, State: base.StatePending.String(), Detail: record.Waiting})
		}
	}
	for _, compensation := range t.Compensations {
		events = append(events, newCallEvent("compensation", compensation))
	}
	return events
}

func newCallEvent(kind string, t *Trace) Event {
	return Event{
		Kind: kind, Name: t.Method, State: t.State.String(), StartedAt: t.Caller.CreatedAt, EndedAt: t.Caller.FinishedAt,
		Detail: t.Diagnosis, CallID: t.CallID,
	}
}

// listWorkEvents merges the steps with the children. A finished run has no steps any more, but still has its children.
func (t *Trace) listWorkEvents() (events []Event) {
	childSteps := map[base.CallID]Step{}
	for _, step := range t.Callee.Steps {
		if step.Child.IsZero() {
			events = append(events, step.Event)
		}
		childSteps[step.Child] = step
	}
	for _, child := range t.Children {
		event := newCallEvent("child", child)
		if step, isSaved := childSteps[child.CallID]; isSaved {
			event.Name, event.Attempt = step.Name+": "+child.Method, step.Attempt
		}
		events = append(events, event)
	}
	slices.SortStableFunc(events, func(a, b Event) int { return a.StartedAt.Compare(b.StartedAt) })
	return events
}

// listAttemptEvents describes the latest attempt of an open run. Of earlier ones, only their steps are stored.
func listAttemptEvents(run *Record) []Event {
	if run.State.IsFinal() || run.Attempt == 0 {
		return nil
	}
	event := Event{Kind: "attempt", Name: fmt.Sprint("attempt ", run.Attempt), State: StepRunning, Detail: run.Progress}
	switch {
	case run.Suspended:
		event.State, event.Detail = "suspended", formatError(run.Error)
	case run.Error != nil:
		event.State, event.Detail = "retrying", fmt.Sprintf("failure %d in a row: %v", run.Failures, run.Error)
		event.StartedAt, event.EndedAt = run.FailedAt, run.WakeAt
	case len(run.AwaitedSignals) > 0:
		event.State, event.Detail = StepWaiting, run.DescribeAwaitedSignals()
	case !run.WakeAt.IsZero():
		event.State = StepWaiting
	}
	return []Event{event}
}

func formatError(err *base.Error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
