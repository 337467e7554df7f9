package apitest_test

import (
	"context"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestMigrateRebuildsParentAndKeepsChildren(t *testing.T) {
	ctx, node := startSingleNode(t, handleCharge)
	node.Exec(shipmentSchema)
	require.NoError(t, node.Kernel.Migrate(ctx, runScript("PRAGMA foreign_keys = OFF;"+rebuildShipments+"PRAGMA foreign_keys = ON")))
	node.Restart()
	require.Equal(t, 3, node.QueryInt("SELECT count(*) FROM parcels JOIN shipments ON shipments.id = shipment WHERE weight = 0"))

	require.NoError(t, node.Kernel.Migrate(ctx, runScript("CREATE INDEX by_shipment ON parcels (shipment)")))
	node.Exec("DELETE FROM shipments")
	require.Zero(t, node.QueryInt("SELECT count(*) FROM parcels"), "foreign keys must be enforced again")
	completeCall(t, node, charge, 1)
}

func TestFailedMigrationChangesNothing(t *testing.T) {
	ctx, node := startSingleNode(t)
	node.Exec(shipmentSchema)
	abort := func(end func()) callkernel.TxFunc {
		return func(ctx context.Context, tx *callkernel.Tx) error {
			defer end()
			return runScript(rebuildShipments)(ctx, tx)
		}
	}
	for expected, migration := range map[string]callkernel.TxFunc{
		`row 1 of table "parcels" refers to no row of table "shipments"`: runScript(rebuildShipments + "DELETE FROM shipments"),
		`table "parcels" refers to table "old", which does not exist`: runScript(
			"DELETE FROM parcels; ALTER TABLE shipments RENAME TO old; CREATE TABLE shipments (id INTEGER PRIMARY KEY); DROP TABLE old"),
		"foreign key mismatch":    runScript("DROP TABLE shipments; CREATE TABLE shipments (id INTEGER)"),
		"reserved for the kernel": runScript(rebuildShipments + "CREATE TABLE callkernel_mine (id)"),
		"rolled back":             runScript(rebuildShipments + "INSERT OR ROLLBACK INTO shipments (id) VALUES (1)"),
		"application bug":         abort(func() { panic("application bug") }),
		"runtime.Goexit":          abort(runtime.Goexit),
	} {
		require.ErrorContains(t, node.Kernel.Migrate(ctx, migration), expected)
		require.Equal(t, 3, node.QueryInt("SELECT count(*) FROM parcels"))
		require.Equal(t, 1, node.QueryInt("SELECT count(*) FROM pragma_table_info('shipments')"))
		require.ErrorContains(t, node.Kernel.Update(ctx, runScript("INSERT INTO parcels (shipment) VALUES (2)")), "FOREIGN KEY")
	}
}
