package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

type purgeFlags struct {
	labels                []string
	isDryRun, isConfirmed bool
}

func newPurgeCommand(c *cli) *cobra.Command {
	var flags purgeFlags
	command := &cobra.Command{
		Use:   "purge (--label NAME=VALUE... | CALL_ID... | -) (--dry-run | --yes)",
		Short: "Erase the payloads of finished calls and of their children",
		Long: `Erase the payloads of finished calls and of their children, at callers and callees: requests, responses, metadata, labels, keys,
error messages, steps and signals. Ids, states and error codes stay, and a repeated idempotency key still finds its call.
A purged call cannot be re-driven. --service and --instance narrow only the search for the first calls. The command can be repeated.

It needs database format 8, reads all records once per level of children, and exits with 6 while a call or its hook is
open. Unless they have the label too, it does not find a failed child whose done parent has expired, or a run that has
outlived its call's Retention. Nor does it find a call whose Retention ended before format 8, or the payload of a
signal with a key from that time. The name of an HTTP client stays.

SecureDelete needs 3 minutes after a stopped node has caught up, and a backup in progress delays it. In a database
with auto_vacuum, or of over 64 GiB, a page can keep a row that has moved.`,
		Example: "  callkernel purge --label customer=c-17 --dry-run\n" +
			"  callkernel calls list --state all --routing-key c-17 --ids | callkernel purge - --yes",
		Args: func(_ *cobra.Command, args []string) error {
			switch {
			case (len(args) == 0) == (len(flags.labels) == 0):
				return errors.New("purge needs either --label or call ids")
			case !flags.isDryRun && !flags.isConfirmed:
				return errors.New("purge needs --dry-run to count the calls, or --yes to erase their payloads")
			}
			return nil
		},
		RunE: c.runChange(flags.purgeCalls),
	}
	command.Flags().StringArrayVar(&flags.labels, "label", nil, "select the calls with the label `NAME=VALUE`, and with each further one")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "count the calls and change nothing")
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "confirm the purge, which cannot be undone")
	return command
}

func (f *purgeFlags) purgeCalls(ctx context.Context, s *session, args []string) (err error) {
	if s.address != "" {
		return newExitError(exitUsage, "--address reaches only the instances of one node; pass --directory")
	}
	request := adminapi.PurgeRequest{DryRun: f.isDryRun}
	if request.Labels, err = parseLabels(f.labels); err != nil {
		return err
	}
	if request.CallIDs, err = readCallIDs(args, s.stdin); err != nil {
		return err
	}
	if len(request.Labels)+len(request.CallIDs) == 0 {
		s.printNotice("Standard input has no call ids.")
		return nil
	}
	if err := (*base.PurgeRequest)(&request).Validate(); err != nil {
		return newExitError(exitUsage, "%w", err)
	}
	operation := servicewide.Operation{Instances: s.selected, RetryTimeout: s.timeout, Progress: &servicewide.Progress{}}
	stopProgress := s.showProgress(func() string {
		return fmt.Sprintf("Purging: %d searches of instances", operation.Progress.InstanceCount.Load())
	})
	summary := operation.Purge(ctx, request, s.known)
	stopProgress()
	return cmp.Or(s.printResult(summary, func(p *printer) { f.printSummary(p, &summary) }),
		s.reportGroupedFailures(ctx, summary.Failures, "the purge is incomplete; the command can be repeated"), checkPurgeIsComplete(&request, &summary))
}

func (f *purgeFlags) printSummary(p *printer, summary *servicewide.PurgeSummary) {
	if f.isDryRun {
		p.printLine("This is a dry run. It would purge %d calls and %d runs.", len(summary.Calls), len(summary.Runs))
	} else {
		p.printLine("%d calls and %d runs are purged.", len(summary.Calls), len(summary.Runs))
	}
	if len(summary.RedrivableCalls) > 0 {
		p.printLine("Failed calls that lose their re-drive: %s", formatCallIDs(summary.RedrivableCalls))
	}
	if len(summary.OpenCalls) > 0 {
		p.printLine("Not purged, because the call, its re-drive, its parent or a hook has not finished: %s", formatCallIDs(summary.OpenCalls))
	}
}

func checkPurgeIsComplete(request *adminapi.PurgeRequest, summary *servicewide.PurgeSummary) error {
	isFound := map[base.CallID]bool{}
	for _, id := range slices.Concat(summary.Calls, summary.OpenCalls) {
		isFound[id] = true
	}
	switch missing := slices.DeleteFunc(slices.Clone(request.CallIDs), func(id base.CallID) bool { return isFound[id] }); {
	case len(summary.UnknownServices) > 0:
		return newExitError(exitFailure, "the purge is incomplete, because the directory lacks the callees %s", strings.Join(summary.UnknownServices, ", "))
	case len(missing) > 0:
		return newExitError(exitFailure, "no selected instance stores these calls, which may have expired: %s", formatCallIDs(missing))
	case len(summary.OpenCalls) > 0 && !request.DryRun:
		return newExitError(exitUnhealthy, "the purge is incomplete; repeat it once the open calls have finished, or cancel them")
	}
	return nil
}

// formatCallIDs lists the first ids, and counts the others.
func formatCallIDs(ids []base.CallID) string {
	const maxListedIDs = 10
	text := strings.Trim(fmt.Sprint(ids[:min(len(ids), maxListedIDs)]), "[]")
	if len(ids) > maxListedIDs {
		text += fmt.Sprintf(" and %d more, which --json lists", len(ids)-maxListedIDs)
	}
	return text
}
