package main

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

type repairOptions struct {
	servicewide.Repair

	copyDirectory         string
	isDryRun, isConfirmed bool
}

type repairReply = adminapi.Reply[adminapi.RepairResult]

func newRepairCommand(c *cli) *cobra.Command {
	var options repairOptions
	command := &cobra.Command{
		Use:   "repair --service NAME --from DIRECTORY SCRIPT {--dry-run | --yes}",
		Short: "Repair the rows of running instances from restored copies, with a SQL script",
		Long: `Run the SQL file SCRIPT, or standard input for "-", in one transaction of each selected instance. The script reads
that instance's copy, DIRECTORY/INSTANCE.db, as the schema "restored". Calls wait while it runs.
--yes first makes a dry run on every instance, and changes nothing if that fails. Each instance applies a
script once, so an interrupted repair can be repeated.

A script has at most 1 MiB, and follows the rules of Kernel.Migrate: foreign keys are checked at the end and do not
cascade. Triggers fire, and their rows are counted. TEMP tables end with the script. An edited script counts as a new
one, unless only its line endings or surrounding white space differ. Each run uploads the copy, so the node needs that
much free space; to shrink it, drop your other tables from it and run VACUUM. A merged file, a damaged copy, and one of
another instance or deployment are refused.`,
		Example: `  echo 'INSERT OR IGNORE INTO bookings SELECT * FROM restored.bookings' > repair.sql
  callkernel repair -s booking --from restored repair.sql --dry-run`,
		Args: cobra.ExactArgs(1),
		RunE: c.runChange(func(ctx context.Context, s *session, args []string) error {
			return s.repairInstances(ctx, args[0], options)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&options.copyDirectory, "from", "", "the `DIRECTORY` that restore or backup has written")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "print the row counts, and discard the changes")
	flags.BoolVar(&options.isConfirmed, "yes", false, "commit the changes")
	flags.BoolVar(&options.Again, "again", false, "allow a script that was applied before with another copy or other line endings")
	flags.DurationVar(&options.ScriptTimeout, "script-timeout", 30*time.Second, "timeout of the script on each instance")
	cobra.CheckErr(command.MarkFlagRequired("from"))
	command.MarkFlagsOneRequired("dry-run", "yes")
	command.MarkFlagsMutuallyExclusive("dry-run", "yes")
	return command
}

func (s *session) repairInstances(ctx context.Context, scriptPath string, options repairOptions) (err error) {
	switch {
	case options.isDryRun == options.isConfirmed:
		return newExitError(exitUsage, "pass --dry-run or --yes")
	case options.ScriptTimeout <= 0:
		return newExitError(exitUsage, "--script-timeout %s is not positive", options.ScriptTimeout)
	}
	if err := s.checkServiceSelection(); err != nil {
		return err
	}
	if info, err := os.Stat(options.copyDirectory); err == nil && !info.IsDir() {
		return newExitError(exitUsage, `--from %q is a file; pass the directory that "restore --to" or "backup" has written`, options.copyDirectory)
	}
	if options.Script, err = s.readSQL(scriptPath); err != nil {
		return err
	}
	var failures []adminapi.Failure
	s.runWithProgress("read the copies", func(operation servicewide.Operation) {
		options.Copies, failures = operation.ReadCopies(ctx, options.copyDirectory)
	})
	var replies []repairReply
	if len(failures) == 0 {
		s.runWithProgress("dry run", func(operation servicewide.Operation) { replies = operation.DryRunRepair(ctx, options.Repair) })
		failures = adminapi.ListFailures(replies)
	}
	if len(failures) > 0 {
		return s.reportGroupedFailures(ctx, failures, "nothing was changed")
	}
	if options.isConfirmed {
		s.runWithProgress("repair", func(operation servicewide.Operation) { replies = operation.ApplyRepair(ctx, options.Repair) })
	}
	return cmp.Or(s.printResult(replies, func(p *printer) { printRepair(p, replies, options.isDryRun) }),
		s.reportGroupedFailures(ctx, adminapi.ListFailures(replies), "the repair is incomplete; repeat the command, which applies it nowhere twice"))
}

func printRepair(p *printer, replies []repairReply, isDryRun bool) {
	totals, outcomeCounts := map[string]database.TableChanges{}, map[adminapi.RepairOutcome]int{}
	var longestDuration time.Duration
	p.printRow("INSTANCE", "OUTCOME", "TABLE", "INSERTED", "UPDATED", "DELETED")
	for _, reply := range replies {
		result := reply.Result
		outcomeCounts[result.Outcome]++
		longestDuration = max(longestDuration, result.Duration)
		for _, changes := range result.Tables {
			p.printRow(reply.Instance, result.Outcome, changes.Table, changes.Inserted, changes.Updated, changes.Deleted)
			total := totals[changes.Table]
			total.Inserted, total.Updated, total.Deleted = total.Inserted+changes.Inserted, total.Updated+changes.Updated, total.Deleted+changes.Deleted
			totals[changes.Table] = total
		}
		if reply.Error == nil && len(result.Tables) == 0 {
			p.printRow(reply.Instance, result.Outcome, "", 0, 0, 0)
		}
	}
	for _, table := range slices.Sorted(maps.Keys(totals)) {
		p.printRow("total", "", table, totals[table].Inserted, totals[table].Updated, totals[table].Deleted)
	}
	for _, reply := range replies {
		for _, change := range reply.Result.Schema {
			p.printLine("%s: %s", reply.Instance, change)
		}
	}
	if earlierCount := outcomeCounts[adminapi.RepairAlreadyApplied]; isDryRun {
		p.printLine("Dry run: nothing was changed. --yes applies the script to %d instances; %d already have it. Calls waited up to %s.",
			outcomeCounts[adminapi.RepairDryRun], earlierCount, longestDuration.Round(time.Millisecond))
	} else {
		p.printLine("Applied the script to %d of %d instances; %d already had it.", outcomeCounts[adminapi.RepairApplied], len(replies), earlierCount)
		if failedCount := len(adminapi.ListFailures(replies)); failedCount > 0 {
			p.printLine("%d instances have not confirmed it, and may have committed it.", failedCount)
		}
	}
}
