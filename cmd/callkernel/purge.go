package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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

It needs database format 8, reads all records once per level of children, and exits with 6 while a call, its hook or its
submitter is open. Unless they have the label too, it does not find a failed child whose done parent has expired, a run
that has outlived its call's Retention, or a submitted call whose Retention ended under release 6209476b. Nor does it
find a call whose Retention ended before format 8, or the payload of a signal with a key from that time. The name of
an HTTP client stays.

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
		s.reportGroupedFailures(ctx, summary.Failures, "the purge is incomplete; the command can be repeated"),
		checkPurgeIsComplete(ctx, s.selected, &request, &summary))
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
		p.printLine("Not purged, because the call, its re-drive, its parent, its submitter or a hook has not finished: %s",
			formatCallIDs(summary.OpenCalls))
	}
}

// checkPurgeIsComplete ignores summary.Failures.
func checkPurgeIsComplete(ctx context.Context, selected adminapi.Fleet, request *adminapi.PurgeRequest, summary *servicewide.PurgeSummary) error {
	isFound := map[base.CallID]bool{}
	for _, id := range slices.Concat(summary.Calls, summary.OpenCalls) {
		isFound[id] = true
	}
	switch missing := slices.DeleteFunc(slices.Clone(request.CallIDs), func(id base.CallID) bool { return isFound[id] }); {
	case len(summary.UnknownServices) > 0:
		return newExitError(exitFailure, "the purge is incomplete, because the directory lacks the callees %s", strings.Join(summary.UnknownServices, ", "))
	case len(missing) > 0:
		return newExitError(exitNotFound, "no selected instance stores these calls, which may have expired: %s", formatCallIDs(missing))
	case len(isFound)+len(summary.Failures) == 0:
		return newExitError(exitNotFound, "no selected instance stores a call with these labels; %s", explainUnmatchedLabels(ctx, selected, request.Labels))
	case len(summary.OpenCalls) > 0 && !request.DryRun:
		return newExitError(exitUnhealthy, "the purge is incomplete; repeat it once the open calls have finished, or cancel them")
	}
	return nil
}

// explainUnmatchedLabels compares the names of labels with those of the newest calls. It shows no values, which can be personal data.
func explainUnmatchedLabels(ctx context.Context, fleet adminapi.Fleet, labels map[string]string) string {
	isUsed := map[string]bool{}
	filter := adminapi.Filter{Kinds: []adminapi.Kind{adminapi.KindCall}, NewestFirst: true}
	for _, call := range fleet.ListRecords(ctx, filter, adminapi.MaxPageSize).Records {
		for name := range call.Labels {
			isUsed[name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		switch {
		case len(isUsed) == 0:
			return "the newest calls have no labels"
		case !isUsed[name]:
			return fmt.Sprintf("the newest calls have no label %q, but: %s", name, formatFirstItems(slices.Sorted(maps.Keys(isUsed))))
		}
	}
	return "the names are in use, so a value differs, if only in case or spaces, or the calls have expired"
}

// purgeForPage implements adminapi.Server.PurgeCalls.
func (s *session) purgeForPage(ctx context.Context, selected adminapi.Fleet, request adminapi.PurgeRequest) (adminapi.PurgeTotals, error) {
	snapshot, err := s.loadLockedDirectory()
	if err != nil {
		return adminapi.PurgeTotals{}, err
	}
	operation := servicewide.Operation{Instances: selected, RetryTimeout: s.timeout, Progress: &servicewide.Progress{}}
	summary := operation.Purge(ctx, request, s.remote.GetDeployment(snapshot).Instances)
	totals := adminapi.PurgeTotals{
		CallCount: len(summary.Calls), RunCount: len(summary.Runs), RedrivableCount: len(summary.RedrivableCalls), OpenCount: len(summary.OpenCalls),
		Failures: summary.Failures,
	}
	if err := checkPurgeIsComplete(ctx, selected, &request, &summary); err != nil {
		totals.Problem = err.Error()
	}
	return totals, nil
}

// maxListedItems bounds a list within a message.
const maxListedItems = 10

// formatCallIDs lists the first ids, and counts the others.
func formatCallIDs(ids []base.CallID) string {
	text := strings.Trim(fmt.Sprint(ids[:min(len(ids), maxListedItems)]), "[]")
	if len(ids) > maxListedItems {
		text += fmt.Sprintf(" and %d more, which --json lists", len(ids)-maxListedItems)
	}
	return text
}

// formatFirstItems is formatCallIDs for names that no other output has.
func formatFirstItems(items []string) string {
	text := strings.Join(items[:min(len(items), maxListedItems)], ", ")
	if len(items) > maxListedItems {
		text += fmt.Sprintf(" and %d more", len(items)-maxListedItems)
	}
	return text
}
