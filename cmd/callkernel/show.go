package main

import (
	"context"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
)

func newCallsShowCommand(c *cli) *cobra.Command {
	var withPayloads bool
	command := &cobra.Command{
		Use:   "show CALL_ID",
		Short: "Show a call as caller and callee see it, with its children and what it waits for",
		Args:  cobra.ExactArgs(1),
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
	if trace.Callee != nil && (len(trace.Children) > 0 || trace.Callee.ChildrenTruncated) {
		p.printLine("")
		p.printLine("Children")
		printChildren(p, trace, "  ")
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

func printChildren(p *printer, trace *adminapi.Trace, indent string) {
	for _, child := range trace.Children {
		p.printRow(indent+child.CallID.String(), child.Method, child.State, child.Caller.Peer, truncateCell(child.Diagnosis))
		printChildren(p, child, indent+"  ")
	}
	if trace.Callee != nil && trace.Callee.ChildrenTruncated {
		p.printRow(indent+"...", "", "", "", "there may be more children")
	}
}
