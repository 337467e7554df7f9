package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

type cancelFlags struct {
	filterFlags

	isDryRun, isConfirmed bool
}

func newCancelCommand(c *cli) *cobra.Command {
	var flags cancelFlags
	command := &cobra.Command{
		Use:   "cancel [CALL_ID... | -]",
		Short: "Cancel calls by id or by filter",
		Long: `Cancel calls by id or by filter. The caller commits the request and the callee decides, so the outcome
is "stopped", "already_finished", or "requested" while it is not known. A filter needs --dry-run or --yes.
It skips compensations, such as the refunds that an earlier cancel has caused. Only an id cancels one.`,
		Example: "  callkernel cancel 9f3c0a1b5d7e2f48-1207\n  callkernel cancel --method carriers.quote --older-than 1h --dry-run",
		Args:    flags.validateArgs,
		RunE: c.runChange(func(ctx context.Context, s *session, args []string) error {
			if len(args) > 0 {
				return flags.cancelByID(ctx, s, args)
			}
			return flags.cancelByFilter(ctx, s)
		}),
	}
	flags.registerFlags(command)
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "print the selected calls and change nothing")
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "confirm a cancel by filter")
	return command
}

func (f *cancelFlags) validateArgs(command *cobra.Command, args []string) error {
	return bulkChange{verb: "cancel", filterExample: "--method or --older-than"}.
		validateSelection(command, args, f.filter.MaxAge, f.isDryRun || f.isConfirmed)
}

func (f *cancelFlags) cancelByID(ctx context.Context, s *session, args []string) error {
	calls, err := s.findCalls(ctx, args)
	if err != nil {
		return err
	}
	var results []adminapi.CancelResult
	waitDeadline := time.Now().Add(s.timeout / 2)
	for _, call := range calls {
		callResults, callErr := f.cancelCalls(ctx, call.caller, []adminapi.Record{call.Record}, time.Until(waitDeadline))
		if results, err = append(results, callResults...), callErr; err != nil {
			break
		}
	}
	return cmp.Or(f.printResults(s, results), err)
}

// cancelByFilter goes from the newest call to the oldest, so it ends while new calls arrive, and
// cancelling an ordered call does not start its successor.
func (f *cancelFlags) cancelByFilter(ctx context.Context, s *session) error {
	filter, err := f.buildFilter(s.cli)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(filter.States, base.State.IsFinal) {
		return newExitError(exitUsage, "--state %q includes a final state; only open calls can be cancelled", f.stateNames)
	}
	filter.NewestFirst = true
	var compensationCount atomic.Int64
	replies := adminapi.Broadcast(s.selected, func(caller adminapi.Target) (results []adminapi.CancelResult, _ error) {
		for calls, err := range caller.ScanPages(ctx, filter) {
			matchCount := len(calls)
			calls = slices.DeleteFunc(slices.Clone(calls), func(call adminapi.Record) bool { return call.IsCompensation })
			compensationCount.Add(int64(matchCount - len(calls)))
			var pageResults []adminapi.CancelResult
			if err == nil && len(calls) > 0 {
				pageResults, err = f.cancelCalls(ctx, caller, calls, 0)
			}
			results = append(results, pageResults...)
			if err != nil {
				return results, err
			}
		}
		return results, nil
	})
	var results []adminapi.CancelResult
	for _, reply := range replies {
		results = append(results, reply.Result...)
	}
	if count := compensationCount.Load(); count > 0 {
		s.printNotice("compensations that match the filter and were skipped: %d. Only an id cancels one.", count)
	}
	return cmp.Or(f.printResults(s, results), s.reportFailures(adminapi.ListFailures(replies)))
}

func (f *cancelFlags) cancelCalls(
	ctx context.Context, caller adminapi.Target, calls []adminapi.Record, wait time.Duration,
) (results []adminapi.CancelResult, _ error) {
	request := adminapi.CancelRequest{Wait: wait}
	for _, call := range calls {
		request.CallIDs = append(request.CallIDs, call.CallID)
		results = append(results, adminapi.CancelResult{
			Instance: call.Instance, CallID: call.CallID, Method: call.Method, State: call.State, Outcome: adminapi.CancelDryRun,
		})
	}
	if f.isDryRun {
		return results, nil
	}
	return caller.Controller.CancelCalls(ctx, request)
}

func (f *cancelFlags) printResults(s *session, results []adminapi.CancelResult) error {
	return s.printResult(append([]adminapi.CancelResult{}, results...), func(p *printer) {
		p.printRow("CALL", "METHOD", "CALLER", "STATE", "OUTCOME")
		outcomeCounts := map[adminapi.CancelOutcome]int{}
		for index, result := range results {
			outcomeCounts[result.Outcome]++
			if index < defaultListLimit {
				p.printRow(result.CallID, result.Method, result.Instance, result.State, result.Outcome)
			}
		}
		if len(results) > defaultListLimit {
			p.printLine("... and %d more, which --json lists", len(results)-defaultListLimit)
		}
		p.printLine("")
		for _, outcome := range slices.Sorted(maps.Keys(outcomeCounts)) {
			p.printLine("%s: %d", outcome, outcomeCounts[outcome])
		}
		if f.isDryRun {
			p.printLine("This was a dry run; nothing was cancelled.")
		}
	})
}
