package engine

import (
	"context"
	"database/sql"

	"github.com/gulmarfreight/callkernel/internal/database"
)

// OpenPool returns a pool on tx whose rollbacks also discard the calls, cancels, signals and timers that they cover.
func (tx *Tx) OpenPool() *sql.DB { return tx.sql.OpenPool(tx.markDraft) }

// OpenContextPool is OpenPool for the innermost Tx of each statement's context.
func OpenContextPool() *sql.DB {
	return database.OpenContextPool(func(ctx context.Context) database.LibraryAccess {
		if tx, ok := ctx.Value(innermostTxKey{}).(*Tx); ok {
			return database.LibraryAccess{Tx: tx.sql, Mark: tx.markDraft}
		}
		return database.LibraryAccess{}
	})
}

func (tx *Tx) markDraft() (rollBack func(), hasChanges func() bool) {
	if tx.checkWritable() != nil {
		return func() {}, func() bool { return false }
	}
	return tx.draft.Mark()
}
