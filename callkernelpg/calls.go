package callkernelpg

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"

	"github.com/google/uuid"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Label is the name of the label that has the [ID] of a relayed call, for "callkernel calls list --label".
const Label = engine.RelayLabel

// maxReadAttempts bounds the consecutive errors of Wait at a server that answers pings, unless they show an outage.
const maxReadAttempts = 3

// ID identifies a call that was made in PostgreSQL. It is a UUID, and the key of the table callkernel_calls.
type ID string

func newID() ID { return ID(uuid.Must(uuid.NewV7()).String()) } // crypto/rand never fails.

// normalizeID keeps a malformed id from PostgreSQL, where it would abort the application's transaction.
func normalizeID(id ID) (string, error) {
	parsed, err := uuid.Parse(string(id))
	if err != nil {
		return "", base.Errorf(base.CodeInvalidArgument, "id %.64q is not a UUID that callkernelpg.Call has returned", id)
	}
	return parsed.String(), nil
}

func newUnknownCallError(id ID) error {
	return base.Errorf(base.CodeUnknownCall, "this service has no call %s in PostgreSQL: it is not committed, or its retention has ended", id)
}

// Tx is the application's transaction: an *sql.Tx, or the wrapper of a library such as sqlx.
type Tx interface {
	Querier
	ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error)
}

// Call adds a call to tx. It is sent if and only if tx commits, and then exactly once. The service must pass method to [Relay].
//
// The kernel gets the call shortly after the commit. A delay or a timeout counts from then, and a call that the kernel refuses, such as one
// that lacks a routing key, fails with that error. It takes at most 7 labels, and no [callkernel.WithIdempotencyKey].
//
// [callkernel.WithOrderingKey] holds across the service, between transactions that do not overlap. NodeConfig.MaxBacklogCalls
// refuses no such call. Without Relay, the result waits as a failing hook. A call that the kernel has in doubt stays pending until
// it is resolved.
func Call[Req, Resp any](
	ctx context.Context, store *Store, tx Tx, method *callkernel.Method[Req, Resp], request Req, options ...callkernel.CallOption,
) (ID, error) {
	var call protocol.CallRequest
	if err := unwrapMethod(method).FillCall(&call, request, options); err != nil {
		return "", err
	}
	switch _, hasLabel := call.Labels[Label]; {
	case call.IdempotencyKey != "":
		return "", base.Errorf(base.CodeInvalidArgument,
			"callkernelpg.Call takes no WithIdempotencyKey; insert the key into a table with a unique constraint in the same transaction")
	case hasLabel || len(call.Labels) == base.MaxLabels:
		return "", base.Errorf(base.CodeInvalidArgument, "callkernelpg.Call takes at most %d labels, and sets the label %q itself", base.MaxLabels-1, Label)
	}
	if err := record.CheckSize("request", len(call.Payload), base.PayloadBytesCeiling); err != nil {
		return "", err
	}
	engine.InterceptCall(ctx, store.options.Interceptor, &call, slog.Warn)
	id, payload, encoder := newID(), call.Payload, binenc.NewEncoder(nil)
	call.Payload = nil
	codeOptions(&encoder, &call)
	if _, err := tx.ExecContext(ctx, `WITH added AS (
			INSERT INTO callkernel_calls (id, service, method, request) VALUES ($1, $2, $3, coalesce($4::bytea, '')))
		INSERT INTO callkernel_outbox (service, id, options, byte_count) VALUES ($2, $1, $5, $6)`,
		string(id), store.service, method.String(), payload, encoder.Buffer(), len(payload)+len(encoder.Buffer())); err != nil {
		return "", fmt.Errorf("add a call of %s to the transaction: %w", method, err)
	}
	store.outboxWritten.Notify()
	return id, nil
}

// codeOptions is the format of the column callkernel_outbox.options. New fields go at its end, and must be optional
// for the decoder, because the outbox can hold rows of the previous release.
func codeOptions(c *binenc.Coder, call *protocol.CallRequest) {
	call.CodeFields(c)
	binenc.String(c, &call.Instance)
	c.Bool(&call.AllowsAnyInstance)
	call.Precedence.CodeFields(c)
}

// Cancel adds a cancel request to tx. If tx commits, the call either ends cancelled without an effect, or had passed its point of no return;
// its [Result] says which. The kernel checks for the request within about 2 seconds before it sends the call. The request also applies to
// the re-drives of a failed call. It returns [callkernel.ErrUnknownCall] for an id that tx does not see.
func Cancel(ctx context.Context, store *Store, tx Tx, id ID) error {
	key, err := normalizeID(id)
	if err != nil {
		return err
	}
	// It only inserts, so it neither waits for the relay nor makes that wait.
	found, err := queryRow(ctx, tx, []any{new(string)}, `WITH found AS (SELECT id, state FROM callkernel_calls WHERE id = $1 AND service = $2),
		added AS (INSERT INTO callkernel_outbox (service, id) SELECT $2, id FROM found WHERE state IN ('pending', 'in_doubt', 'failed'))
		SELECT state FROM found`, key, store.service)
	switch {
	case err != nil:
		return fmt.Errorf("add a cancel of call %s to the transaction: %w", id, err)
	case !found:
		return newUnknownCallError(id)
	}
	store.outboxWritten.Notify()
	return nil
}

// Result is a call with its decoded payloads.
type Result[Req, Resp any] struct {
	ID ID
	// CallID is the kernel's id, for "callkernel calls show". It is zero until the call has finished, and if the kernel has refused it.
	CallID callkernel.CallID
	// State is StatePending until the result is in PostgreSQL.
	State   callkernel.State
	Request Req
	// Response is set in StateDone.
	Response Resp
	// Err is set in StateFailed, StateCancelled and StateInDoubt.
	Err error
	// Redrives is set in the result of a re-drive, which has an ID of its own. It is the ID that [Call] has returned.
	Redrives ID
}

// storedCall is a row of callkernel_calls. Its JSON is the content of a row of callkernelpg_results.
type storedCall struct {
	ID           ID                `json:"id"`
	Method       string            `json:"method"`
	CallID       callkernel.CallID `json:"call_id,omitzero"`
	State        callkernel.State  `json:"state"`
	Request      []byte            `json:"request,omitempty"`
	Response     []byte            `json:"response,omitempty"`
	ErrorCode    base.Code         `json:"error_code,omitempty"`
	ErrorMessage string            `json:"error_message,omitempty"`
	Redrives     ID                `json:"redrives,omitempty"`
}

func (c *storedCall) getError() error {
	if c.State == base.StatePending || c.State == base.StateDone {
		return nil
	}
	return base.RestoreError(c.ErrorCode, c.ErrorMessage)
}

func decodeResult[Req, Resp any](method *callkernel.Method[Req, Resp], call *storedCall) (result Result[Req, Resp], err error) {
	unwrapped := unwrapMethod(method)
	result = Result[Req, Resp]{ID: call.ID, CallID: call.CallID, State: call.State, Err: call.getError(), Redrives: call.Redrives}
	if result.Request, err = unwrapped.DecodeRequest(call.Request); err == nil && call.State == base.StateDone {
		result.Response, err = unwrapped.DecodeResponse(call.Response)
	}
	return result, err
}

// readCall returns an error with a code unless a statement has failed.
func (s *Store) readCall(ctx context.Context, querier Querier, method string, id ID, needsRequest bool) (call storedCall, _ error) {
	key, err := normalizeID(id)
	if err != nil {
		return call, err
	}
	var state string
	found, err := queryRow(ctx, querier,
		[]any{&call.ID, &call.Method, &call.CallID, &state, &call.Request, &call.Response, &call.ErrorCode, &call.ErrorMessage, &call.Redrives},
		`SELECT id::text, method, call_id, state, CASE WHEN $3 THEN request END, response,
			coalesce(error_code, ''), coalesce(error_message, ''), coalesce(redrives::text, '')
		FROM callkernel_calls WHERE id = $1 AND service = $2`, key, s.service, needsRequest)
	switch {
	case err != nil:
		return call, fmt.Errorf("read call %s: %w", id, err)
	case !found:
		return call, newUnknownCallError(id)
	case call.Method != method:
		return call, base.Errorf(base.CodeInvalidArgument, "id %s belongs to %s, not to %s", id, call.Method, method)
	}
	err = call.State.UnmarshalText([]byte(state))
	return call, err
}

// GetResult returns a call as querier sees it, without waiting. Its State says whether it has finished.
func GetResult[Req, Resp any](
	ctx context.Context, store *Store, querier Querier, method *callkernel.Method[Req, Resp], id ID,
) (Result[Req, Resp], error) {
	call, err := store.readCall(ctx, querier, method.String(), id, true)
	if err != nil {
		return Result[Req, Resp]{}, err
	}
	return decodeResult(method, &call)
}

// isOutage reports whether err says that the server is overloaded, unreachable or restarting.
func isOutage(err error) bool {
	state := getSQLState(err)
	isConnectionException, isShortage, isIntervention := strings.HasPrefix(state, "08"), strings.HasPrefix(state, "53"), strings.HasPrefix(state, "57")
	_, isNetworkError := errors.AsType[net.Error](err)
	return isConnectionException || isShortage || isIntervention || isNetworkError ||
		errors.Is(err, errStatementTimeout) || errors.Is(err, errServerChanged)
}

// Wait returns the response of a committed call once it is done, or the error of one that has failed, was cancelled or is in doubt. It
// continues through an outage of PostgreSQL. ctx ends the wait, not the call.
func Wait[Req, Resp any](ctx context.Context, store *Store, method *callkernel.Method[Req, Resp], id ID) (response Resp, _ error) {
	for delay, errorCount := minPollInterval, 0; ; delay = min(delay+delay/2, store.options.PollInterval) {
		call, err := runLimited(ctx, store, func(ctx context.Context) (storedCall, error) {
			return store.readCall(ctx, store.db, method.String(), id, false)
		})
		switch {
		case err != nil:
			if !isOutage(err) {
				errorCount++
			}
			if base.GetCode(err) != "" || errorCount == maxReadAttempts || ctx.Err() != nil {
				return response, err
			}
			store.mayBeUnreachable.Store(true)
			if err := store.waitUntilReachable(ctx); err != nil {
				return response, err
			}
		case call.State == base.StateDone:
			return unwrapMethod(method).DecodeResponse(call.Response)
		case call.State != base.StatePending:
			return response, call.getError()
		default:
			errorCount = 0
		}
		if store.scheduler.sleep(ctx, delay); ctx.Err() != nil {
			return response, ctx.Err()
		}
	}
}
