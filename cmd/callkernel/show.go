package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
)

func newCallsShowCommand(c *cli) *cobra.Command {
	var withPayloads bool
	command := &cobra.Command{
		Use:   "show CALL_ID",
		Short: "Show a call as caller and callee see it, with its timeline and what it waits for",
		Long: `Show a call as caller and callee see it, with its timeline, what it waits for, and what a cancel would do. The command follows
the call to instances that are not selected.

The diagnosis covers the call's descendants, and for a refused re-drive the call that it was to repeat. It says whether each done
child was undone, or names the hook or compensation that is still open, also at another instance. It names the Do steps that have
started without a permanent error, and says whether OnAbort has undone them. A call is "without an effect" only if no long handler
has started. Of a long handler, the kernel knows only that "no step has left an effect".

The timeline has the latest 200 steps, up to 100 children per run, and the calls of OnCompensate and OnAbort. A finished call keeps
only its children and compensations, but a failed run also has its steps for a re-drive, and a cancelled one its last 20 Do steps.
Of failed attempts, the count and the latest error are kept. A hook that makes no call leaves no entry. Times are by each instance's clock.`,
		Args: cobra.ExactArgs(1),
		RunE: c.runQuery(func(ctx context.Context, s *session, args []string) error {
			id, err := parseCallID(args[0])
			if err != nil {
				return err
			}
			trace, err := s.known.TraceCall(ctx, s.selected, id, withPayloads)
			if err != nil {
				return err
			}
			return s.printResult(trace, func(p *printer) { printTrace(p, trace) })
		}),
	}
	command.Flags().BoolVar(&withPayloads, "payloads", false, "also print the request, the response and the metadata")
	return command
}

func printTrace(p *printer, trace *adminapi.Trace) {
	p.printLine("%s %s is %s", trace.Method, trace.CallID, trace.State)
	p.printLine("  %s", trace.Diagnosis)
	printRecord(p, "Caller", trace.Caller)
	printRecord(p, "Callee", trace.Callee)
	if trace.Note != "" {
		p.printLine("")
		p.printLine("Note: %s", trace.Note)
	}
	p.printLine("")
	p.printLine("Timeline")
	printTimeline(p, trace)
	if advice := trace.Cancel; advice != nil {
		p.printLine("")
		if advice.IsPossible {
			p.printLine("If you cancel it")
		} else {
			p.printLine("It cannot be cancelled")
		}
		for _, consequence := range advice.Consequences {
			p.printLine("  %s", consequence)
		}
	}
}

func printRecord(p *printer, side string, record *adminapi.Record) {
	if record == nil {
		return
	}
	p.printLine("")
	p.printLine("%s %s", side, record.Instance)
	printField(p, "state", record.State)
	printField(p, "reason", record.Waiting)
	printField(p, "parent", record.Parent)
	printField(p, "compensates", record.Compensates)
	printField(p, "re-drives", record.Redrives)
	printField(p, "re-driven as", record.RedrivenAs)
	printField(p, "routing key", record.RoutingKey)
	printField(p, "idempotency key", record.IdempotencyKey)
	printField(p, "priority", record.Priority)
	printField(p, "fairness key", record.FairnessKey)
	for _, name := range slices.Sorted(maps.Keys(record.Labels)) {
		printField(p, "label", name+"="+record.Labels[name])
	}
	printField(p, "created", formatTime(record.CreatedAt)+" ("+formatAge(record.CreatedAt)+" ago)")
	printField(p, "finished", formatTime(record.FinishedAt))
	printField(p, "deadline", formatTime(record.Deadline))
	printField(p, "attempt", record.Attempt)
	printField(p, "progress", record.Progress)
	printField(p, "cancel requested", record.CancelRequested)
	printField(p, "cancel disabled", record.CancelDisabled)
	printField(p, "error", record.Error)
	for _, key := range slices.Sorted(maps.Keys(record.Metadata)) {
		printField(p, "metadata", key+"="+record.Metadata[key])
	}
	printField(p, "request", formatPayload(record.Request))
	printField(p, "response", formatPayload(record.Response))
}

// printField omits a zero value.
func printField[T comparable](p *printer, label string, value T) {
	if value != *new(T) {
		p.printRow("  "+label, value)
	}
}

func printTimeline(p *printer, trace *adminapi.Trace) {
	if trace.Callee != nil && trace.Callee.StepsTruncated {
		p.printLine("  Earlier steps are not shown.")
	}
	calls := slices.Concat(trace.Children, trace.Compensations)
	for _, event := range trace.Timeline {
		name := event.Name
		if event.Attempt > 1 {
			name += fmt.Sprintf(" (attempt %d)", event.Attempt)
		}
		var id string
		index := slices.IndexFunc(calls, func(call *adminapi.Trace) bool { return call.CallID == event.CallID })
		if index >= 0 {
			id = event.CallID.String()
		}
		p.printRow("  "+cmp.Or(formatTime(event.StartedAt), "-"), event.Kind, name, event.State, formatSpan(event), id, truncateCell(event.Detail))
		if index >= 0 {
			printDescendants(p, calls[index], "  ")
		}
	}
	printTruncation(p, trace, "")
}

func formatSpan(event adminapi.Event) string {
	if event.StartedAt.IsZero() || event.EndedAt.IsZero() {
		return ""
	}
	return event.EndedAt.Sub(event.StartedAt).Round(time.Millisecond).String()
}

func printDescendants(p *printer, trace *adminapi.Trace, indent string) {
	for index, call := range slices.Concat(trace.Children, trace.Compensations) {
		kind := "child"
		if index >= len(trace.Children) {
			kind = "compensation"
		}
		span := formatSpan(adminapi.Event{StartedAt: call.Caller.CreatedAt, EndedAt: call.Caller.FinishedAt})
		p.printRow("  "+formatTime(call.Caller.CreatedAt), indent+kind, call.Method, call.State, span, call.CallID, truncateCell(call.Diagnosis))
		printDescendants(p, call, indent+"  ")
	}
	printTruncation(p, trace, indent)
}

func printTruncation(p *printer, trace *adminapi.Trace, indent string) {
	if trace.Callee != nil && trace.Callee.ChildrenTruncated {
		p.printRow("  ...", indent+"child", "", "", "", "", "there may be more children")
	}
}
