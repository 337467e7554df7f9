package engine

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// submittedLookupTimeout ends a lookup, and discards a result that no re-drive has taken.
const submittedLookupTimeout = time.Minute

// submittedLookup holds the results of a protocol.CheckSubmittedFunc once hasEnded is set.
type submittedLookup struct {
	id       base.CallID
	state    base.State
	hasEnded bool
}

// NoteSubmittedCall must follow the submission of the call id to the instance owner. If ctx belongs to an abort hook of another
// instance, it commits that a re-drive has to wait for the call.
func NoteSubmittedCall(ctx context.Context, id base.CallID, owner string) error {
	run, ok := ctx.Value(runContextKey{}).(*Run)
	if !ok || run.root.kind != protocol.AbortHook || run.engine.options.Self.Name == owner {
		return nil
	}
	if err := run.apply(context.WithoutCancel(ctx), func() error {
		run.engine.machine.NoteSubmittedCompensation(run.attempt, id)
		return nil
	}); err != nil {
		return base.Errorf(base.CodeCommitUnknown, "call %s is committed, but the OnAbort hook could not record it: %s", id, err.Error())
	}
	return nil
}

// checkSubmittedCalls implements protocol.CheckSubmittedFunc. It returns the result of an earlier lookup, or starts one.
func (e *Engine) checkSubmittedCalls(undoneID base.CallID, ids []base.CallID) (base.CallID, base.State) {
	switch lookup := e.submittedLookups[ids[0]]; {
	case lookup == nil && e.options.ReadCall != nil:
		e.startSubmittedLookup(undoneID, ids)
	case lookup != nil && lookup.hasEnded:
		delete(e.submittedLookups, ids[0])
		return lookup.id, lookup.state
	}
	return ids[0], base.StatePending
}

func (e *Engine) startSubmittedLookup(undoneID base.CallID, ids []base.CallID) {
	if e.submittedLookups == nil {
		e.submittedLookups = map[base.CallID]*submittedLookup{}
	}
	lookup := new(submittedLookup)
	e.submittedLookups[ids[0]] = lookup
	ctx, cancel := context.WithCancel(context.Background())
	e.scheduler.AfterFunc(submittedLookupTimeout, func() {
		cancel()
		e.post(notice(func() {
			if e.submittedLookups[ids[0]] == lookup {
				delete(e.submittedLookups, ids[0])
			}
		}))
	})
	e.scheduler.Go(func() {
		id, state := e.findUnsettledCall(ctx, undoneID, ids)
		e.post(notice(func() { *lookup = submittedLookup{id, state, true} }))
	})
}

// findUnsettledCall returns the first of ids, or its latest re-drive, that is not known to be done, or another compensation
// of the call undoneID at their instances.
func (e *Engine) findUnsettledCall(ctx context.Context, undoneID base.CallID, ids []base.CallID) (base.CallID, base.State) {
	for _, submittedID := range ids {
		for next := submittedID; !next.IsZero(); {
			id, state := next, base.StatePending
			err := e.options.ReadCall(ctx, id, func(call *Call) error {
				state, next = call.State, call.RedrivenAs
				return nil
			})
			if code := base.GetCode(err); code == base.CodeExpired || code == base.CodeUnknownCall {
				return id, 0
			}
			if err != nil || state != base.StateDone && next.IsZero() {
				return id, state
			}
		}
		switch id, state, err := e.options.FindCompensation(ctx, submittedID, undoneID); {
		case err != nil:
			return submittedID, base.StatePending
		case !id.IsZero():
			return id, state
		}
	}
	return base.CallID{}, base.StateDone
}

// FindCompensation is protocol.Machine.FindCompensation in a transaction.
func (e *Engine) FindCompensation(ctx context.Context, undoneID base.CallID) (base.CallID, base.State, error) {
	var id base.CallID
	var state base.State
	if err := e.Update(ctx, func(context.Context, *Tx) error {
		id, state = e.machine.FindCompensation(undoneID)
		return nil
	}); err != nil {
		return base.CallID{}, 0, err
	}
	return id, state, nil
}
