package engine

import (
	"context"
	"runtime/debug"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// These operations serve handlers whose effect is a commit in an outside database.

// DisableCancelWith is DisableCancel in one transaction with fn, which thus commits only for the current attempt of an open run.
func (r *Run) DisableCancelWith(ctx context.Context, fn TxFunc) error {
	return r.checkUnsavedError(ctx, r.apply(ctx, func() error {
		err := r.engine.runFunction(ctx, fn)
		if err == nil {
			r.engine.machine.DisableCancel(r.attempt)
		}
		return err
	}))
}

// SaveUnknownOutcomeWith records that the transaction of r may have committed although r will not be done, in one transaction with fn.
func (r *Run) SaveUnknownOutcomeWith(ctx context.Context, fn TxFunc) error {
	return r.apply(ctx, func() error {
		err := r.engine.runFunction(ctx, fn)
		if err == nil {
			r.engine.machine.SaveUnknownOutcome(r.attempt)
		}
		return err
	})
}

// ApplyIf is Apply in one transaction with check, unless that fails.
func (e *Engine) ApplyIf(ctx context.Context, check TxFunc, change func(*protocol.Machine) error) error {
	return e.Apply(ctx, func(machine *protocol.Machine) error {
		if err := e.runFunction(context.WithoutCancel(ctx), check); err != nil {
			return err
		}
		return change(machine)
	})
}

// RelayLabel is the label of a call that was made in PostgreSQL. Its value is a UUID.
const RelayLabel = "postgresql"

const uuidLength = 36

// RefuseRelayedCalls returns a result hook that runs hook, but fails for a call whose result belongs in PostgreSQL.
func RefuseRelayedCalls(hook CallHook) ResultHook {
	return func(ctx context.Context, tx *Tx, call *Call) error {
		if len(call.GetOptions().Labels[RelayLabel]) == uuidLength {
			if isAttached, err := store.NewReader(tx.engine.db).HasPostgreSQLTickets(); err != nil {
				return err
			} else if isAttached {
				return base.Errorf(base.CodeUnknownMethod, "the call was made in PostgreSQL, so it waits for a release that passes %s to "+
					"callkernelpg.Relay instead of registering OnResult", call.Method)
			}
		}
		return hook(ctx, tx, call)
	}
}

// GetIncarnation returns the incarnation of the database. tx must not be that of a View.
func (tx *Tx) GetIncarnation() base.Incarnation { return tx.engine.machine.GetIncarnation() }

// DescribePanic returns the error for a recovered value, and the stack without the values of arguments.
func DescribePanic(value any) (_ *base.Error, stack string) {
	return describePanic(value), removeArguments(string(debug.Stack()))
}
