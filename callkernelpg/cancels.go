package callkernelpg

import (
	"context"
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// findCancelledCalls sets the callID of each cancel for which PostgreSQL had none. The call's result may have been delivered since, or
// a restore may have removed it from the row, so only the kernel can tell.
func (r *relay) findCancelledCalls(ctx context.Context, entries []outboxEntry) error {
	needsCallID := func(entry outboxEntry) bool { return entry.options == nil && entry.callID.IsZero() }
	if !slices.ContainsFunc(entries, needsCallID) {
		return nil
	}
	return r.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		isInBatch := map[ID]bool{}
		for index, entry := range entries {
			if entry.options != nil {
				isInBatch[entry.id] = true
			} else if needsCallID(entry) && !isInBatch[entry.id] {
				if entries[index].callID, err = findCall(ctx, tx, entry.id); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// findCall returns the first call that the kernel has for id, or zero. tx must be that of a View.
func findCall(ctx context.Context, tx *callkernel.Tx, id ID) (callkernel.CallID, error) {
	if callID, isHeld, err := readCallID(ctx, tx, id); isHeld || err != nil {
		return callID, err
	}
	search := &engine.CallSearch{
		Terms:         record.SearchTerms{Labels: map[string]string{Label: string(id)}},
		IncludesState: func(base.State) bool { return true },
		Matches:       func(call *record.CallRecord) bool { return call.RequiresResultHook },
	}
	for after := base.RecordID(0); ; {
		calls, next, err := (*engine.Tx)(tx).SearchCalls(search, after, math.MaxInt64)
		if len(calls) > 0 && err == nil {
			return calls[0].ID, nil
		}
		if after = next; after == 0 || err != nil {
			return callkernel.CallID{}, err
		}
	}
}

// cancelCall leaves a call of the same batch alone, which makeCall has cancelled.
func cancelCall(ctx context.Context, tx *callkernel.Tx, entry outboxEntry) error {
	if entry.callID.IsZero() {
		return nil
	}
	if _, err := tx.Cancel(ctx, entry.callID); !isUnknownCall(err) {
		return err
	}
	return nil
}
