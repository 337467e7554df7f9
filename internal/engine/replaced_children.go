package engine

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/replay"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// A handler can have the id of a child from a Do or from rows of the failed run. Once the re-drive has repeated that child, the outcome of
// the old call says nothing of its effect, and a fallback that relied on it would add a second one.

// findRedrive returns the attempt of a re-drive's handler on e to which ctx belongs, or nil.
func (e *Engine) findRedrive(ctx context.Context) *Run {
	if run, ok := ctx.Value(runContextKey{}).(*Run); ok && run.engine == e && run.record.Redrive != nil && !run.record.State.IsFinal() {
		return run
	}
	return nil
}

// checkChildIsCurrent ends the attempt with a mismatch error if a child of the run repeats the call id, or if that is a compensated
// child of a run that it continues. No RedrivenAs leads from such a call to its repetition.
func (r *Run) checkChildIsCurrent(id base.CallID, reader store.Reader, readCall func(base.CallID) (record.CallRecord, error)) error {
	latest, err := readCall(id)
	for err == nil && !latest.RedrivenAs.IsZero() {
		latest, err = readCall(latest.RedrivenAs)
	}
	var cause string
	switch parentID := latest.GetOptions().Parent; {
	case err == nil && latest.ID != id && parentID == r.record.ID:
		cause = "the re-drive has repeated as " + latest.ID.String()
	case err == nil && latest.IsCompensated:
		if isContinued, err := reader.IsSupersededRun(r.record.FormatFailedRunKey(r.root.caller), parentID); !isContinued {
			return err
		}
		cause = "was compensated"
	default:
		return nil
	}
	mismatch := replay.NewMismatch("the handler uses the child %s of the failed run, which %s; "+
		"deploy a handler that takes the id from Child.ID, or cancel the call", id, cause)
	r.mismatch.CompareAndSwap(nil, &mismatch)
	r.cancel(mismatch)
	return mismatch
}

// prepareRead must precede a read of the call id with ctx, which may belong to a re-drive.
func (e *Engine) prepareRead(ctx context.Context, id base.CallID) error {
	run := e.findRedrive(ctx)
	if run == nil {
		return nil
	}
	if err := run.apply(ctx, func() error {
		return run.checkChildIsCurrent(id, e.store.GetReader(), func(id base.CallID) (record.CallRecord, error) {
			return e.machine.ReadCall(&protocol.Draft{}, id)
		})
	}); base.IsMismatch(err) {
		return err
	}
	return run.endDeferralByID(id, readUse) // An attempt that has ended can still read other calls.
}

// prepareUse must precede a use of the call id by the transaction, which may belong to a re-drive.
func (tx *Tx) prepareUse(id base.CallID, use childUse) error {
	run := tx.engine.findRedrive(tx.context.Context)
	if run == nil {
		return nil
	}
	reader := store.NewReader(tx.sql)
	if !tx.readOnly {
		reader = tx.engine.store.GetReader()
	}
	if err := run.checkChildIsCurrent(id, reader, func(id base.CallID) (record.CallRecord, error) {
		call, err := tx.readCall(id, NoPayloads)
		return call.CallRecord, err
	}); err != nil {
		return err
	}
	return run.endDeferralByID(id, use)
}
