package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/s3archive"
)

// inventoryTaskCount is the number of instances whose archives are listed at once.
const inventoryTaskCount = 8

// volumeTimeout bounds the first access to the directory of an archive.
const volumeTimeout = 15 * time.Second

// archiveFlags locate the archive of one service.
type archiveFlags struct{ location, keyFile, serviceID string }

func (f *archiveFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.location, "archive", os.Getenv("CALLKERNEL_ARCHIVE"), "`DIRECTORY` or s3://BUCKET/PREFIX of the archive (CALLKERNEL_ARCHIVE)")
	flags.StringVar(&f.keyFile, "archive-key", os.Getenv("CALLKERNEL_ARCHIVE_KEY"), "key `FILE` of an encrypted archive (CALLKERNEL_ARCHIVE_KEY)")
	flags.StringVar(&f.serviceID, "id", "", "`ID` of the archived service; default: that of the lock beside --directory, or the only one")
}

func (f *archiveFlags) openStore() (archive.Store, error) {
	switch {
	case f.location == "":
		return nil, newExitError(exitUsage, "no archive: pass --archive or set CALLKERNEL_ARCHIVE to the location in the service's ArchiveConfig")
	case strings.HasPrefix(f.location, "s3:"):
		return s3archive.Open(f.location)
	}
	store, err := archive.NewDirectoryStore(f.location)
	if err != nil {
		return nil, err
	}
	results := make(chan bool, 1)
	go func() { // A network volume can block it without a bound.
		info, err := os.Stat(f.location)
		results <- err == nil && info.IsDir()
	}()
	select {
	case isDirectory := <-results:
		if !isDirectory {
			return nil, newExitError(exitUsage, "--archive %q is not a directory", f.location)
		}
		return store, nil
	case <-time.After(volumeTimeout):
		return nil, fmt.Errorf("the volume of --archive %q has not responded within %v", f.location, volumeTimeout)
	}
}

// openArchive returns the archive of the selected service, and its selected instances. The directory is optional.
func (f *archiveFlags) openArchive(ctx context.Context, c *cli) (_ *archive.Reader, instances []string, err error) {
	var options archive.ReaderOptions
	var snapshot *directory.Snapshot
	if c.directoryFile != "" {
		if snapshot, err = (&session{cli: c}).loadLockedDirectory(); err != nil {
			return nil, nil, err
		}
	}
	if options.Service, err = c.selectOneService(snapshot); err != nil {
		return nil, nil, err
	}
	if options.ServiceID = f.serviceID; f.serviceID == "" && snapshot != nil {
		if lock := snapshot.GetLock(options.Service); lock != nil {
			options.ServiceID = lock.ID.String()
		}
	}
	if options.Store, err = f.openStore(); err != nil {
		return nil, nil, err
	}
	if options.Keys, err = archive.LoadKeys(f.keyFile); err != nil {
		return nil, nil, err
	}
	reader, err := archive.OpenReader(ctx, options)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range c.instanceNames {
		if err := base.ValidateName("instance", name); err != nil {
			return nil, nil, err
		}
		if !slices.Contains(instances, name) {
			instances = append(instances, name)
		}
	}
	if instances == nil {
		if instances, err = reader.ListInstances(); err == nil && snapshot != nil {
			instances, err = reader.AddArchivedInstances(ctx, instances, snapshot.ListServiceNames(options.Service))
		}
	}
	if err != nil && snapshot != nil && len(snapshot.ListServiceNames(options.Service)) > 0 {
		return reader, snapshot.ListServiceNames(options.Service), nil
	}
	return reader, instances, err
}

// selectOneService returns --service, or the service of --instance. snapshot may be nil.
func (c *cli) selectOneService(snapshot *directory.Snapshot) (string, error) {
	services := slices.Clone(c.serviceNames)
	for _, name := range c.instanceNames {
		if snapshot == nil {
			break
		}
		if instance, isListed := snapshot.GetInstance(name); isListed {
			services = append(services, instance.Service)
		}
	}
	slices.Sort(services)
	switch services = slices.Compact(services); {
	case c.databasePath != "" || c.address != "":
		return "", newExitError(exitUsage, "the command works on a whole service, so it takes --service instead of --database or --address")
	case len(services) != 1:
		return "", newExitError(exitUsage, "%d services are selected: pass --service with exactly one", len(services))
	}
	return services[0], nil
}

func newArchiveCommand(c *cli) *cobra.Command {
	var flags archiveFlags
	var verifies bool
	command := &cobra.Command{
		Use:   "archive -s SERVICE --archive LOCATION",
		Short: "Print the periods that a service's archive can restore",
		Long: `Print the periods in which each instance can be restored. The time between two periods is a gap.
The command reads only the archive, and exits with 6 if that lacks an object or has a damaged one.`,
		Example: "  callkernel archive -s payments --archive s3://backups/callkernel --verify",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return c.listInventories(command.Context(), &flags, verifies)
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&verifies, "verify", false, "also read every object, and compare it with its checksum")
	return command
}

func (c *cli) listInventories(ctx context.Context, flags *archiveFlags, verifies bool) error {
	reader, instances, err := flags.openArchive(ctx, c)
	if err != nil {
		return err
	}
	var progress servicewide.Progress
	var noteVerified func(int64)
	if verifies {
		noteVerified = func(byteCount int64) { progress.ByteCount.Add(byteCount) }
	}
	stopProgress := c.showProgress(func() string {
		return fmt.Sprintf("reading the archive: %d of %d instances, %s verified", progress.InstanceCount.Load(), len(instances),
			humanize.IBytes(uint64(progress.ByteCount.Load())))
	})
	inventories := make([]archive.Inventory, len(instances))
	err = archive.RunForEach(ctx, system.NewScheduler(), len(instances), inventoryTaskCount, func(ctx context.Context, index int) (err error) {
		defer progress.InstanceCount.Add(1)
		inventories[index], err = reader.BuildInventory(ctx, instances[index], noteVerified)
		return err
	})
	if stopProgress(); err != nil {
		return err
	}
	if err := c.printResult(inventories, func(p *printer) { printInventories(p, inventories) }); err != nil {
		return err
	}
	if damaged := slices.DeleteFunc(inventories, func(inventory archive.Inventory) bool { return len(inventory.Problems) == 0 }); len(damaged) > 0 {
		return newExitError(exitUnhealthy, "the archive of %d of %d instances has problems", len(damaged), len(instances))
	}
	return nil
}

func printInventories(p *printer, inventories []archive.Inventory) {
	var objectCount, byteCount int64
	p.printRow("INSTANCE", "HISTORY", "FROM", "UNTIL", "BASES")
	for _, inventory := range inventories {
		objectCount, byteCount = objectCount+inventory.Objects, byteCount+inventory.Bytes
		for _, period := range inventory.Periods {
			// The printed times are rounded inward, so that --at accepts them.
			from := period.From.Add(time.Millisecond - 1).Truncate(time.Millisecond)
			p.printRow(inventory.Instance, period.History, formatTime(from), formatTime(period.Until), period.Bases)
		}
	}
	p.printLine("")
	for _, inventory := range inventories {
		for _, problem := range inventory.Problems {
			p.printLine("%s: %s", inventory.Instance, problem)
		}
		if inventory.UnencryptedBases > 0 {
			p.printLine("%s: the periods before the first key are omitted; to list or restore them, omit --archive-key", inventory.Instance)
		}
	}
	p.printLine("%d objects, %s", objectCount, humanize.IBytes(uint64(byteCount)))
}
