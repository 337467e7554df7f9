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
func (k *Kernel) ConvertTimes(ctx context.Context, columns TimeColumns) error {
	return k.engine.Migrate(ctx, func(ctx context.Context, tx *engine.Tx) error { return tx.ConvertTimes(ctx, columns) })
}
