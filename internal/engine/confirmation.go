package engine

import (
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// IsUnconfirmed reports whether the database waits for its peers in base.ModeUnconfirmed. It is valid once WaitVerified has succeeded.
func (e *Engine) IsUnconfirmed() bool { return e.isUnconfirmed.Load() }

// IsActive reports whether protocol.Machine.CheckActive returned nil after the writer's latest step.
func (e *Engine) IsActive() bool { return e.isActive.Load() }

// IsDraining is protocol.Machine.IsDraining as of the latest commit.
func (e *Engine) IsDraining() bool { return e.isDraining.Load() }

// WaitConfirmed waits while IsUnconfirmed is true. A caller inside a View or a transaction function has been admitted already.
func (e *Engine) WaitConfirmed(ctx context.Context) error {
	if !e.IsUnconfirmed() || IsInsideFunction(ctx) {
		return nil
	}
	return e.WaitUntil(ctx, (*protocol.Machine).CheckActive)
}

var errNeedsConfirmation = errors.New("the transaction does more than change the schema of an unconfirmed database")

// UpdateBeforeStart is WaitConfirmed followed by UpdateFrom, except that an fn which only changes the schema does not wait. Programs
// create their tables that way before their peers run, and do it again on any other database. Any other fn is rolled back and repeated.
func (e *Engine) UpdateBeforeStart(ctx context.Context, source Source, fn TxFunc) error {
	if e.IsUnconfirmed() {
		err := e.UpdateFrom(ctx, source, func(ctx context.Context, tx *Tx) error {
			tx.sql.RecordStatementKinds()
			if err := fn(ctx, tx); tx.sql.HasOnlySchemaStatements() && tx.draft.IsEmpty() {
				return err
			}
			return errNeedsConfirmation
		})
		if !errors.Is(err, errNeedsConfirmation) {
			return err
		}
	}
	if err := e.WaitConfirmed(ctx); err != nil {
		return err
	}
	return e.UpdateFrom(ctx, source, fn)
}

// DeclareCurrent queues protocol.Machine.DeclareCurrent.
func (e *Engine) DeclareCurrent() {
	e.post(notice(func() {
		e.machine.DeclareCurrent()
		e.Wake()
	}))
}

// publishConfirmation updates isUnconfirmed and isDraining, except for a fenced database, whose engine is about to stop.
func (e *Engine) publishConfirmation() {
	mode := e.machine.GetMode()
	e.isActive.Store(mode == base.ModeActive && e.machine.CheckActive() == nil)
	isUnconfirmed, isDraining := mode == base.ModeUnconfirmed, e.machine.IsDraining()
	if mode == base.ModeFenced || isUnconfirmed == e.IsUnconfirmed() && isDraining == e.IsDraining() {
		return
	}
	e.isDraining.Store(isDraining)
	if e.isUnconfirmed.Store(isUnconfirmed); e.options.NoteConfirmation != nil {
		e.options.NoteConfirmation()
	}
}
