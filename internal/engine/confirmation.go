package engine

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// IsUnconfirmed reports whether the database waits for its peers in base.ModeUnconfirmed. It is valid once WaitVerified has succeeded.
func (e *Engine) IsUnconfirmed() bool { return e.isUnconfirmed.Load() }

// WaitConfirmed waits while IsUnconfirmed is true. A caller inside a View or a transaction function has been admitted already.
func (e *Engine) WaitConfirmed(ctx context.Context) error {
	if !e.IsUnconfirmed() || IsInsideFunction(ctx) {
		return nil
	}
	return e.WaitUntil(ctx, (*protocol.Machine).CheckActive)
}

// DeclareFirstStart queues protocol.Machine.DeclareFirstStart.
func (e *Engine) DeclareFirstStart() {
	e.post(notice(func() {
		e.machine.DeclareFirstStart()
		e.Wake()
	}))
}

// publishConfirmation keeps isUnconfirmed for a fenced database, whose engine is about to stop.
func (e *Engine) publishConfirmation() {
	mode := e.machine.GetMode()
	isUnconfirmed := mode == base.ModeUnconfirmed
	if mode == base.ModeFenced || isUnconfirmed == e.IsUnconfirmed() {
		return
	}
	if e.isUnconfirmed.Store(isUnconfirmed); e.options.NoteConfirmation != nil {
		e.options.NoteConfirmation()
	}
}
