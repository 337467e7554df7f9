package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// A backup waits for staleReplicaTimeout, so that an election does not fail it.
const staleReplicaTimeout = 10 * time.Second

func newBackupCommand(c *cli) *cobra.Command {
	var allowsStale bool
	command := &cobra.Command{
		Use:   "backup --database FILE DESTINATION",
		Short: "Write a consistent copy of a running or stopped instance's database",
		Long: `Write a consistent copy of a running or stopped instance's database to a new file. The copy is marked
as one, so however it is restored, it runs nothing until "callkernel recover" or, if the instance had been
shut down, until every peer has confirmed that it lost no commit.`,
		Example: "  callkernel backup --database payments-1.db /backups/payments-1.db",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return c.backUpDatabase(command.Context(), args[0], allowsStale)
		},
	}
	command.Flags().BoolVar(&allowsStale, "allow-stale", false, "copy a replica although it does not receive the instance's commits")
	return command
}

func (c *cli) waitUntilCurrent(ctx context.Context, reader *database.Reader) error {
	waitContext, cancel := context.WithTimeout(ctx, staleReplicaTimeout)
	defer cancel()
	if err := reader.WaitUntilCurrent(waitContext); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		return err
	}
	return newExitError(exitFailure, "replica %q may be stale, because it has no leader or is catching up, or its node is paused or has crashed: "+
		"back up another replica, or pass --allow-stale to copy it without the commits that it lacks; "+
		"if the node was rolled back to 0579392, delete %q", c.databasePath, reader.GetCurrentLockPath())
}

func (c *cli) backUpDatabase(ctx context.Context, destination string, allowsStale bool) error {
	instance, err := c.readDatabaseOwner(ctx)
	if err != nil {
		return err
	}
	reader, err := database.OpenReader(c.databasePath)
	if err != nil {
		return err
	}
	defer reader.Close()
	if !allowsStale {
		if err := c.waitUntilCurrent(ctx, reader); err != nil {
			return err
		}
	}
	if err := reader.Backup(ctx, destination, store.MarkAsCopy); err != nil {
		return err
	}
	return c.printResult(map[string]string{"instance": instance, "path": destination}, func(p *printer) {
		p.printLine("Wrote a copy of the database of %s to %s.", instance, destination)
	})
}

// readDatabaseOwner returns the instance to which --database belongs.
func (c *cli) readDatabaseOwner(ctx context.Context) (string, error) {
	if c.databasePath == "" {
		return "", newExitError(exitUsage, "no database file: pass --database")
	}
	s := &session{cli: c}
	defer s.closeTargets()
	if err := s.openTargets(ctx); err != nil {
		return "", err
	}
	return s.selected[0].Name, nil
}
