package callkernelpg

import (
	"context"
	"database/sql"
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// A batch of calls or of results has at most maxBatchRows, and maxBatchBytes before its last one.
const maxBatchRows, maxBatchBytes = 500, 4 << 20

// cursor identifies a batch, which is a set of rows of the outbox.
type cursor struct{ incarnation, batch int64 }

// relay moves the outbox of a service to its kernel, in numbered batches.
//
// PostgreSQL forms batch N+1 once, from any rows that are visible, so transactions can commit in any order. The same statement deletes the
// rows of batch N, and needs a relay whose kernel has committed N. The kernel commits a batch only together with the step of its own number
// from N to N+1. So each side refuses a repetition by one counter, and a deposed leader's relay can only form the batch that is due.
// A relay commits only a batch whose row it has itself written, since a visible batch may not have reached the synchronous standby.
type relay struct {
	*Attachment
	// committed is the kernel's latest batch, or zero if that has to be read again.
	committed cursor
}

// outboxEntry is a call, or a cancel if options is nil.
type outboxEntry struct {
	id               ID
	method           string
	options, request []byte
	// isCancelled says that a cancel of the call follows in the outbox.
	isCancelled bool
	// callID is that of the call which a cancel stops. It is zero if the call is in the same batch, or the kernel lacks it.
	callID callkernel.CallID
}

// runRound waits for work, and does one step of it.
func (r *relay) runRound(ctx context.Context) error {
	stored, err := r.waitForOutbox(ctx)
	if err != nil {
		return err
	}
	var isWritten bool
	next := cursor{r.committed.incarnation, r.committed.batch + 1}
	switch stored {
	case r.committed:
		isWritten, err = r.formBatch(ctx)
	case next:
		isWritten, err = r.confirmBatch(ctx, next)
	default:
		return r.synchronizeCursors(ctx, stored)
	}
	if err != nil || !isWritten {
		return err
	}
	return r.commitBatch(ctx, next)
}

// waitForOutbox returns PostgreSQL's cursor once the outbox has a row, or the cursor differs from the kernel's.
func (r *relay) waitForOutbox(ctx context.Context) (stored cursor, _ error) {
	for delay := minPollInterval; ; delay = min(2*delay, r.store.options.PollInterval) {
		var hasRows bool
		found, err := r.store.runStatement(ctx, []any{&stored.incarnation, &stored.batch, &hasRows}, `SELECT incarnation, batch,
			(SELECT min(position) FROM callkernel_outbox WHERE service = $1) IS NOT NULL FROM callkernel_relays WHERE service = $1`, r.store.service)
		if !found {
			stored = missingCursor
		}
		if err != nil || hasRows || stored != r.committed {
			return stored, err
		}
		if r.store.scheduler.waitForSignal(ctx, r.store.outboxWritten, delay) {
			r.store.scheduler.sleep(ctx, minPollInterval)
			delay = minPollInterval / 2
		}
	}
}

// formBatch returns false if another relay was first. Its commit also makes the rows durable that were committed without a sync.
func (r *relay) formBatch(ctx context.Context) (isFormed bool, _ error) {
	return r.store.runStatement(ctx, []any{new(string)}, `WITH
		previous AS (SELECT positions FROM callkernel_relays WHERE service = $1 AND incarnation = $2 AND batch = $3 FOR UPDATE),
		deleted AS (DELETE FROM callkernel_outbox WHERE service = $1 AND position = ANY ((SELECT positions FROM previous)::bigint[])),
		candidates AS (
			SELECT position, sum(byte_count) OVER (ORDER BY position) - byte_count AS earlier_bytes FROM callkernel_outbox
			WHERE service = $1 AND position NOT IN (SELECT unnest(positions) FROM previous) ORDER BY position LIMIT $4)
		UPDATE callkernel_relays SET batch = batch + 1, positions = ARRAY(SELECT position FROM candidates WHERE earlier_bytes < $5)
		FROM previous WHERE service = $1 RETURNING `+requireSync,
		r.store.service, r.committed.incarnation, r.committed.batch, maxBatchRows, maxBatchBytes)
}

// confirmBatch rewrites a batch that an earlier round has formed. It returns false if that is no longer the latest.
func (r *relay) confirmBatch(ctx context.Context, formed cursor) (isConfirmed bool, _ error) {
	return r.store.runStatement(ctx, []any{new(string)},
		`UPDATE callkernel_relays SET batch = batch WHERE service = $1 AND incarnation = $2 AND batch = $3 RETURNING `+requireSync,
		r.store.service, formed.incarnation, formed.batch)
}

// readBatch returns nil if formed is not the latest batch, which differs from an empty one.
func (r *relay) readBatch(ctx context.Context, formed cursor) (entries []outboxEntry, _ error) {
	// OFFSET 0 keeps the planner from a join by a scan, which the statistics of a table that is usually empty can suggest.
	err := queryRows(ctx, r.store.db, func(rows *sql.Rows) error {
		var entry outboxEntry
		var callID string
		err := rows.Scan(&entry.id, &entry.method, &entry.options, &entry.request, &callID, &entry.isCancelled)
		if entry.callID.UnmarshalText([]byte(callID)) != nil { // An operator can write any text there.
			entry.callID = callkernel.CallID{}
		}
		if entry.id != "" {
			entries = append(entries, entry)
		} else if entries == nil {
			entries = []outboxEntry{}
		}
		return err
	}, `SELECT coalesce(e.id::text, ''), coalesce(e.method, ''), e.options, e.request, coalesce(e.call_id, ''), coalesce(e.is_cancelled, false)
		FROM callkernel_relays r LEFT JOIN LATERAL (
			SELECT o.position, o.id, c.method, o.options, CASE WHEN o.options IS NOT NULL THEN c.request END AS request, c.call_id,
				EXISTS (SELECT FROM callkernel_outbox WHERE id = o.id AND options IS NULL OFFSET 0) AS is_cancelled
			FROM callkernel_outbox o, LATERAL (SELECT method, request, call_id FROM callkernel_calls WHERE id = o.id OFFSET 0) c
			WHERE o.service = $1 AND o.position = ANY (r.positions) OFFSET 0) e ON true
		WHERE r.service = $1 AND r.incarnation = $2 AND r.batch = $3
		ORDER BY e.position`, r.store.service, formed.incarnation, formed.batch)
	return entries, err
}

func (r *relay) commitBatch(ctx context.Context, formed cursor) error {
	entries, err := runLimited(ctx, r.store, func(ctx context.Context) ([]outboxEntry, error) { return r.readBatch(ctx, formed) })
	if err == nil {
		err = r.findCancelledCalls(ctx, entries)
	}
	if err != nil {
		return err
	}
	r.committed = cursor{}
	if err := r.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		if err := advanceCursor(ctx, tx, formed); err != nil {
			return err
		}
		if entries == nil {
			return fmt.Errorf("PostgreSQL no longer has batch %d as its latest", formed.batch)
		}
		for _, entry := range entries {
			if entry.options == nil {
				err = cancelCall(ctx, tx, entry)
			} else {
				err = r.makeCall(ctx, tx, entry)
			}
			if err != nil {
				return fmt.Errorf("call %s: %w", entry.id, err)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	r.committed = formed
	return nil
}

// advanceCursor fails unless formed follows the kernel's latest batch.
func advanceCursor(ctx context.Context, tx *callkernel.Tx, formed cursor) error {
	if int64((*engine.Tx)(tx).GetIncarnation()) != formed.incarnation {
		return errors.New("the instance has been recovered meanwhile")
	}
	result, err := tx.ExecContext(ctx, `UPDATE callkernelpg_relay SET batch = ?1 WHERE batch = ?1 - 1`, formed.batch)
	if err != nil {
		return err
	}
	if rowCount, err := result.RowsAffected(); err != nil || rowCount == 0 {
		return errors.Join(err, fmt.Errorf("batch %d does not follow the kernel's latest", formed.batch))
	}
	_, err = tx.ExecContext(ctx, `INSERT INTO callkernelpg_incarnation VALUES (1, ?1)
		ON CONFLICT (id) DO UPDATE SET incarnation = ?1 WHERE incarnation <> ?1`, formed.incarnation)
	return err
}

// isRefusal reports whether err is caused by a call itself, as opposed to the state of the instance.
func isRefusal(err error) bool {
	code := base.GetCode(err)
	return code == base.CodeInvalidArgument || code == base.CodePayloadTooLarge || code == base.CodeUnknownService || isUnknownCall(err)
}

func isUnknownCall(err error) bool {
	return base.GetCode(err) == base.CodeUnknownCall || base.GetCode(err) == base.CodeExpired
}

func (r *relay) makeCall(ctx context.Context, tx *callkernel.Tx, entry outboxEntry) error {
	callID, err := draftCall(tx, entry)
	if isRefusal(err) {
		refused := storedCall{ID: entry.id, Method: entry.method, State: base.StateFailed}
		refused.setError(protocol.ConvertHandlerError(err))
		err = r.addResult(ctx, tx, pendingResult{storedCall: refused})
	} else if err == nil && entry.isCancelled { // The call is then never sent.
		_, err = tx.Cancel(ctx, callID)
	}
	if err == nil {
		_, err = tx.ExecContext(ctx, `INSERT INTO callkernelpg_calls VALUES (?, coalesce(?, ''))`, string(entry.id), callID)
	}
	return err
}

func draftCall(tx *callkernel.Tx, entry outboxEntry) (callkernel.CallID, error) {
	var call protocol.CallRequest
	decoder := binenc.NewDecoder(entry.options)
	if codeOptions(&decoder, &call); decoder.Err() != nil {
		return callkernel.CallID{}, base.Errorf(base.CodeInvalidArgument,
			"the call was not sent, because its column callkernel_outbox.options cannot be decoded: %s", decoder.Err().Error())
	}
	if call.Labels == nil {
		call.Labels = map[string]string{}
	}
	call.Payload, call.Labels[Label] = entry.request, string(entry.id)
	call.RequiresResultHook, call.IgnoresBacklogLimit = true, true
	return (*engine.Tx)(tx).CallWithoutInterceptor(&call)
}

// readCallID returns the kernel's id of a call whose result is not known to be in PostgreSQL. That is zero if the kernel has refused it.
func readCallID(ctx context.Context, tx *callkernel.Tx, id ID) (callID callkernel.CallID, isHeld bool, _ error) {
	err := tx.QueryRowContext(ctx, `SELECT nullif(call_id, '') FROM callkernelpg_calls WHERE id = ?`, string(id)).Scan(&callID)
	if errors.Is(err, sql.ErrNoRows) {
		return callID, false, nil
	}
	return callID, err == nil, err
}
