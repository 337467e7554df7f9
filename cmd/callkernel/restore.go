package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

type restoreFlags struct {
	archiveFlags
	at, outputDirectory, mergedFile string
	allowsEarlier                   bool
}

func newRestoreCommand(c *cli) *cobra.Command {
	var flags restoreFlags
	command := &cobra.Command{
		Use:   "restore -s SERVICE [--at TIME] [--to DIRECTORY | --merge FILE]",
		Short: "Restore a service's databases from its archive",
		Long: `Write the state of each instance at a time to DIRECTORY/INSTANCE.db, which is an ordinary SQLite file and a backup.
That reads only the archive, so the service keeps running. "callkernel repair" returns rows from the files.

TIME is 2027-01-10T14:05:00+01:00, "2027-01-10 14:05" in this machine's zone, or an age such as 10m.`,
		Example: `  callkernel restore -s booking --archive /mnt/archive --at 2027-01-10T14:05:00Z --to before-delete
  callkernel restore -s booking --archive s3://backups/callkernel --merge booking.db`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			at, err := parseRestoreTime(flags.at, time.Now())
			if err != nil {
				return err
			}
			return flags.restoreFiles(command.Context(), c, at)
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.at, "at", "", "restore the last commit before `TIME`; default: the end of the archive")
	command.Flags().StringVar(&flags.outputDirectory, "to", "", "write the files to `DIRECTORY`; default: SERVICE-TIME")
	command.Flags().StringVar(&flags.mergedFile, "merge", "", "write the rows of all instances to one `FILE`, with the name of each")
	command.Flags().BoolVar(&flags.allowsEarlier, "allow-earlier", false, "accept the latest earlier state of an instance whose archive lacks TIME")
	command.MarkFlagsMutuallyExclusive("to", "merge")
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
	totalBytes, err := restore.Plan(ctx)
	if stopProgress(); err != nil {
		return err
	}
	stopProgress = c.showProgress(func() string {
		return fmt.Sprintf("restoring: %d of %d instances, %s of %s", restore.Progress.InstanceCount.Load(), len(instances),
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
		return newExitError(exitFailure, "the restore was interrupted; repeat the command")
	} else if err != nil {
		return err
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
