package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
)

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
		Short: "Run every failing hook and suspended run again now",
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
