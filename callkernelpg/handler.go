package callkernelpg

import (
	"context"
	"database/sql"
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// defaultConcurrencyLimit keeps most waiting calls before their point of no return.
const defaultConcurrencyLimit = 64

// HandleTx registers a handler whose effect is a transaction in PostgreSQL. A done call has committed it exactly once, and a failed or
// cancelled call never. handler can run more than once, and must not commit tx. Its error discards its work, and is retried without limit
// unless it is [callkernel.Permanent].
//
// The run passes [callkernel.Run.DisableCancel] before its first transaction. It does not start while PostgreSQL is known to be unreachable.
// handler may change the role and the search path of tx.
// options are those of [callkernel.Method.Handle], but the default of [callkernel.WithConcurrencyLimit] is 64.
//
// "callkernel terminate" ends a run between failed attempts, but is refused while the transaction may have committed. If the
// database is gone for good, first deploy a release without [Store.Attach].
func HandleTx[Req, Resp any](
	a *Attachment, method *callkernel.Method[Req, Resp], handler func(ctx context.Context, tx *sql.Tx, request Req) (Resp, error),
	options ...callkernel.HandlerOption,
) {
	unwrapped := unwrapMethod(method)
	var runAttempt engine.LongHandler
	if handler != nil {
		runAttempt = func(ctx context.Context, run *engine.Run, payload []byte) (engine.CommitFunc, error) {
			request, err := unwrapped.DecodeRequest(payload)
			if err != nil {
				return nil, protocol.NewRequestError(err)
			}
			return a.runAttempt(ctx, run, func(ctx context.Context, tx *sql.Tx) (_ []byte, err error) {
				defer a.recoverPanic(&err)
				return unwrapped.EncodeResponse(handler(ctx, tx, request))
			})
		}
	}
	unwrapped.RegisterHandler(a.kernel, defaultConcurrencyLimit, options, runAttempt)
}

// runAttempt returns a permanent error only once the ticket of run is voided.
func (a *Attachment) runAttempt(
	ctx context.Context, run *engine.Run, applyEffect func(context.Context, *sql.Tx) ([]byte, error),
) (engine.CommitFunc, error) {
	if err := a.store.waitUntilReachable(ctx); err != nil {
		return nil, err
	}
	var t ticket
	if err := run.DisableCancelWith(ctx, func(ctx context.Context, tx *engine.Tx) (err error) {
		t, err = acquireTicket(ctx, (*callkernel.Tx)(tx), run.Record().CallID.String())
		return err
	}); err != nil {
		return nil, err
	}
	var response, savedResponse []byte
	err := a.store.runTransaction(ctx, func(ctx context.Context, tx *sql.Tx) error {
		settings, err := a.store.useTicket(ctx, tx, t)
		if err != nil {
			return err
		}
		if savedResponse, err = applyEffect(ctx, tx); err != nil {
			return err
		}
		if err := a.checkResponseSize(savedResponse); err != nil {
			return base.MarkPermanent(err)
		}
		return a.store.saveResponse(ctx, tx, t, settings, savedResponse)
	})
	if err == nil {
		response = savedResponse
	} else if response, err = a.settleAttempt(ctx, run, t, err); err != nil {
		return nil, err
	}
	return func(ctx context.Context, tx *engine.Tx) ([]byte, error) {
		return response, t.releaseSlot(ctx, (*callkernel.Tx)(tx))
	}, nil
}

func (a *Attachment) checkResponseSize(response []byte) error {
	return record.CheckSize("response", len(response), a.runtime.GetLimits().MaxPayloadBytes)
}

// settleAttempt follows a transaction with the error cause. It returns the response if that or another one with t has committed after all.
func (a *Attachment) settleAttempt(ctx context.Context, run *engine.Run, t ticket, cause error) ([]byte, error) {
	// An attempt that has timed out frees its ticket too, so that the run can be terminated.
	response, isCommitted, err := a.store.settleTicket(context.WithoutCancel(ctx), t)
	ctx, cancel := a.store.scheduler.withTimeout(context.WithoutCancel(ctx), statementTimeout)
	defer cancel()
	switch {
	case errors.Is(err, errOutcomeLost):
		return nil, errors.Join(err, run.SaveUnknownOutcomeWith(ctx, func(ctx context.Context, tx *engine.Tx) error {
			return t.markAsLost(ctx, (*callkernel.Tx)(tx))
		}))
	case err != nil:
		return nil, fmt.Errorf("the outcome in PostgreSQL is not known yet: %s; the transaction's error was: %s", err.Error(), cause.Error())
	case isCommitted: // If the limit has been lowered since, the run waits for a higher one.
		return response, a.checkResponseSize(response)
	}
	if err := a.kernel.Update(ctx, t.releaseSlot); err != nil {
		return nil, err
	}
	return nil, cause
}
