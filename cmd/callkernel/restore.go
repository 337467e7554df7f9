package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

var errRestoreInterrupted = newExitError(exitFailure, "the restore was interrupted; repeat the command")

type restoreFlags struct {
	archiveFlags
	at, outputDirectory, mergedFile    string
	allowsEarlier, isInPlace, isForced bool
	wait                               time.Duration
}

func newRestoreCommand(c *cli) *cobra.Command {
	var flags restoreFlags
	command := &cobra.Command{
		Use:   "restore -s SERVICE [--at TIME] [--to DIRECTORY | --merge FILE | --in-place]",
		Short: "Restore a service's databases from its archive",
		Long: `Write the state of each instance at a time to DIRECTORY/INSTANCE.db, which is an ordinary SQLite file and a backup.
That reads only the archive, so the service keeps running. "callkernel repair" returns rows from the files.

With --in-place, the running nodes restore each instance that has lost all its replicas, from their own archive or from
backups in their data directories. The command recovers those instances, and reports each lost or doubtful call.
Start all nodes first, on empty disks and with the lock of the service.

TIME is 2027-01-10T14:05:00+01:00, "2027-01-10 14:05" in this machine's zone, or an age such as 10m.

--merge adds the column callkernel_instance, and omits constraints and indexes. If the archive is damaged or
incomplete, no file is written, and the error names the last intact state. An earlier base copy replaces a damaged
one by itself. The archive of another deployment is refused.

--in-place never replaces a replica, and installs nothing unless all downloads succeed. It is refused while other
nodes still write the archive. A service with Development, or one that uses Open, needs --to and "callkernel recover"
instead.`,
		Example: `  callkernel restore -s booking --archive /mnt/archive --at 2027-01-10T14:05:00Z --to before-delete
  callkernel restore -s booking --archive s3://backups/callkernel --merge booking.db
  callkernel restore -s booking --in-place --json > report.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, args []string) error {
			at, err := parseRestoreTime(flags.at, time.Now())
			switch {
			case err != nil:
				return err
			case flags.isInPlace && slices.ContainsFunc([]string{"archive", "archive-key", "id"}, command.Flags().Changed):
				return newExitError(exitUsage, "with --in-place the nodes read their own NodeConfig.Archive, so omit --archive, --archive-key and --id")
			case flags.isInPlace:
				return c.runChange(func(ctx context.Context, s *session, _ []string) error { return flags.restoreInPlace(ctx, s, at) })(command, args)
			case flags.isForced || command.Flags().Changed("wait"):
				return newExitError(exitUsage, "--force and --wait apply only to --in-place")
			}
			return flags.restoreFiles(command.Context(), c, at)
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.at, "at", "", "restore the last commit before `TIME`; default: the end of the archive")
	command.Flags().StringVar(&flags.outputDirectory, "to", "", "write the files to `DIRECTORY`; default: SERVICE-TIME")
	command.Flags().StringVar(&flags.mergedFile, "merge", "", "write the rows of all instances to one `FILE`, with the name of each")
	command.Flags().BoolVar(&flags.allowsEarlier, "allow-earlier", false, "accept the latest earlier state of an instance whose archive lacks TIME")
	command.Flags().BoolVar(&flags.isInPlace, "in-place", false, "restore and recover the lost instances on the service's running nodes")
	command.Flags().BoolVar(&flags.isForced, "force", false, "with --in-place, recover even if no other service answers")
	command.Flags().DurationVar(&flags.wait, "wait", time.Minute, "with --in-place, how long to wait for the nodes and for each instance")
	command.MarkFlagsMutuallyExclusive("to", "merge", "in-place")
	return command
}

// parseRestoreTime returns the zero time for "", "latest" and "end".
func parseRestoreTime(text string, now time.Time) (time.Time, error) {
	switch text = strings.TrimSpace(text); text {
	case "", "latest", "end":
		return time.Time{}, nil
	case "now":
		return now, nil
	}
	age := strings.ReplaceAll(strings.TrimSuffix(strings.TrimPrefix(text, "-"), " ago"), " ", "")
	if duration, err := time.ParseDuration(age); err == nil && duration > 0 {
		return now.Add(-duration), nil
	}
	normalized := strings.Replace(strings.ToUpper(text), " ", "T", 1)
	if prefix, isUTC := strings.CutSuffix(normalized, "UTC"); isUTC {
		normalized = prefix + "Z"
	}
	for _, clock := range []string{"15:04:05", "15:04"} {
		for _, zone := range []string{"Z07:00", "Z0700", "Z07", ""} {
			if at, err := time.ParseInLocation("2006-01-02T"+clock+zone, strings.ReplaceAll(normalized, " ", ""), now.Location()); err == nil && !at.IsZero() {
				return at, nil
			}
		}
	}
	return time.Time{}, newExitError(exitUsage,
		`--at %q is none of 2027-01-10T14:05:00Z, 2027-01-10T14:05:00+01:00, "2027-01-10 14:05" in this machine's zone, or an age such as 10m`, text)
}

func (f *restoreFlags) restoreFiles(ctx context.Context, c *cli, at time.Time) error {
	reader, instances, err := f.openArchive(ctx, c)
	if err != nil {
		return err
	}
	restore := servicewide.FileRestore{Reader: reader, Instances: instances, At: at, AllowsEarlier: f.allowsEarlier, Progress: &servicewide.Progress{}}
	stopProgress := c.showProgress(func() string { return "listing the archive" })
	var notices []string
	var totalBytes int64
	if c.instanceNames == nil {
		notices, err = restore.SelectInstancesOfTime(ctx)
	}
	if err == nil {
		totalBytes, err = restore.Plan(ctx)
	}
	if stopProgress(); err != nil {
		return err
	}
	stopProgress = c.showProgress(func() string {
		return fmt.Sprintf("restoring: %d of %d instances, %s of %s", restore.Progress.InstanceCount.Load(), len(restore.Instances),
			humanize.IBytes(uint64(min(restore.Progress.ByteCount.Load(), totalBytes))), humanize.IBytes(uint64(totalBytes)))
	})
	var files []servicewide.RestoredFile
	if f.mergedFile != "" {
		files, err = restore.WriteMergedFile(ctx, f.mergedFile)
	} else {
		defaultDirectory := reader.GetService() + "-" + cmp.Or(at, time.Now()).UTC().Format("20060102T150405Z")
		files, err = restore.WriteDirectory(ctx, cmp.Or(f.outputDirectory, defaultDirectory))
	}
	if stopProgress(); ctx.Err() != nil && err != nil {
		return errRestoreInterrupted
	} else if err != nil {
		return err
	}
	for _, notice := range notices {
		c.printNotice("%s", notice)
	}
	for _, file := range files {
		if file.Warning != "" {
			c.printNotice("%s", file.Warning)
		}
	}
	return c.printResult(files, func(p *printer) {
		p.printRow("INSTANCE", "RESTORED UNTIL", "FILE")
		for _, file := range files {
			p.printRow(file.Instance, formatTime(file.RestoredUntil), file.Path)
		}
	})
}
