package main

import (
	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

func newAdoptCommand(c *cli) *cobra.Command {
	return &cobra.Command{
		Use:   "adopt --database FILE",
		Short: "Accept the content of a stopped database that fails its checksums",
		Long: `Accept the content of a stopped database that fails its checksums, because another program wrote to it after
a crash. The command checks the database's structure and renews the checksums, so a damaged value would be
accepted too: prefer a backup or another replica unless you know the cause. It discards the commits from a
damaged part of the WAL on, and makes a replica an unreplicated database. Copy the files first.`,
		Example: "  callkernel adopt --database payments-1.db",
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return c.adoptDatabase() },
	}
}

func (c *cli) adoptDatabase() error {
	if c.databasePath == "" {
		return newExitError(exitUsage, "no database file: pass --database")
	}
	if err := database.Adopt(c.databasePath, base.Environment{}); err != nil {
		return err
	}
	return c.printResult(map[string]string{"path": c.databasePath}, func(p *printer) {
		p.printLine("Renewed the checksums of %s.", c.databasePath)
	})
}
