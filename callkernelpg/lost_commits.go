package callkernelpg

import (
	"context"
	"encoding/json"
	"math"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// missingCursor stands for a row that does not exist.
var missingCursor = cursor{batch: math.MinInt64}

// restoredBatch precedes every batch of a kernel, and so marks PostgreSQL as rolled back. An operator sets it after a restore.
const restoredBatch = -1

// synchronizeCursors reads the kernel's cursor, and replaces stored if one side has lost commits. A deposed leader cannot take its successor's
// progress for such a loss, since it commits on its kernel after it has read stored.
func (r *relay) synchronizeCursors(ctx context.Context, stored cursor) error {
	r.committed = cursor{}
	if err := r.claimOutbox(ctx); err != nil {
		return err
	}
	var own cursor
	var latestIncarnation int64
	if err := r.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		own.incarnation = int64((*engine.Tx)(tx).GetIncarnation())
		return tx.QueryRowContext(ctx, `INSERT INTO callkernelpg_relay VALUES (1, 0, 1) ON CONFLICT (id) DO UPDATE SET load_count = load_count + 1
			RETURNING batch, coalesce((SELECT incarnation FROM callkernelpg_incarnation), 0)`).Scan(&own.batch, &latestIncarnation)
	}); err != nil {
		return err
	}
	var err error
	switch r.committed = own; stored {
	case own, cursor{own.incarnation, own.batch + 1}:
	case missingCursor:
		if own.batch > 0 { // The row has existed. The next round replaces this one.
			own.batch = restoredBatch
		}
		// The named conflict needs the primary key, so this fails while pg_restore is still loading the tables.
		_, err = r.store.runStatement(ctx, nil, `INSERT INTO callkernel_relays (service, incarnation, batch)
			SELECT $1::text, $2::bigint, $3::bigint FROM `+requireSync+` ON CONFLICT (service) DO NOTHING`, r.store.service, own.incarnation, own.batch)
	default:
		if err := r.repeatLostCancels(ctx); err != nil {
			return err
		}
		// A recovery lowers the batch number, so a higher one of another incarnation can precede a batch of this one.
		err = r.replaceCursor(ctx, stored, stored.batch < own.batch || stored.incarnation != own.incarnation && latestIncarnation == own.incarnation)
	}
	if err == nil {
		r.synchronizedIncarnation.Store(own.incarnation)
	}
	return err
}

// repeatLostCancels adds a cancel to the outbox for each call that the kernel holds although its row is cancelled. A recovered kernel
// would otherwise let an operator send it.
func (r *relay) repeatLostCancels(ctx context.Context) error {
	for after := ID(""); ; {
		var page []heldCall
		if err := r.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			page, err = listHeldCalls(ctx, tx, after)
			return err
		}); err != nil || len(page) == 0 {
			return err
		}
		ids := make([]ID, len(page))
		for index, held := range page {
			ids[index], after = held.id, held.id
		}
		encodedIDs, _ := json.Marshal(ids) // They are strings.
		if _, err := r.store.runStatement(ctx, nil, `INSERT INTO callkernel_outbox (service, id)
			SELECT service, id FROM callkernel_calls, `+requireSync+`
			WHERE id = ANY (ARRAY(SELECT jsonb_array_elements_text($2::text::jsonb)::uuid)) AND service = $1 AND state = 'cancelled'`,
			r.store.service, string(encodedIDs)); err != nil {
			return err
		}
	}
}

// replaceCursor removes each call from the outbox that may have been sent. That is any which a batch has had, and after a rollback of
// PostgreSQL any other too. The reconciliation then puts those in doubt that the kernel lacks, and a recovery decides the others.
func (r *relay) replaceCursor(ctx context.Context, stored cursor, isRolledBack bool) error {
	defer r.needsReconciliation.Store(true) // The statement can commit despite an error.
	isReplaced, err := r.store.runStatement(ctx, []any{new(string)}, `WITH
		previous AS (SELECT positions FROM callkernel_relays WHERE service = $1 AND incarnation = $2 AND batch = $3 FOR UPDATE),
		deleted AS (DELETE FROM callkernel_outbox USING previous WHERE service = $1 AND options IS NOT NULL AND ($6 OR position = ANY (positions)))
		UPDATE callkernel_relays SET incarnation = $4, batch = $5, positions = '{}' FROM previous WHERE service = $1 RETURNING `+requireSync,
		r.store.service, stored.incarnation, stored.batch, r.committed.incarnation, r.committed.batch, isRolledBack)
	if isReplaced {
		r.logger.Error("the kernel or PostgreSQL has lost commits; resolve the rows of callkernel_calls that have the state in_doubt",
			"postgresql_was_rolled_back", isRolledBack)
	}
	return err
}
