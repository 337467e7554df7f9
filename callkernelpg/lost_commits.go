package callkernelpg

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// missingCursor stands for the row of a service that has never had a relay.
var missingCursor = cursor{batch: -1}

const doubtMessage = "the kernel or PostgreSQL has lost commits, so the call may or may not have been sent"

// synchronizeCursors reads the kernel's cursor, and replaces stored if one side has lost commits. A deposed leader cannot take its successor's
// progress for such a loss, since it commits on its kernel after it has read stored.
func (r *relay) synchronizeCursors(ctx context.Context, stored cursor) error {
	var own cursor
	if err := r.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		own.incarnation = int64((*engine.Tx)(tx).GetIncarnation())
		return tx.QueryRowContext(ctx, `INSERT INTO callkernelpg_relay VALUES (1, 0, 1)
			ON CONFLICT (id) DO UPDATE SET load_count = load_count + 1 RETURNING batch`).Scan(&own.batch)
	}); err != nil {
		return err
	}
	switch r.committed = own; stored {
	case own, cursor{own.incarnation, own.batch + 1}:
		return nil
	case missingCursor:
		_, err := r.store.runStatement(ctx, nil, `INSERT INTO callkernel_relays (service, incarnation, batch)
			SELECT $1::text, $2::bigint, $3::bigint FROM `+requireSync+` ON CONFLICT DO NOTHING`, r.store.service, own.incarnation, own.batch)
		return err
	}
	return r.replaceCursor(ctx, stored)
}

// replaceCursor puts each call in doubt that the kernel lacks, but that may have been sent. That is any which a batch has had, and after
// a rollback of PostgreSQL any other too. The recovery decides the calls that the kernel still has.
func (r *relay) replaceCursor(ctx context.Context, stored cursor) error {
	var knownIDs string
	if err := r.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, `SELECT json_group_array(id) FROM callkernelpg_calls`).Scan(&knownIDs)
	}); err != nil {
		return err
	}
	isRolledBack := stored.incarnation == r.committed.incarnation && stored.batch < r.committed.batch
	var doubtfulCount int
	isReplaced, err := queryRow(ctx, r.store.db, []any{&doubtfulCount, new(string)}, `WITH
		previous AS (SELECT positions FROM callkernel_relays WHERE service = $1 AND incarnation = $2 AND batch = $3 FOR UPDATE),
		known AS (SELECT value::uuid AS id FROM jsonb_array_elements_text($6::text::jsonb)),
		deleted AS (DELETE FROM callkernel_outbox USING previous WHERE service = $1 AND options IS NOT NULL AND ($7 OR position = ANY (positions))),
		unsent AS (SELECT id FROM callkernel_outbox, previous WHERE service = $1 AND options IS NOT NULL AND NOT ($7 OR position = ANY (positions))),
		doubtful AS (
			UPDATE callkernel_calls c SET state = 'in_doubt', error_code = $8, error_message = $9 FROM previous
			WHERE service = $1 AND state = 'pending' AND NOT EXISTS (SELECT FROM known WHERE id = c.id) AND NOT EXISTS (SELECT FROM unsent WHERE id = c.id)
			RETURNING id)
		UPDATE callkernel_relays SET incarnation = $4, batch = $5, positions = '{}' FROM previous WHERE service = $1
		RETURNING (SELECT count(*) FROM doubtful), `+requireSync,
		r.store.service, stored.incarnation, stored.batch, r.committed.incarnation, r.committed.batch, knownIDs, isRolledBack,
		string(base.CodeInDoubt), doubtMessage)
	if isReplaced && err == nil {
		r.logger.Error("the kernel or PostgreSQL has lost commits; resolve the rows of callkernel_calls that have the state in_doubt",
			"calls_in_doubt", doubtfulCount, "postgresql_was_rolled_back", isRolledBack)
	}
	return err
}
