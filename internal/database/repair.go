package database

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"

	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

const (
	// RestoredSchema is the name under which a repair script reads its copy.
	RestoredSchema = "restored"
	// RepairCopySuffix names the file beside a database in which its node receives that copy.
	RepairCopySuffix = "-repair-copy"
)

// leadingBlankPattern matches the text before the first statement.
var leadingBlankPattern = regexp.MustCompile(`^(?:[\s;\x{feff}]|` + commentPattern + `)*`)

// RepairChanges is what a repair script has changed.
type RepairChanges struct {
	// Tables is sorted by name.
	Tables []TableChanges `json:"tables"`
	// Schema has an entry such as "created table bookings" for each changed object. The rows of a dropped table are not counted.
	Schema []string `json:"schema,omitzero"`
}

// TableChanges counts the changed rows of one table.
type TableChanges struct {
	Table string `json:"table"`
	sqlite.RowCounts
}

// RunRepairScript runs script in the function of RunMigration, with the file copyPath attached read-only as RestoredSchema. The script
// has the limits of an application's SQL. The end of ctx interrupts it, and can roll back the whole transaction.
//
// SQLite cannot detach a file within the transaction that has read it, so DB.Commit or DB.Rollback does that.
func (tx *Tx) RunRepairScript(ctx context.Context, copyPath, script string) (changes RepairChanges, _ error) {
	if offset := strings.IndexByte(script, 0); offset >= 0 {
		return changes, base.Errorf(base.CodeInvalidArgument, "the script has a NUL byte at offset %d", offset)
	}
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if err := tx.beginStatementLocked(ctx); err != nil {
		return changes, err
	}
	location := url.URL{Scheme: "file", Path: copyPath, RawQuery: "mode=ro&immutable=1"}
	if err := tx.conn.kernelScripts.exec(ctx, "ATTACH ? AS "+RestoredSchema, []any{location.String()}); err != nil {
		return changes, base.Errorf(base.CodeInvalidArgument, "attach the copy: %s", err.Error())
	}
	tx.conn.restoredOnlyTables = map[string]bool{}
	schemaBefore, err := tx.conn.readSchemaObjects()
	if err != nil {
		return changes, tx.db.recordFailure(err)
	}
	countsByTable, err := tx.conn.CountRowChanges(func() error { return tx.runRepairStatementsLocked(ctx, script) })
	if err != nil {
		return changes, err
	}
	if err := tx.db.dropTemporaryObjects(); err != nil { // A dry run must fail as the repair would.
		return changes, err
	}
	changes.Tables = []TableChanges{}
	for _, table := range slices.Sorted(maps.Keys(countsByTable)) {
		changes.Tables = append(changes.Tables, TableChanges{table, *countsByTable[table]})
	}
	schemaAfter, err := tx.conn.readSchemaObjects()
	changes.Schema = describeSchemaChanges(schemaBefore, schemaAfter)
	return changes, tx.db.recordFailure(cmp.Or(err, tx.conn.readRestoredOnlyTables()))
}

// CheckForeignKeys runs the check with which RunMigration ends, for a function that is about to discard its changes.
func (tx *Tx) CheckForeignKeys() error {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	return tx.db.checkForeignKeys("")
}

func (tx *Tx) runRepairStatementsLocked(ctx context.Context, script string) error {
	source := sqlite.NewSource(script)
	defer source.Close()
	compiler := &guard{conn: tx.conn, isMigration: true, isRepair: true}
	isInTransaction, statementCount := false, 0
	for !blankPattern.MatchString(source.GetTail()) {
		offset := len(script) - len(source.GetTail())
		prepared, err := compiler.prepare(&source)
		if prepared.Statement != nil {
			source.Skip(prepared.text)
			err = runRepairStatement(ctx, prepared, &isInTransaction)
		} else if err == nil {
			break
		}
		if statementCount++; err != nil {
			if failure := tx.checkErrorLocked(err); !sqlite.IsStatementFailure(err) {
				return failure
			}
			offset += len(leadingBlankPattern.FindString(script[offset:]))
			return convertStatementError(fmt.Errorf("the statement in line %d: %w", 1+strings.Count(script[:offset], "\n"), err))
		}
	}
	switch {
	case statementCount == 0:
		return base.Errorf(base.CodeInvalidArgument, "the script has no statement")
	case isInTransaction:
		return base.Errorf(base.CodeInvalidArgument, "the script has BEGIN without COMMIT")
	}
	return nil
}

// runRepairStatement closes prepared. BEGIN and COMMIT have no effect, since the whole script is one transaction.
func runRepairStatement(ctx context.Context, prepared statement, isInTransaction *bool) error {
	defer prepared.Close()
	switch control := prepared.control; {
	case prepared.CountParameters() > 0:
		return base.Errorf(base.CodeStatementDenied, "it has a parameter; write its value into the statement")
	case control == nil:
	case control.isSavepoint || control.verb == "ROLLBACK":
		return base.Errorf(base.CodeStatementDenied, "ROLLBACK and savepoints are not allowed; a dry run discards the changes of a script")
	default:
		*isInTransaction = control.verb == "BEGIN"
	}
	for ctx.Err() == nil {
		if hasRow, err := prepared.StepInterruptibly(ctx); !hasRow {
			return err
		}
	}
	return ctx.Err()
}

func (c *connection) readRestoredOnlyTables() error {
	const query = "SELECT lower(name) FROM " + RestoredSchema + ".sqlite_schema EXCEPT SELECT lower(name) FROM main.sqlite_schema"
	return c.kernelScripts.query(context.Background(), query, func(row Row) error {
		c.restoredOnlyTables[row.Text(0)] = true
		return nil
	}, nil)
}

// usesRestoredSchema protects the later functions of a repair's batch, for which SQLite would take a missing table from the copy. It names
// no schema for a table of which a statement reads no column.
func (c *connection) usesRestoredSchema(action sqlite.Action) bool {
	if c.restoredOnlyTables == nil {
		return false
	}
	isUnqualifiedRead := action.Code == sqlite3.SQLITE_READ && action.Schema == ""
	return action.Schema == RestoredSchema || isUnqualifiedRead && c.restoredOnlyTables[strings.ToLower(action.First)]
}

// detachRestoredSchema follows the end of a transaction.
func (c *connection) detachRestoredSchema() error {
	if c.restoredOnlyTables == nil {
		return nil
	}
	c.restoredOnlyTables = nil
	return c.exec("DETACH " + RestoredSchema)
}

// readSchemaObjects maps a text such as "table bookings" to the object's definition.
func (c *connection) readSchemaObjects() (map[string]string, error) {
	objects := map[string]string{}
	return objects, c.kernelScripts.query(context.Background(), "SELECT type || ' ' || name, sql FROM main.sqlite_schema WHERE sql NOT NULL",
		func(row Row) error {
			objects[row.Text(0)] = row.Text(1)
			return nil
		}, nil)
}

func describeSchemaChanges(before, after map[string]string) (changes []string) {
	for name, definition := range after {
		if earlier, existed := before[name]; !existed {
			changes = append(changes, "created "+name)
		} else if earlier != definition {
			changes = append(changes, "altered "+name)
		}
	}
	for name := range before {
		if _, exists := after[name]; !exists {
			changes = append(changes, "dropped "+name)
		}
	}
	slices.Sort(changes)
	return changes
}

// CheckIntegrity reads every page, so that no statement of a repair meets a damaged one on the writer.
func (r *Reader) CheckIntegrity(ctx context.Context) error {
	return r.runInSnapshot(ctx, func(conn *connection) error {
		return conn.kernelScripts.query(ctx, "PRAGMA ignore_check_constraints = ON; PRAGMA quick_check(1)", func(row Row) error {
			if report := row.Text(0); report != "ok" {
				return base.Errorf(base.CodeCorrupt, "a page has a wrong checksum or structure: %s", strings.ReplaceAll(report, "\n", " "))
			}
			return nil
		}, nil)
	})
}
