package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/node"
	"github.com/gulmarfreight/callkernel/internal/replication"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// A backup waits for staleReplicaTimeout, so that an election does not fail it.
const staleReplicaTimeout = 10 * time.Second

func newBackupCommand(c *cli) *cobra.Command {
	var allowsStale bool
	command := &cobra.Command{
		Use:   "backup {--service NAME DIRECTORY | --database FILE DESTINATION}",
		Short: "Write a consistent copy of each instance of a service, or of one database file",
		Long: `Write a consistent copy of each selected instance to DIRECTORY/INSTANCE.db, through the admin API. The directory
has a file INCOMPLETE until every instance is saved; repeat the command to continue such a backup.
With --database, copy that file of a running node or a stopped single copy to the new file DESTINATION.
A copy is marked as one, so however it is restored, it runs nothing until "callkernel recover" or, if the
instance had been shut down, until every peer has confirmed that it lost no commit.

A repeated backup keeps the files of the last hour, and any other DIRECTORY with a .db file is refused. An instance's
WAL grows until its copy is transferred.

FILE is DataDirectory/NODE.db.replicas/INSTANCE.db, or DataDirectory/NODE.db for the instance with the node's name.
For a crashed single copy, the command first applies the log to FILE, so run it as the service's user. The copy has
every commit from before the command, and a follower may be unable to take over while it is read. A replica that is
stopped, paused, catching up or without a majority needs --allow-stale. A stopped single copy does not. A replica with
a partial commit or an outdated page is always refused, and so is a new database that is fenced. Restore only results
of this command: beside its log, a plain copy of FILE can be brought up to date instead.`,
		Example: "  callkernel backup -s payments /backups/payments-2027-01-10\n  callkernel backup --database payments-1.db /backups/payments-1.db",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			switch {
			case c.databasePath != "":
				return c.backUpDatabase(command.Context(), args[0], allowsStale)
			case allowsStale:
				return newExitError(exitUsage, "--allow-stale needs --database")
			}
			return c.runQuery(backUpService)(command, args)
		},
	}
	command.Flags().BoolVar(&allowsStale, "allow-stale", false, "copy a replica although it does not receive the instance's commits")
	return command
}

// replayLog gives a stopped single copy the commits that only its log has, and reports whether the file then has all. It refuses
// any other replica of a stopped node, since the instance can have continued on the other nodes.
func (c *cli) replayLog(ctx context.Context) (isCurrent bool, _ error) {
	path, err := filepath.Abs(c.databasePath)
	if err != nil {
		return false, err
	}
	// The log is beside the path that the node was given, which can be a symbolic link or its target.
	if err = node.ReplayLog(path, system.GetEnvironment(ctx)); errors.Is(err, replication.ErrNotInLog) {
		if target, linkErr := filepath.EvalSymlinks(path); linkErr == nil && target != path {
			err = node.ReplayLog(target, system.GetEnvironment(ctx))
		}
	}
	switch {
	case errors.Is(err, replication.ErrNotInLog) || base.GetCode(err) == base.CodeDatabaseLocked:
		return false, nil
	case errors.Is(err, replication.ErrNotSoleVoter):
		return false, c.newStaleReplicaError("its node is stopped, and other nodes can have later commits")
	case err != nil:
		return false, fmt.Errorf("replay the log of %q, which --allow-stale does not require: %w", c.databasePath, err)
	}
	return true, nil
}

func (c *cli) waitUntilCurrent(ctx context.Context, reader *database.Reader) error {
	waitContext, cancel := context.WithTimeout(ctx, staleReplicaTimeout)
	defer cancel()
	if err := reader.WaitUntilCurrent(waitContext); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		return err
	}
	return c.newStaleReplicaError("it reaches no majority or is catching up, its node is paused, or its log is not beside it")
}

func (c *cli) newStaleReplicaError(cause string) error {
	return newExitError(exitFailure, "replica %q may be stale, because %s: "+
		"back up a replica of a running node, or pass --allow-stale to copy it without the commits that it lacks", c.databasePath, cause)
}

func (c *cli) backUpDatabase(ctx context.Context, destination string, allowsStale bool) error {
	isCurrent, err := c.replayLog(ctx)
	if err != nil && !allowsStale {
		return err
	}
	instance, err := c.readDatabaseOwner(ctx)
	if err != nil {
		return err
	}
	reader, err := database.OpenReader(c.databasePath)
	if err != nil {
		return err
	}
	defer reader.Close()
	if !isCurrent && !allowsStale {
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
