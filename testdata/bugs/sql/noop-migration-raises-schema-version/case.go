package main

import (
	"context"
	"fmt"
	"os"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

// Release N has the first N scripts. The second fails, because the table has duplicate keys.
var migrationScripts = []string{
	"CREATE TABLE effects (key TEXT)",
	"CREATE UNIQUE INDEX effects_key ON effects (key)",
}

// applyMigration follows the example in docs/migrations.md.
func applyMigration(ctx context.Context, tx *callkernel.Tx, targetVersion int) error {
	var version int
	if err := tx.QueryRowContext(ctx, "PRAGMA user_version").Scan(&version); err != nil || version >= targetVersion {
		return err
	}
	_, err := tx.ExecContext(ctx, fmt.Sprintf("%s; PRAGMA user_version = %d", migrationScripts[targetVersion-1], targetVersion))
	return err
}

func declareService(release int) serviceDeclaration {
	charge := callkernel.NewMethod[string, struct{}]("booking", "charge")
	firstVersion := 1
	if os.Getenv("CONTROL") == "1" { // The control omits the Migrate call that only reads.
		firstVersion = release
	}
	return serviceDeclaration{
		configureNode: func(config *callkernel.NodeConfig) { config.SchemaVersion = release },
		migrateTables: func(ctx context.Context, k *callkernel.Kernel) error {
			for version := firstVersion; version <= release; version++ {
				if err := k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return applyMigration(ctx, tx, version) }); err != nil {
					return err
				}
			}
			return nil
		},
		registerHandlers: func(k *callkernel.Kernel) {
			charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, key string) (struct{}, error) {
				return struct{}{}, insertEffect(ctx, tx, key)
			})
		},
		routes: []callkernelhttp.Route{callkernelhttp.ExposeMethod(charge, func(key string) string { return key })},
	}
}
