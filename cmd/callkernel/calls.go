package main

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

const defaultListLimit = 50

func newCallsCommand(c *cli) *cobra.Command {
	return newGroupCommand("calls", "List calls, or show where one is and what it waits for", newCallsListCommand(c), newCallsShowCommand(c))
}

func newCallsListCommand(c *cli) *cobra.Command {
	var flags filterFlags
	var listsRuns, printsIDs bool
	var limit int
	var problem string
	command := &cobra.Command{
		Use:   "list",
		Short: "List open calls, oldest first; with a final --state, an error code, a label or a key, newest first",
		Long: `List open calls, oldest first; with a final --state, an error code, a label or a key, newest first. Finished calls are listed
until their retention ends. Timers match only --method timer:NAME, --method 'timer:*' and --state in_doubt.
--peer matches the calls that are bound to an instance or can only go there; for a service, use --method.
A key that came over HTTP matches with or without its prefix "http:". The largest unit of a duration is "h".`,
		Example: "  callkernel calls list --older-than 5m\n  callkernel calls list --state failed --method 'payments.*'\n" +
			"  callkernel calls list --label booking=B-1207",
		Args: cobra.NoArgs,
		PreRun: func(command *cobra.Command, _ []string) {
			if isChanged := command.Flags().Changed; !isChanged("state") && (slices.ContainsFunc(searchFlagNames, isChanged) || isChanged("error-code")) {
				flags.stateNames = []string{"all"}
			}
		},
		RunE: c.runQuery(func(ctx context.Context, s *session, _ []string) error {
			filter, err := flags.buildFilter(s.cli)
			if err != nil {
				return err
			}
			if filter.Problem = adminapi.Problem(problem); listsRuns || problem != "" && filter.Problem != adminapi.ProblemCompensation {
				filter.Kinds = []adminapi.Kind{adminapi.KindRun}
			}
			filter.NewestFirst = slices.ContainsFunc(filter.States, base.State.IsFinal)
			if err := s.checkErrorCodes(ctx, filter, false); err != nil {
				return err
			}
			if printsIDs {
				return s.printListing(ctx, filter, limit, printCallIDs)
			}
			return s.printListing(ctx, filter, limit, printCalls)
		}),
	}
	flags.registerFlags(command)
	command.Flags().BoolVar(&listsRuns, "runs", false, "list the callees' records instead of the callers'")
	command.Flags().StringVar(&problem, "problem", "",
		"list the runs with this `PROBLEM`: suspended or retrying; or with compensation, the calls of failing ones")
	command.Flags().BoolVar(&printsIDs, "ids", false, "print only the call ids, as input for cancel or resolve")
	registerLimitFlag(command, &limit)
	return command
}

func registerLimitFlag(command *cobra.Command, limit *int) {
	command.Flags().IntVarP(limit, "limit", "n", defaultListLimit, "maximum number of rows")
}

func (s *session) printListing(ctx context.Context, filter adminapi.Filter, limit int, printRecords func(*printer, []adminapi.Record)) error {
	if limit <= 0 {
		return newExitError(exitUsage, "--limit %d is not positive", limit)
	}
	listing := s.selected.ListRecords(ctx, filter, limit)
	err := s.printResult(listing, func(p *printer) { printRecords(p, listing.Records) })
	if listing.Truncated {
		s.printNotice("More than %d records match; raise --limit to see them.", limit)
	}
	return cmp.Or(err, s.reportFailures(listing.Failures))
}

func printCallIDs(p *printer, records []adminapi.Record) {
	for _, record := range records {
		p.printRow(record.CallID)
	}
}

func printCalls(p *printer, records []adminapi.Record) {
	p.printRow("CALL", "METHOD", "STATE", "CALLER", "CALLEE", "AGE", "DETAIL")
	for _, record := range records {
		caller, callee := record.Instance, record.Peer
		if record.Kind == adminapi.KindRun {
			caller, callee = callee, caller
		}
		detail := cmp.Or(record.Waiting, formatError(record.Error))
		if !record.RedrivenAs.IsZero() {
			detail = "re-driven as " + record.RedrivenAs.String()
		}
		p.printRow(record.CallID, record.Method, record.State, caller, callee, formatAge(record.CreatedAt), truncateCell(detail))
	}
}
