package callkernelpg

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

const (
	// maxHookDelay bounds the backoff of a result whose delivery fails, and hookTimeout its transaction.
	maxHookDelay, hookTimeout = 30 * time.Second, 30 * time.Second
	// pruneInterval is the period of pruneCalls, unless Options.Retention is less.
	pruneInterval = time.Minute
	maxPrunedRows = 5000
)

type resultHook func(ctx context.Context, tx *sql.Tx, call *storedCall) error

// Relay makes the kernel write the result of each [Call] of method to PostgreSQL. It takes the place of [callkernel.Method.OnResult].
//
// onResult may be nil. Otherwise it commits exactly once for each such call and for each of its re-drives, in the transaction that writes
// the result. It can run more than once, and must not commit tx. After an error, or after 30 seconds, its work is discarded and retried
// without limit, and the call stays pending. Results arrive in any order.
func Relay[Req, Resp any](
	a *Attachment, method *callkernel.Method[Req, Resp], onResult func(ctx context.Context, tx *sql.Tx, result Result[Req, Resp]) error,
) {
	unwrapMethod(method).RegisterResultHook(a.kernel, a.saveResult)
	if a.hooks[method.String()] = nil; onResult == nil {
		return
	}
	a.hooks[method.String()] = func(ctx context.Context, tx *sql.Tx, call *storedCall) (err error) {
		defer a.recoverPanic(&err)
		result, err := decodeResult(method, call)
		if err != nil {
			return err
		}
		return onResult(ctx, tx, result)
	}
}

// pendingResult is a row of callkernelpg_results, which stays until PostgreSQL has it.
type pendingResult struct {
	storedCall
	// Ticket is set for a re-drive, which has no row in PostgreSQL that could refuse a second delivery.
	Ticket *ticket `json:"ticket,omitempty"`

	position     int64
	failureCount int
	// err is that of the latest delivery.
	err error
}

func (c *storedCall) setError(err *base.Error) {
	if err != nil { // A text of PostgreSQL cannot have a zero byte.
		c.ErrorCode, c.ErrorMessage = base.Code(strings.ReplaceAll(string(err.Code), "\x00", "\uFFFD")), strings.ReplaceAll(err.Message, "\x00", "\uFFFD")
	}
}

// saveResult is the kernel's result hook of a relayed method.
func (a *Attachment) saveResult(ctx context.Context, engineTx *engine.Tx, call *engine.Call) error {
	tx, options := (*callkernel.Tx)(engineTx), call.GetOptions()
	id, err := normalizeID(ID(options.Labels[Label]))
	if err != nil || !a.runtime.IsScheduleOwner() {
		return nil // The call was made in a transaction of the kernel.
	}
	result := pendingResult{storedCall: storedCall{ID: ID(id), Method: call.Method.String(), CallID: call.ID, State: call.State}}
	if call.State == base.StateDone {
		result.Response = call.Response.Data
	} else {
		result.setError(call.Error)
	}
	if !options.Redrives.IsZero() {
		result.ID, result.Redrives, result.Request = newID(), result.ID, call.Request.Data
		t, err := acquireTicket(ctx, tx, string(result.ID))
		if result.Ticket = &t; err != nil {
			return err
		}
	}
	return a.addResult(ctx, tx, result)
}

func (a *Attachment) addResult(ctx context.Context, tx *callkernel.Tx, result pendingResult) error {
	content, err := json.Marshal(result)
	if err == nil {
		_, err = tx.ExecContext(ctx, `INSERT INTO callkernelpg_results (content) VALUES (?)`, content)
	}
	a.resultAdded.Notify() // The delivery reads in an Update, which follows tx.
	return err
}

// delivery writes the kernel's results to PostgreSQL. A repetition finds the call's row finished or deleted, and changes nothing.
type delivery struct {
	*Attachment
	// attempted has the results whose delivery the kernel has yet to record.
	attempted []*pendingResult
	warnings  warningLimit
}

func (d *delivery) runRound(ctx context.Context) error {
	if err := d.store.waitUntilReachable(ctx); err != nil {
		return err
	}
	attempted, s := d.attempted, d.store.scheduler
	d.attempted = nil // After a commit with an unknown outcome, their positions may belong to other results.
	var due []*pendingResult
	var nextRetryAt sql.NullInt64
	if err := d.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for _, result := range attempted {
			if err := result.recordDelivery(ctx, tx, s.getTime()); err != nil {
				return err
			}
		}
		if due, err = listDueResults(ctx, tx, s.getTime()); err != nil {
			return err
		}
		return tx.QueryRowContext(ctx, `SELECT min(retry_at) FROM callkernelpg_results`).Scan(&nextRetryAt)
	}); err != nil {
		return err
	}
	switch {
	case len(due) > 0:
		d.deliverResults(ctx, due)
		d.attempted = due
	case nextRetryAt.Valid:
		s.waitForSignal(ctx, d.resultAdded, min(maxHookDelay, time.UnixMilli(nextRetryAt.Int64).Sub(s.getTime())))
	default:
		s.waitForSignal(ctx, d.resultAdded, maxHookDelay)
	}
	return nil
}

// listDueResults also returns a result whose retry is too far ahead, as after a step of the clock.
func listDueResults(ctx context.Context, tx *callkernel.Tx, now time.Time) (results []*pendingResult, _ error) {
	rows, err := tx.QueryContext(ctx, `SELECT position, failure_count, content FROM callkernelpg_results WHERE retry_at BETWEEN 1 AND ?1
		UNION ALL SELECT position, failure_count, content FROM callkernelpg_results WHERE retry_at > ?2 LIMIT ?3 / 10`,
		now.UnixMilli(), now.Add(2*maxHookDelay).UnixMilli(), maxBatchRows)
	if err == nil {
		results, err = appendResults(results, rows)
	}
	if err != nil {
		return nil, err
	}
	if rows, err = tx.QueryContext(ctx, `SELECT position, failure_count, content FROM callkernelpg_results WHERE retry_at = 0 LIMIT ?`,
		maxBatchRows); err != nil {
		return nil, err
	}
	return appendResults(results, rows)
}

func appendResults(results []*pendingResult, rows *sql.Rows) ([]*pendingResult, error) {
	defer rows.Close()
	for byteCount := 0; byteCount < maxBatchBytes && rows.Next(); {
		var content []byte
		result := new(pendingResult)
		if err := rows.Scan(&result.position, &result.failureCount, &content); err != nil {
			return nil, err
		}
		if err := json.Unmarshal(content, result); err != nil {
			return nil, err
		}
		results, byteCount = append(results, result), byteCount+len(content)
	}
	return results, rows.Err()
}

func (r *pendingResult) recordDelivery(ctx context.Context, tx *callkernel.Tx, now time.Time) error {
	if r.err != nil {
		retryAt := now.Add(min(minRetryDelay<<min(r.failureCount, 16), maxHookDelay))
		_, err := tx.ExecContext(ctx, `UPDATE callkernelpg_results SET failure_count = failure_count + 1, retry_at = ? WHERE position = ?`,
			retryAt.UnixMilli(), r.position)
		return err
	}
	if _, err := tx.ExecContext(ctx, `DELETE FROM callkernelpg_results WHERE position = ?`, r.position); err != nil {
		return err
	}
	if r.Ticket != nil {
		return r.Ticket.releaseSlot(ctx, tx)
	}
	_, err := tx.ExecContext(ctx, `DELETE FROM callkernelpg_calls WHERE id = ?`, string(r.ID))
	return err
}

// deliverResults sets the err of each. Those without a hook share one statement.
func (d *delivery) deliverResults(ctx context.Context, results []*pendingResult) {
	var deliveries []func()
	var shared []*pendingResult
	for _, result := range results {
		switch hook, isRelayed := d.hooks[result.Method]; {
		case !isRelayed:
			result.err = fmt.Errorf("the kernel's setup does not pass %s to callkernelpg.Relay", result.Method)
		case hook == nil && result.Ticket == nil && result.failureCount == 0:
			shared = append(shared, result)
		default:
			deliveries = append(deliveries, func() { result.err = d.deliverInTransaction(ctx, result, hook) })
		}
	}
	if len(shared) > 0 {
		deliveries = slices.Insert(deliveries, 0, func() { d.deliverInOneStatement(ctx, shared) })
	}
	// No delivery is skipped once ctx has ended, since each has to set its error.
	_ = archive.RunForEach(context.WithoutCancel(ctx), d.store.scheduler, len(deliveries), d.store.options.MaxTransactions,
		func(_ context.Context, index int) error {
			deliveries[index]()
			return nil
		})
	for _, result := range results {
		if result.err == nil || ctx.Err() != nil {
			continue
		}
		if d.store.mayBeUnreachable.Store(true); d.warnings.admitWarning(d.store.scheduler) {
			d.logger.Warn("a result was not written to PostgreSQL, and is retried", "method", result.Method, "id", result.ID, "error", result.err)
		}
	}
}

func (d *delivery) deliverInOneStatement(ctx context.Context, results []*pendingResult) {
	_, err := d.store.runStatement(ctx, []any{new(int)}, `WITH finished AS (`+finishCalls+` RETURNING 1) SELECT count(*) FROM finished`,
		encodeResults(results...), d.store.formatIdleTimeout())
	for _, result := range results {
		result.err = err
	}
}

// resultRows are those of the JSON from encodeResults in $1. They also apply the settings of the transaction, with $2.
var resultRows = `jsonb_to_recordset($1::text::jsonb)
	AS r (id uuid, method text, call_id text, state text, request text, response text, error_code text, error_message text, redrives uuid), ` +
	formatSettings("$2") + ` AS idle_timeout`

var finishCalls = `UPDATE callkernel_calls c SET state = r.state, call_id = r.call_id, response = decode(r.response, 'base64'),
		error_code = r.error_code, error_message = r.error_message, finished_at = now()
	FROM ` + resultRows + ` WHERE c.id = r.id AND c.state IN ('pending', 'in_doubt')`

func encodeResults(results ...*pendingResult) string {
	encoded, _ := json.Marshal(results) // Each was decoded from JSON.
	return string(encoded)
}

// deliverInTransaction returns nil also if an earlier delivery has committed. hook may be nil.
func (d *delivery) deliverInTransaction(ctx context.Context, result *pendingResult, hook resultHook) error {
	ctx, cancel := d.store.scheduler.withTimeout(ctx, hookTimeout)
	defer cancel()
	err := d.store.runTransaction(ctx, func(tx *sql.Tx) (err error) {
		call, isNew := result.storedCall, true
		if result.Ticket == nil {
			// Without $3, a plan that was cached while the table was small scans it.
			isNew, err = queryRow(ctx, tx, []any{&call.Request}, finishCalls+` AND c.id = $3 RETURNING c.request`,
				encodeResults(result), d.store.formatIdleTimeout(), string(result.ID))
		} else {
			err = d.insertRedrive(ctx, tx, result)
		}
		if err != nil || !isNew || hook == nil {
			return err
		}
		return hook(ctx, tx, &call)
	})
	if errors.Is(err, errTicketIsUsed) {
		return nil
	}
	return err
}

func (d *delivery) insertRedrive(ctx context.Context, tx *sql.Tx, result *pendingResult) error {
	if err := d.store.useTicket(ctx, tx, *result.Ticket); err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, `INSERT INTO callkernel_calls
			(id, service, method, request, state, call_id, response, error_code, error_message, redrives, finished_at)
		SELECT id, $3::text, method, decode(coalesce(request, ''), 'base64'), state, call_id, decode(response, 'base64'), error_code, error_message,
			redrives, now()
		FROM `+resultRows, encodeResults(result), d.store.formatIdleTimeout(), d.store.service); err != nil {
		return err
	}
	return saveResponse(ctx, tx, *result.Ticket, nil)
}

// pruneCalls deletes some expired rows, and waits for the next time if no others are left. A cancel needs the row of a failed call for
// as long as that can be re-driven.
func (a *Attachment) pruneCalls(ctx context.Context) error {
	retention, deletedCount := a.store.options.Retention, 0
	if _, err := a.store.runStatement(ctx, []any{&deletedCount}, `WITH deleted AS (DELETE FROM callkernel_calls WHERE id = ANY (ARRAY(
			SELECT id FROM callkernel_calls WHERE service = $1 AND state IN ('done', 'cancelled') AND finished_at < now() - make_interval(secs => $2)
			UNION ALL
			SELECT id FROM callkernel_calls WHERE service = $1 AND state = 'failed' AND finished_at < now() - make_interval(secs => $3)
			LIMIT $4)) RETURNING 1)
		SELECT count(*) FROM deleted`,
		a.store.service, retention.Seconds(), max(retention, a.runtime.GetLimits().FailureRetention).Seconds(), maxPrunedRows); err != nil {
		return err
	}
	if deletedCount < maxPrunedRows {
		a.store.scheduler.sleep(ctx, min(pruneInterval, retention))
	}
	return nil
}
