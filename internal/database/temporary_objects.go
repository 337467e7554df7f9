package database

import (
	"context"
	"errors"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// selectTemporaryDrops begins with the virtual tables, which drop their shadow tables.
	selectTemporaryDrops = `SELECT format('DROP %s IF EXISTS temp."%w";', type, name) FROM temp.sqlite_schema
		WHERE type IN ('table', 'view') AND name NOT LIKE 'sqlite\_%' ESCAPE '\' ORDER BY rootpage`
	selectTemporaryTrigger = `SELECT name FROM temp.sqlite_schema WHERE type = 'trigger' LIMIT 1`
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
