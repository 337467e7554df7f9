package database

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// selectTemporaryDrops begins with the virtual tables, which drop their shadow tables.
	selectTemporaryDrops = `SELECT format('DROP %s IF EXISTS temp."%w";', type, name) FROM temp.sqlite_schema
		WHERE type IN ('table', 'view') AND name <> 'sqlite_sequence' ORDER BY rootpage`
	selectTemporaryTrigger  = `SELECT name FROM temp.sqlite_schema WHERE type = 'trigger' LIMIT 1`
	countTemporarySequences = `SELECT count(*) FROM temp.sqlite_schema WHERE name = 'sqlite_sequence'`
	// renameTemporarySequence takes the next schema version, whose assignment makes SQLite reload the TEMP schema and no other.
	renameTemporarySequence = `UPDATE temp.sqlite_schema SET name = 'callkernel_sequence', tbl_name = 'callkernel_sequence',
		sql = 'CREATE TABLE callkernel_sequence (name, seq)' WHERE name = 'sqlite_sequence'; PRAGMA temp.schema_version = %d`
)

// dropTemporaryObjects ends a function whose changes are kept. A TEMP object belongs to the writer's connection, so no replica has it, and
// it would hide the table of its name from all later functions.
//
// A function that leaves a TEMP trigger on a permanent table fails instead, since no later statement would report that it is gone.
func (db *DB) dropTemporaryObjects() error {
	if isWritable, err := db.writer.IsTemporarySchemaWritable(); err != nil || !isWritable || db.err != nil {
		return db.recordFailure(err)
	}
	var drops strings.Builder
	err := db.writer.kernelScripts.query(context.Background(), selectTemporaryDrops, func(row Row) error {
		drops.WriteString(row.Text(0))
		return nil
	}, nil)
	if err == nil && drops.Len() > 0 {
		wasEnforced := db.writer.EnforcesForeignKeys() // The tables can refer to each other.
		err = errors.Join(db.writer.EnforceForeignKeys(false), db.writer.exec(drops.String()), db.writer.EnforceForeignKeys(wasEnforced))
	}
	if err == nil {
		err = db.writer.dropTemporarySequence()
	}
	if err != nil {
		return db.checkApplicationError(err)
	}
	trigger, err := queryValue[string](db.writer, selectTemporaryTrigger)
	if err != nil || trigger == "" {
		return db.recordFailure(err)
	}
	return base.Errorf(base.CodeStatementDenied, "TEMP trigger %q would outlast its transaction function, but only on this node: "+
		"drop it at the end, or create it without TEMP", trigger)
}

// dropTemporarySequence drops the sqlite_sequence that AUTOINCREMENT has created in the TEMP schema. SQLite refuses to drop or alter a table
// of that name.
func (c *connection) dropTemporarySequence() error {
	if count, err := queryValue[int64](c, countTemporarySequences); err != nil || count == 0 {
		return err
	}
	version, err := queryValue[int64](c, "PRAGMA temp.schema_version")
	if err != nil {
		return err
	}
	if err := c.RunWithWritableSchema(func() error { return c.exec(fmt.Sprintf(renameTemporarySequence, int32(version+1))) }); err != nil {
		return err
	}
	return c.exec("DROP TABLE temp.callkernel_sequence")
}
