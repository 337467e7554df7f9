package workload

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

// CancelCall cancels a call of this instance and records the outcome, like the cancel of a plan. It
// returns an error if the request was not committed.
func (a *App) CancelCall(ctx context.Context, id callkernel.CallID) error {
	requests, err := a.commitCancels(ctx, []callkernel.CallID{id})
	a.waitForCancels(ctx, requests)
	return err
}

// cancelRepeatedly commits all requests before it waits for any, so that they race with each other.
func (c *client) cancelRepeatedly(ctx context.Context, transactionCount int) {
	ids := c.listCallIDs()
	for range transactionCount {
		requests, err := c.app.commitCancels(ctx, ids)
		c.app.recordLookupError(ctx, ids[0], err)
		c.cancels = append(c.cancels, requests...)
	}
	c.app.waitForCancels(ctx, c.cancels)
}

func (a *App) commitCancels(ctx context.Context, ids []callkernel.CallID) (requests []callkernel.CancelID, err error) {
	if err := a.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		requests, err = a.enqueueCancels(ctx, tx, ids)
		return err
	}); err != nil {
		return nil, err
	}
	a.recordCancels(requests)
	return requests, nil
}

func (a *App) enqueueCancels(ctx context.Context, tx *callkernel.Tx, ids []callkernel.CallID) ([]callkernel.CancelID, error) {
	requests := make([]callkernel.CancelID, 0, len(ids))
	for _, id := range ids {
		cancelID, err := tx.Cancel(ctx, id)
		if err != nil {
			return nil, err
		}
		if err := a.insertRow(ctx, tx, checker.KindCancelRow, checker.Event{CallID: id, Number: cancelID.Number}); err != nil {
			return nil, err
		}
		requests = append(requests, cancelID)
	}
	return requests, nil
}

func (a *App) recordCancels(requests []callkernel.CancelID) {
	for _, id := range requests {
		a.cancelCount.Add(1)
		a.recordEvent(checker.KindCancelCommitted, checker.Event{CallID: id.CallID, Number: id.Number})
	}
}

func (a *App) waitForCancels(ctx context.Context, requests []callkernel.CancelID) {
	for _, id := range requests {
		outcome, err := a.kernel.WaitCancel(ctx, id)
		if err != nil {
			a.recordLookupError(ctx, id.CallID, err)
			continue
		}
		event := checker.Event{CallID: id.CallID, Number: id.Number, State: outcome.State}
		if outcome.Stopped {
			event.Flags = checker.FlagStopped
		}
		a.recordEvent(checker.KindCancelOutcome, event)
	}
}
