package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

type redriveFlags struct {
	filterFlags

	isDryRun, isConfirmed, isForced bool
}

func newRedriveCommand(c *cli) *cobra.Command {
	flags := redriveFlags{filterFlags: filterFlags{stateNames: []string{"failed", "cancelled"}}} // An expired re-drive is cancelled.
	command := &cobra.Command{
		Use:   "redrive [CALL_ID... | -]",
		Short: "Retry failed calls as new calls, by id or by filter",
		Long: `Retry failed calls as new calls, by id or by filter. A long handler keeps the steps and children whose effect
still stands. A call is re-driven at most once, so the command can be repeated. A filter needs --dry-run or --yes.
It skips a compensation that has an OnResult hook, which may have replaced it. Only an id re-drives one.
It skips terminated calls unless it has --error-code terminated. A re-drive that would repeat a terminated child
fails with that code first, unless the failed call had it.`,
		Example: "  callkernel redrive 9f3c0a1b5d7e2f48-1207\n  callkernel redrive --service booking --label customer=acme --newer-than 6h --yes\n" +
			"  callkernel redrive --method payments.charge --exclude-error-code card_declined --yes",
		Args: flags.validateArgs,
		RunE: c.runChange(flags.redriveCalls),
	}
	flags.registerConditionFlags(command)
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "print the selected calls and change nothing")
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "confirm a re-drive by filter")
	command.Flags().BoolVar(&flags.isForced, "force", false, "run long handlers from the start, which repeats their finished children")
	return command
}

func (f *redriveFlags) validateArgs(command *cobra.Command, args []string) error {
	return bulkChange{verb: "re-drive", filterExample: "--label or --method"}.
		validateSelection(command, args, f.filter.MaxAge, f.isDryRun || f.isConfirmed)
}

// redriveCalls selects all calls of an instance before it re-drives any, since a new call that fails would match too.
func (f *redriveFlags) redriveCalls(ctx context.Context, s *session, args []string) error {
	filter, err := f.buildFilter(s.cli)
	if err != nil {
		return err
	}
	filter.Redrivable = true
	if err := s.checkErrorCodes(ctx, filter, !f.isDryRun); err != nil {
		return err
	}
	named, err := s.findCalls(ctx, args)
	if err != nil {
		return err
	}
	failedFilter := filter
	failedFilter.Redrivable, failedFilter.States = false, []base.State{base.StateFailed}
	var skippedCount atomic.Int64
	var skippedID atomic.Pointer[base.CallID]
	noteSkippedCall := func(call adminapi.Record) {
		if call.MayBeReplaced {
			skippedCount.Add(1)
			skippedID.Store(&call.CallID)
		}
	}
	replies := adminapi.Broadcast(s.selected, func(caller adminapi.Target) (selected []adminapi.RedriveResult, err error) {
		request := adminapi.RedriveRequest{Force: f.isForced}
		selectCall := func(call adminapi.Record) {
			request.CallIDs = append(request.CallIDs, call.CallID)
			selected = append(selected, adminapi.RedriveResult{
				Instance: call.Instance, CallID: call.CallID, Method: call.Method, Outcome: adminapi.RedriveDryRun,
			})
		}
		for _, call := range named {
			if call.Instance == caller.Name {
				selectCall(call.Record)
			}
		}
		if len(args) == 0 {
			if err := visitRecords(ctx, caller, filter, selectCall); err != nil {
				return nil, err
			}
			if err := visitRecords(ctx, caller, failedFilter, noteSkippedCall); err != nil {
				return nil, err
			}
		}
		if f.isDryRun {
			return selected, nil
		}
		return caller.RedriveCalls(ctx, request)
	})
	if id := skippedID.Load(); id != nil {
		s.printNotice("failed compensations, and calls of OnResult after a cancel request, that match the filter and were skipped: %d, such as %s. "+
			"Re-drive each by its id unless its OnResult hook has replaced it.", skippedCount.Load(), *id)
	}
	results := []adminapi.RedriveResult{}
	for _, reply := range replies {
		results = append(results, reply.Result...)
	}
	err = cmp.Or(s.printResult(results, func(p *printer) { f.printResults(p, results) }), s.reportFailures(adminapi.ListFailures(replies)))
	if index := slices.IndexFunc(results, func(result adminapi.RedriveResult) bool { return result.Reason != "" }); err == nil && index >= 0 {
		return newExitError(exitFailure, "%s", results[index].Reason)
	}
	return err
}

func visitRecords(ctx context.Context, target adminapi.Target, filter adminapi.Filter, visit func(adminapi.Record)) error {
	for records, err := range target.ScanPages(ctx, filter) {
		if err != nil {
			return err
		}
		for _, record := range records {
			visit(record)
		}
	}
	return nil
}

func (f *redriveFlags) printResults(p *printer, results []adminapi.RedriveResult) {
	p.printRow("CALL", "METHOD", "CALLER", "OUTCOME", "NEW CALL")
	outcomeCounts := map[adminapi.RedriveOutcome]int{}
	for index, result := range results {
		if outcomeCounts[result.Outcome]++; index >= defaultListLimit {
			continue
		}
		detail := truncateCell(result.Reason)
		if result.NewCallID != (base.CallID{}) {
			detail = result.NewCallID.String()
		}
		p.printRow(result.CallID, result.Method, result.Instance, result.Outcome, detail)
	}
	if len(results) > defaultListLimit {
		p.printLine("... and %d more, which --json lists", len(results)-defaultListLimit)
	}
	p.printLine("")
	for _, outcome := range slices.Sorted(maps.Keys(outcomeCounts)) {
		p.printLine("%s: %d", outcome, outcomeCounts[outcome])
	}
	if f.isDryRun {
		p.printLine("This was a dry run; nothing was re-driven.")
	}
}
