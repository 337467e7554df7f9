package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

type cancelFlags struct {
	filterFlags

	isDryRun, isConfirmed, isForced, releasesHolds bool
}

func newCancelCommand(c *cli) *cobra.Command {
	var flags cancelFlags
	command := &cobra.Command{
		Use:   "cancel [CALL_ID... | -]",
		Short: "Cancel calls by id or by filter",
		Long: `Cancel calls by id or by filter. The caller commits the request and the callee decides, so the outcome
is "stopped", "already_finished", or "requested" while it is not known. A filter needs --dry-run or --yes.
Several calls are first held at their callees, so that the end of one neither starts another nor the fallback of a handler.
Nothing is cancelled if an instance that has selected runs does not answer, or if a selected handler is past DisableCancel.
A held run's current attempt ends as in a deploy. If the command is interrupted before that, its holds expire after a minute plus
four times --timeout. Later, the remaining calls stay held for a day: repeat it, or pass --release-holds.
The id of a failed call cancels its re-drive. With ids, the command waits for callees for half of --timeout. With a filter, it does
not wait, and prints the first 50 calls and a count per outcome.
A filter skips compensations, and the calls that OnResult has made after a cancel request, such as refunds. Only an id cancels one.`,
		Example: "  callkernel cancel 9f3c0a1b5d7e2f48-1207\n  callkernel cancel --method carriers.quote --older-than 1h --dry-run",
		Args:    flags.validateArgs,
		RunE: c.runChange(func(ctx context.Context, s *session, args []string) error {
			if flags.releasesHolds {
				return releaseAllHolds(ctx, s)
			}
			if len(args) > 0 {
				return flags.cancelByID(ctx, s, args)
			}
			return flags.cancelByFilter(ctx, s)
		}),
	}
	flags.registerFlags(command)
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "print the selected calls and change nothing")
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "confirm a cancel by filter")
	command.Flags().BoolVar(&flags.isForced, "force", false, "cancel several calls although some of their runs cannot be held")
	command.Flags().BoolVar(&flags.releasesHolds, "release-holds", false, "let the runs continue that an interrupted cancel has held")
	return command
}

func (f *cancelFlags) validateArgs(command *cobra.Command, args []string) error {
	if f.releasesHolds {
		if len(args) > 0 || f.isDryRun || slices.ContainsFunc(filterFlagNames, command.Flags().Changed) {
			return errors.New("--release-holds releases all holds of the selected instances, and takes no call id, filter or --dry-run")
		}
		return nil
	}
	return bulkChange{verb: "cancel", filterExample: "--method or --older-than"}.
		validateSelection(command, args, f.filter.MaxAge, f.isDryRun || f.isConfirmed)
}

func (f *cancelFlags) cancelByID(ctx context.Context, s *session, args []string) error {
	calls, err := s.findCalls(ctx, args)
	if err != nil {
		return err
	}
	plan := &cancelPlan{session: s, outcomeTimeout: s.timeout / 2}
	for _, call := range calls {
		latest := call.Record
		for redrive, err := range call.caller.ScanRedrives(ctx, call.Record) {
			if err != nil { // An expired re-drive may be done, or have an open one.
				return fmt.Errorf("read the re-drive %s of call %s: %w", latest.RedrivenAs, latest.CallID, err)
			}
			latest = redrive
		}
		plan.calls = append(plan.calls, newSelectedCall(s.known, &call.Record, &latest))
	}
	return f.executePlan(ctx, plan)
}

// cancelByFilter selects the calls of all instances before it cancels any. It lists from the newest call to the oldest,
// so it ends while new calls arrive.
func (f *cancelFlags) cancelByFilter(ctx context.Context, s *session) error {
	filter, err := f.buildFilter(s.cli)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(filter.States, base.State.IsFinal) {
		return newExitError(exitUsage, "--state %q includes a final state; only open calls can be cancelled", f.stateNames)
	}
	filter.NewestFirst = true
	if err := s.checkErrorCodes(ctx, filter, !f.isDryRun); err != nil {
		return err
	}
	var compensationCount atomic.Int64
	replies := adminapi.Broadcast(s.selected, func(caller adminapi.Target) (calls []*selectedCall, _ error) {
		err := visitRecords(ctx, caller, filter, func(call adminapi.Record) {
			if call.IsCompensation || call.FollowsCancel {
				compensationCount.Add(1)
			} else {
				calls = append(calls, newSelectedCall(s.known, &call, &call))
			}
		})
		return calls, err
	})
	plan := &cancelPlan{session: s, listingFailures: adminapi.ListFailures(replies), methodFilter: filter.Method}
	for _, reply := range replies {
		plan.calls = append(plan.calls, reply.Result...)
	}
	if count := compensationCount.Load(); count > 0 {
		s.printNotice("compensations, and calls of OnResult after a cancel request, that match the filter and were skipped: %d. "+
			"Only an id cancels one.", count)
	}
	return f.executePlan(ctx, plan)
}

func (f *cancelFlags) executePlan(ctx context.Context, plan *cancelPlan) error {
	if !f.isDryRun {
		if err := plan.cancelCalls(ctx, f.isForced); err != nil {
			return err
		}
	}
	var results []adminapi.CancelResult
	for _, call := range plan.calls {
		if f.isDryRun {
			call.Outcome = adminapi.CancelDryRun
		}
		if call.Outcome != "" {
			results = append(results, call.CancelResult)
		}
	}
	failures := slices.DeleteFunc(plan.listingFailures, func(failure adminapi.Failure) bool {
		return hasFailure(plan.requestFailures, failure.Instance)
	})
	failureErr := plan.reportFailures(append(failures, plan.requestFailures...))
	return cmp.Or(f.printResults(plan.session, results), failureErr)
}

func (f *cancelFlags) printResults(s *session, results []adminapi.CancelResult) error {
	return s.printResult(append([]adminapi.CancelResult{}, results...), func(p *printer) {
		p.printRow("CALL", "METHOD", "CALLER", "STATE", "OUTCOME")
		outcomeCounts := map[adminapi.CancelOutcome]int{}
		for index, result := range results {
			outcomeCounts[result.Outcome]++
			if index < defaultListLimit {
				name := result.CallID.String()
				if !result.Redrive.IsZero() {
					name += " re-driven as " + result.Redrive.String()
				}
				state := result.State.String()
				if result.Unconfirmed {
					state += " (unconfirmed)"
				}
				p.printRow(name, result.Method, result.Instance, state, result.Outcome)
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
