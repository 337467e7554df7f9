package callkernelpg

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

const (
	// maxHookDelay bounds the backoff of a result whose delivery fails, and hookTimeout its transaction.
	maxHookDelay, hookTimeout = 30 * time.Second, 30 * time.Second
	// shortLockTimeout frees the transaction of a hook that waits for a lock of the application.
	shortLockTimeout = "250ms"
	// pruneInterval is the period of pruneCalls, unless Options.Retention is less.
	pruneInterval = time.Minute
	maxPrunedRows = 5000
)

type resultHook func(ctx context.Context, tx *sql.Tx, call *storedCall) error

// Relay makes the kernel write the result of each [Call] of method to PostgreSQL. It takes the place of [callkernel.Method.OnResult].
//
// onResult may be nil. Otherwise it commits exactly once for each such call and for each of its re-drives, in the transaction that writes
// the result. It can run more than once, and must not commit tx. After an error, or after 30 seconds, its work is discarded and retried
// without limit, and the call stays pending. Results arrive in any order. So that it delays no other result, a statement of onResult
// usually fails after it has waited 250 ms for a lock. Some of its retries wait without that limit.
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
	// content is the JSON of the row, which identifies that together with position.
	content []byte
	// mayWaitForLocks exempts the current delivery from shortLockTimeout.
	mayWaitForLocks bool
	// err is that of the latest delivery.
	err error
}

func (c *storedCall) setError(err *base.Error) {
	if err != nil { // A text of PostgreSQL cannot have a zero byte.
		c.ErrorCode, c.ErrorMessage = base.Code(strings.ReplaceAll(string(err.Code), "\x00", "\uFFFD")), strings.ReplaceAll(err.Message, "\x00", "\uFFFD")
	}
}

// escapeError replaces each character outside ASCII in the error of c, and reports whether it had one.
func (c *storedCall) escapeError() bool {
	escapeText := func(text string) string {
		var escaped strings.Builder
		for _, character := range text {
			if character < utf8.RuneSelf {
				escaped.WriteRune(character)
			} else {
				escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
			}
		}
		return escaped.String()
	}
	code, message := c.ErrorCode, c.ErrorMessage
	c.ErrorCode, c.ErrorMessage = base.Code(escapeText(string(code))), escapeText(message)
	return c.ErrorCode != code || c.ErrorMessage != message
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
		// A recovered kernel runs this hook again, and must arrive at the same row.
		redriveID := uuid.NewSHA1(uuid.MustParse(id), []byte(call.ID.String()))
		result.ID, result.Redrives, result.Request = ID(redriveID.String()), result.ID, call.Request.Data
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

// forceWrite makes a transaction that has changed nothing wait for the synchronous standby, which then also has each commit that the
// transaction has seen. No ticket has the incarnation 0. The rest of a query and forceWriteSuffix must follow.
const forceWrite, forceWriteSuffix = `INSERT INTO callkernel_slots (incarnation, slot, sequence, holder, outcome)
	SELECT 0, 0, 0, '', 'voided' FROM ` + requireSync, ` ON CONFLICT (incarnation, slot) DO UPDATE SET sequence = 0`

// deliverInOneStatement takes results without a hook or a ticket.
func (d *delivery) deliverInOneStatement(ctx context.Context, results []*pendingResult) error {
	_, err := d.store.runStatement(ctx, []any{new(int)}, `WITH finished AS (`+finishCalls+` RETURNING 1),
		forced AS (`+forceWrite+` WHERE NOT EXISTS (SELECT FROM finished)`+forceWriteSuffix+`)
		SELECT count(*) FROM finished`, encodeResults(results...), d.store.formatIdleTimeout(), shortLockTimeout)
	return err
}

// resultRows are those of the JSON from encodeResults in $1. They also apply the settings of the transaction: the idle timeout in $2,
// and the lock timeout in $3, unless that is 0 or the server has a shorter one.
var resultRows = `jsonb_to_recordset($1::text::jsonb)
	AS r (id uuid, method text, call_id text, state text, request text, response text, error_code text, error_message text, redrives uuid), ` +
	formatSettings("$2") + ` AS idle_timeout,
	current_setting('lock_timeout') AS configured, set_config('lock_timeout',
		CASE WHEN $3::text = '0' OR configured::interval BETWEEN '1ms' AND $3::text::interval THEN configured ELSE $3::text END, true) AS lock_timeout`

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
	runTransaction := func(copied pendingResult) error {
		return d.store.runTransaction(ctx, func(ctx context.Context, tx *sql.Tx) error { return d.writeResult(ctx, tx, &copied, hook) })
	}
	err := runTransaction(*result)
	if escaped := *result; slices.Contains(encodingErrorStates, getSQLState(err)) && escaped.escapeError() {
		return runTransaction(escaped)
	}
	return err
}

// encodingErrorStates are those with which PostgreSQL refuses a character that the encoding of the database lacks.
var encodingErrorStates = []string{"22P05", "22021", "0A000"}

func (d *delivery) writeResult(ctx context.Context, tx *sql.Tx, result *pendingResult, hook resultHook) (err error) {
	var isNew bool
	call, lockTimeout := result.storedCall, shortLockTimeout
	if result.mayWaitForLocks {
		lockTimeout = "0"
	}
	if result.Ticket == nil {
		// Without $4, a plan that was cached while the table was small scans it.
		isNew, err = d.store.queryInTransaction(ctx, tx, []any{&call.Request}, finishCalls+` AND c.id = $4 RETURNING c.request`,
			encodeResults(result), d.store.formatIdleTimeout(), lockTimeout, string(result.ID))
	} else {
		isNew, err = d.insertRedrive(ctx, tx, result, lockTimeout)
	}
	switch {
	case err != nil:
		return err
	case !isNew:
		_, err = d.store.queryInTransaction(ctx, tx, nil, forceWrite+`, set_config('idle_in_transaction_session_timeout', $1, true) AS idle_timeout`+
			forceWriteSuffix, d.store.formatIdleTimeout())
		return err
	case hook == nil:
		return nil
	}
	return hook(ctx, tx, &call)
}

// insertRedrive returns false if the result has been delivered: with its ticket, or before a recovery of the kernel with another one.
func (d *delivery) insertRedrive(ctx context.Context, tx *sql.Tx, result *pendingResult, lockTimeout string) (isNew bool, _ error) {
	settings, err := d.store.useTicket(ctx, tx, *result.Ticket)
	if errors.Is(err, errTicketIsUsed) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if isNew, err = d.store.queryInTransaction(ctx, tx, []any{new(int)}, `INSERT INTO callkernel_calls
			(id, service, method, request, state, call_id, response, error_code, error_message, redrives, finished_at)
		SELECT id, $4::text, method, decode(coalesce(request, ''), 'base64'), state, call_id, decode(response, 'base64'), error_code, error_message,
			redrives, now()
		FROM `+resultRows+` ON CONFLICT (id) DO NOTHING RETURNING 1`,
		encodeResults(result), d.store.formatIdleTimeout(), lockTimeout, d.store.service); err != nil {
		return false, err
	}
	return isNew, d.store.saveResponse(ctx, tx, *result.Ticket, settings, nil)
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
