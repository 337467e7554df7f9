package callkernel

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// TimeColumns tells [Kernel.ConvertTimes] which texts are times. Its fields have names of the form "TABLE.COLUMN":
//
//	Convert []string // hold time.Time arguments, but are not declared as DATE, DATETIME or TIMESTAMP
//	Keep    []string // stay as they are; also the names of tables, indexes, views and triggers whose SQL has "+00:00"
type TimeColumns = database.TimeColumns

// ConvertTimes changes a database of an earlier release, in which a time.Time argument ends in "+00:00", to the text of
// CURRENT_TIMESTAMP. In one migration, it rewrites those values in every DATE, DATETIME and TIMESTAMP column without firing triggers,
// and makes later arguments match them. It does nothing in a database that already has the new text.
//
// It changes nothing and returns an error if another column has such text and columns does not list it, or if a constraint fails.
// While the previous release may still run the instance, it returns [ErrUnsupportedVersion].
//
// A database of at most 16 MiB without such text needs no conversion. In any other, until it is converted, a statement returns
// [ErrStatementDenied] if it compares a time argument, other than as the bound of a range, with the same time without the suffix,
// or writes it over that value in a unique key. To detect that, the statement first runs as a trial that is rolled back, 2 to 4
// times for each time argument of whole milliseconds. A trial can trigger a ROLLBACK conflict clause, and such a write is refused
// while the rows of another write are open.
// Beyond 16 such arguments, those of one IN list, or of one column of VALUES or CASE, share their trials.
func (k *Kernel) ConvertTimes(ctx context.Context, columns TimeColumns) error {
	return k.engine.Migrate(ctx, func(ctx context.Context, tx *engine.Tx) error { return tx.ConvertTimes(ctx, columns) })
}
