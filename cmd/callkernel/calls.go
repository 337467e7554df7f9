package main

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

const defaultListLimit = 50

// filterFlags are the flags that select records.
type filterFlags struct {
	filter     adminapi.Filter
	stateNames []string
}

var filterFlagNames = []string{"state", "method", "peer", "older-than", "newer-than"}

func (f *filterFlags) registerFlags(command *cobra.Command) {
	stateNames := []string{"open", "all", "pending", "running", "in_doubt", "done", "failed", "cancelled"}
	flags := command.Flags()
	flags.StringSliceVar(&f.stateNames, "state", []string{"open"}, "select these `STATES`: "+strings.Join(stateNames, ", "))
	flags.StringVar(&f.filter.Method, "method", "", "select `SERVICE.NAME`, timer:NAME, or a prefix followed by *")
	flags.StringVar(&f.filter.Peer, "peer", "", "select calls to, or runs from, this `INSTANCE`")
	flags.DurationVar(&f.filter.MinAge, "older-than", 0, "select calls created at least this long ago")
	flags.DurationVar(&f.filter.MaxAge, "newer-than", 0, "select calls created at most this long ago")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("state", cobra.FixedCompletions(stateNames, cobra.ShellCompDirectiveNoFileComp)))
}

// buildFilter selects timers only by their name or as in doubt, since they are old and open by design.
func (f *filterFlags) buildFilter(c *cli) (adminapi.Filter, error) {
	filter := f.filter
	if err := c.rejectServiceAsPeer(filter.Peer); err != nil {
		return filter, err
	}
	for _, name := range f.stateNames {
		states, err := parseStates(name)
		if err != nil {
			return filter, err
		}
		filter.States = append(filter.States, states...)
	}
	filter.Kinds = []adminapi.Kind{adminapi.KindCall}
	if strings.HasPrefix(filter.Method, "timer:") || slices.Equal(filter.States, []base.State{base.StateInDoubt}) {
		filter.Kinds = append(filter.Kinds, adminapi.KindTimer)
	}
	return filter, filter.Validate()
}

// rejectServiceAsPeer refuses a service name, which would match no call. Other unlisted names are valid,
// because records outlive an instance's directory entry.
func (c *cli) rejectServiceAsPeer(peer string) error {
	if peer == "" || c.directoryFile == "" {
		return nil
	}
	snapshot, err := c.loadDirectory()
	if err != nil {
		return err
	}
	if _, isInstance := snapshot.GetInstance(peer); !isInstance && len(snapshot.ListServiceNames(peer)) > 0 {
		return newExitError(exitUsage, "--peer %q is a service, not an instance; use --method '%s.*'", peer, peer)
	}
	return nil
}

func parseStates(name string) ([]base.State, error) {
	switch name = strings.ReplaceAll(strings.ToLower(strings.TrimSpace(name)), "-", "_"); name {
	case "open":
		return adminapi.OpenStates, nil
	case "all":
		return append([]base.State{base.StateDone, base.StateFailed, base.StateCancelled}, adminapi.OpenStates...), nil
	default:
		states := make([]base.State, 1)
		return states, states[0].UnmarshalText([]byte(name))
	}
}

func newCallsCommand(c *cli) *cobra.Command {
	return newGroupCommand("calls", "List calls, or show where one is and what it waits for", newCallsListCommand(c), newCallsShowCommand(c))
}

func newCallsListCommand(c *cli) *cobra.Command {
	var flags filterFlags
	var listsRuns, printsIDs bool
	var limit int
	command := &cobra.Command{
		Use:     "list",
		Short:   "List open calls, oldest first; with a final --state, newest first",
		Example: "  callkernel calls list --older-than 5m\n  callkernel calls list --state failed --method 'payments.*'",
		Args:    cobra.NoArgs,
		RunE: c.runQuery(func(ctx context.Context, s *session, _ []string) error {
			filter, err := flags.buildFilter(s.cli)
			if err != nil {
				return err
			}
			if listsRuns {
				filter.Kinds = []adminapi.Kind{adminapi.KindRun}
			}
			filter.NewestFirst = slices.ContainsFunc(filter.States, base.State.IsFinal)
			if printsIDs {
				return s.printListing(ctx, filter, limit, printCallIDs)
			}
			return s.printListing(ctx, filter, limit, printCalls)
		}),
	}
	flags.registerFlags(command)
	command.Flags().BoolVar(&listsRuns, "runs", false, "list the callees' records instead of the callers'")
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
		p.printRow(record.CallID, record.Method, record.State, caller, callee, formatAge(record.CreatedAt), truncateCell(detail))
	}
}

func newHooksCommand(c *cli) *cobra.Command {
	var limit int
	list := &cobra.Command{
		Use:   "list",
		Short: "List the hooks that have failed and not yet committed",
		Args:  cobra.NoArgs,
		RunE: c.runQuery(func(ctx context.Context, s *session, _ []string) error {
			return s.printListing(ctx, adminapi.Filter{FailingHook: true}, limit, printHooks)
		}),
	}
	registerLimitFlag(list, &limit)
	return newGroupCommand("hooks", "List or retry failing hooks", list, &cobra.Command{
		Use:   "retry",
		Short: "Run every failing or suspended hook again now",
		Args:  cobra.NoArgs,
		RunE:  c.runChange(retryHooks),
	})
}

func printHooks(p *printer, records []adminapi.Record) {
	p.printRow("CALL", "METHOD", "INSTANCE", "HOOK", "FAILURES", "SUSPENDED", "ERROR")
	for _, record := range records {
		hook := record.Hook
		p.printRow(record.CallID, record.Method, record.Instance, hook.Name, hook.Failures, hook.Suspended, truncateCell(formatError(hook.Error)))
	}
}

func retryHooks(ctx context.Context, s *session, _ []string) error {
	replies := adminapi.Broadcast(s.selected, func(target adminapi.Target) (adminapi.RetryResult, error) {
		return target.Controller.RetryHooks(ctx, struct{}{})
	})
	return cmp.Or(s.printResult(replies, func(p *printer) {
		hookCount := 0
		for _, reply := range replies {
			hookCount += reply.Result.HookCount
		}
		p.printLine("Hooks scheduled to run again: %d", hookCount)
	}), s.reportFailures(adminapi.ListFailures(replies)))
}

func formatError(err *base.Error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// truncateCell keeps a stack trace from filling a table. "calls show" and --json print all of it.
func truncateCell(text string) string {
	const maxLength = 200
	if characters := []rune(text); len(characters) > maxLength {
		return string(characters[:maxLength]) + "..."
	}
	return text
}
