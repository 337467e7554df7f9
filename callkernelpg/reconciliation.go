package callkernelpg

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

const (
	doubtMessage = "the kernel or PostgreSQL has lost commits, so the call may or may not have been sent"
	// maxScannedRows is the size of a page of callkernel_calls, in any state.
	maxScannedRows = 2000
	// Without another cause, a scan follows the previous one after minScanInterval, or after scanPauseFactor times its duration.
	minScanInterval, scanPauseFactor = time.Minute, 100
	// scanCheckInterval is the period of the check for such a cause.
	scanCheckInterval = 200 * time.Millisecond
)

// reconciliation keeps a row from staying pending although no result will arrive for it.
//
// A pending row is in the outbox, or in callkernelpg_calls, or both. One that is in neither proves that a side has lost commits, also
// if the cursors agree, as after a restore to a time between the latest batch and a delivery.
type reconciliation struct {
	*Attachment
	hasRestoredResults bool
	// scannedServer is the server at the start of the latest complete scan.
	scannedServer *server
	nextScanAt    time.Duration
}

func (r *reconciliation) runRound(ctx context.Context) error {
	s := r.store.scheduler
	incarnation, current, startedAt := r.synchronizedIncarnation.Load(), r.store.monitor.current.Load(), s.Now().Monotonic
	if incarnation == 0 || !r.needsReconciliation.Swap(false) && current == r.scannedServer && startedAt < r.nextScanAt {
		s.sleep(ctx, max(scanCheckInterval, r.store.options.PollInterval))
		return nil
	}
	r.scannedServer = nil
	if !r.hasRestoredResults {
		if err := r.restoreResults(ctx); err != nil {
			return err
		}
		r.hasRestoredResults = true
	}
	if err := r.scanCalls(ctx, incarnation); err != nil {
		return err
	}
	now := s.Now().Monotonic
	r.scannedServer, r.nextScanAt = current, now+max(minScanInterval, scanPauseFactor*(now-startedAt))
	return nil
}

// scanCalls begins with the latest calls. It pages through the primary key, since the tables have no index of pending rows.
func (r *reconciliation) scanCalls(ctx context.Context, incarnation int64) error {
	for before := uuid.Max.String(); before != "" && !r.needsReconciliation.Load(); {
		var encodedIDs string
		// Unlike a join, EXCEPT reads the outbox only once, whatever its statistics say.
		if _, err := r.store.runStatement(ctx, []any{&before, &encodedIDs}, `WITH
			page AS (SELECT id, service, state FROM callkernel_calls WHERE id < $2 ORDER BY id DESC LIMIT $3),
			pending AS (SELECT id FROM page WHERE service = $1 AND state = 'pending')
			SELECT coalesce((SELECT id::text FROM page ORDER BY page.id DESC OFFSET $3 - 1), ''),
				to_json(ARRAY(TABLE pending EXCEPT `+listOutboxCalls+` AND EXISTS (TABLE pending)))::text`,
			r.store.service, before, maxScannedRows); err != nil {
			return err
		}
		var ids []ID
		if err := json.Unmarshal([]byte(encodedIDs), &ids); err != nil {
			return err
		}
		if err := r.markMissingCalls(ctx, incarnation, ids); err != nil {
			return err
		}
	}
	return nil
}

const listOutboxCalls = `SELECT id FROM callkernel_outbox WHERE service = $1 AND options IS NOT NULL`

// markMissingCalls takes calls that were pending after they had left the outbox. If the kernel then lacks one, it has either delivered its
// result, so that the row is no longer pending, or it never will.
func (r *reconciliation) markMissingCalls(ctx context.Context, incarnation int64, ids []ID) error {
	if len(ids) == 0 {
		return nil
	}
	var missingIDs []ID
	if err := r.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		missingIDs = nil
		for _, id := range ids {
			if _, isHeld, err := readCallID(ctx, tx, id); err != nil {
				return err
			} else if !isHeld {
				missingIDs = append(missingIDs, id)
			}
		}
		return nil
	}); err != nil || len(missingIDs) == 0 {
		return err
	}
	encodedIDs, _ := json.Marshal(missingIDs) // They are strings.
	var doubtfulCount int
	_, err := r.store.runStatement(ctx, []any{&doubtfulCount, new(string)}, `WITH doubtful AS (
			UPDATE callkernel_calls SET state = 'in_doubt', error_code = $4, error_message = $5
			WHERE id = ANY (ARRAY(SELECT jsonb_array_elements_text($2::text::jsonb)::uuid EXCEPT `+listOutboxCalls+`)) AND state = 'pending'
				AND EXISTS (SELECT FROM callkernel_relays WHERE service = $1 AND incarnation = $3)
			RETURNING 1)
		SELECT count(*), `+requireSync+` FROM doubtful`, r.store.service, string(encodedIDs), incarnation, string(base.CodeInDoubt), doubtMessage)
	if doubtfulCount > 0 {
		r.logger.Error("no result will arrive for some pending calls; resolve the rows of callkernel_calls that have the state in_doubt",
			"calls_in_doubt", doubtfulCount)
	}
	return err
}

// restoreResults saves the result of each call that has finished under OnResult of release 6209476b, instead of Relay.
func (r *reconciliation) restoreResults(ctx context.Context) error {
	finished, err := r.listFinishedCalls(ctx)
	if err == nil {
		err = r.omitSavedResults(ctx, finished)
	}
	for _, id := range slices.Sorted(maps.Keys(finished)) {
		if err == nil {
			err = r.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return r.restoreResult(ctx, tx, id) })
		}
	}
	return err
}

// listFinishedCalls returns the rows of callkernelpg_calls whose call has expired, or has committed a result hook.
func (r *reconciliation) listFinishedCalls(ctx context.Context) (finished map[ID]bool, _ error) {
	finished = map[ID]bool{}
	for after, hasMore := ID(""), true; hasMore; {
		if err := r.kernel.View(base.AllowUnconfirmedStatus(ctx), func(ctx context.Context, tx *callkernel.Tx) error {
			page, err := listHeldCalls(ctx, tx, after)
			if err != nil {
				return err
			}
			for _, held := range page {
				call, err := (*engine.Tx)(tx).ReadCall(held.callID, engine.NoPayloads)
				if isUnknownCall(err) || err == nil && call.State.IsFinal() && !call.ResultPending {
					finished[held.id] = true
				} else if err != nil {
					return err
				}
				after = held.id
			}
			hasMore = len(page) == maxBatchRows
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return finished, nil
}

type heldCall struct {
	id     ID
	callID callkernel.CallID
}

func listHeldCalls(ctx context.Context, tx *callkernel.Tx, after ID) (calls []heldCall, _ error) {
	rows, err := tx.QueryContext(ctx, `SELECT id, call_id FROM callkernelpg_calls WHERE id > ? AND call_id <> '' ORDER BY id LIMIT ?`,
		string(after), maxBatchRows)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var held heldCall
		if err := rows.Scan(&held.id, &held.callID); err != nil {
			return nil, err
		}
		calls = append(calls, held)
	}
	return calls, rows.Err()
}

// omitSavedResults removes the calls with a row of callkernelpg_results from finished. If such a row is deleted before this reads
// it, so is that of callkernelpg_calls.
func (r *reconciliation) omitSavedResults(ctx context.Context, finished map[ID]bool) error {
	for after, hasMore := int64(0), true; hasMore && len(finished) > 0; {
		if err := r.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			page, err := readResults(ctx, tx, resultBudget{maxBatchRows, maxBatchBytes}, selectResults+`position > ? ORDER BY position`, after)
			for _, result := range page {
				after = result.position
				delete(finished, result.ID)
			}
			hasMore = len(page) > 0
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// restoreResult forgets a call that has expired, so that the scan puts its row in doubt.
func (r *reconciliation) restoreResult(ctx context.Context, tx *callkernel.Tx, id ID) error {
	callID, isHeld, err := readCallID(ctx, tx, id)
	if err != nil || !isHeld {
		return err
	}
	call, err := (*engine.Tx)(tx).ReadCall(callID, engine.ResponsePayload)
	switch {
	case isUnknownCall(err) || err == nil && call.IsPurged:
		return forgetCall(ctx, tx, id)
	case err != nil:
		return err
	}
	return r.saveResult(ctx, (*engine.Tx)(tx), &call)
}
