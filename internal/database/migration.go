package database

import (
	"context"
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// selectChangeMark returns a text that differs after any change of the schema or of a row.
	selectChangeMark = "SELECT schema_version || ' ' || total_changes() FROM pragma_schema_version"

	selectViolation = `SELECT format('row %s of table "%w" refers to no row of table "%w"', ifnull(rowid, 'without rowid'), "table", parent)
		FROM pragma_foreign_key_check LIMIT 1`

	// selectMissingParent finds what selectViolation misses while the child table is empty. It results from
	// renaming the old table instead of the new one, which makes SQLite redirect the foreign keys.
	selectMissingParent = `SELECT format('table "%w" refers to table "%w", which does not exist', child.name, reference."table")
		FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS reference
		WHERE child.type = 'table' AND NOT EXISTS (SELECT 1 FROM sqlite_schema WHERE name = reference."table" COLLATE NOCASE) LIMIT 1`

	selectCascadingChild = `SELECT child.name FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS reference
		WHERE child.type = 'table' AND reference."table" = ?1 COLLATE NOCASE AND child.name <> ?1 COLLATE NOCASE
		AND reference.on_delete IN ('CASCADE', 'SET NULL', 'SET DEFAULT') LIMIT 1`
)

// RunMigration is RunFunction under the conditions of https://sqlite.org/lang_altertable.html#otheralter:
// foreign keys are not enforced while fn runs, and are checked as a whole afterwards.
//
// The manual switches enforcement outside the transaction, because SQLite counts deferred violations only
// while it is on. That count is zero between functions, so a migration can share a transaction like any other.
func (db *DB) RunMigration(fn func(*Tx) error) error {
	if db.replica != nil && db.function == nil && !db.inTransaction {
		// The log that the node's instances share cannot be truncated past a commit that is only in this WAL.
		db.checkpointer.shouldTruncate.Store(true)
		if err := db.Maintain(); err != nil {
			return err
		}
	}
	return db.RunFunction(func(tx *Tx) (err error) {
		db.layer.LimitGrowth(0, nil)
		tx.scripts = newScriptCache((&guard{conn: db.writer, isMigration: true}).prepare)
		defer tx.scripts.close()
		if err := db.recordFailure(errors.Join(db.cacheSizer.maximize(), db.writer.EnforceForeignKeys(false))); err != nil {
			return err
		}
		defer func() { _ = db.recordFailure(db.writer.EnforceForeignKeys(true)) }() // RunFunction returns the failure.
		before, err := queryValue[string](db.writer, selectChangeMark)
		if err != nil {
			return db.recordFailure(err)
		}
		// Ending tx closes its open rows, which can complete a write, and excludes fn's other goroutines.
		if err := tx.run(fn); err != nil {
			return err
		}
		return db.checkForeignKeys(before)
	})
}

// checkForeignKeys reads every table that has a foreign key, unless nothing has changed since changeMark. A
// service calls its migration at each start, and mostly finds nothing to do.
func (db *DB) checkForeignKeys(changeMark string) error {
	if db.err != nil {
		return db.err
	}
	if current, err := queryValue[string](db.writer, selectChangeMark); err != nil || current == changeMark {
		return db.recordFailure(err)
	}
	for _, query := range []string{selectMissingParent, selectViolation} {
		switch violation, err := queryValue[string](db.writer, query); {
		case err != nil: // A foreign key can name columns that lack a unique index.
			return fmt.Errorf("check the foreign keys after the migration: %w", db.checkApplicationError(err))
		case violation != "":
			return errors.New("FOREIGN KEY constraint failed after the migration: " + violation)
		}
	}
	return nil
}

// checkDropTable refuses to drop a table if its implicit DELETE would change another table. It ignores whether
// there are rows, so that a faulty migration already fails on an empty test database.
func (c *connection) checkDropTable(name string) error {
	return c.kernelScripts.query(context.Background(), selectCascadingChild, func(row Row) error {
		return base.Errorf(base.CodeStatementDenied,
			"dropping table %q is not allowed here: its ON DELETE action would change table %q; use Kernel.Migrate", name, row.Text(0))
	}, []any{name})
}
