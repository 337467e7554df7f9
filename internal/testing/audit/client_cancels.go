package main

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel"
)

// rolledBackValue is the Value of a cancelProbed whose transaction is known to have failed.
const rolledBackValue = "rolled back"

func (a *application) cancelCall(ctx context.Context, p *plan, id callkernel.CallID) {
	if p.RollsBackCancel {
		if row, _ := a.submitCancel(ctx, p, id, true); row.CancelID != (callkernel.CancelID{}) {
			defer a.probeCancel(ctx, event{Token: p.Token, CancelID: row.CancelID, Value: rolledBackValue})
		}
	}
	if row, err := a.submitCancel(ctx, p, id, false); err != nil && !isCommitFailure(err) {
		a.recordLookupError(p.Token, err)
	} else if err == nil && p.Kind != timerCall {
		a.record(event{Kind: cancelCommitted, Token: p.Token, CancelID: row.CancelID})
		a.observeCancel(ctx, p.Token, row.CancelID)
	}
}

func (a *application) submitCancel(ctx context.Context, p *plan, id callkernel.CallID, rollsBack bool) (event, error) {
	row := event{Kind: cancelRow, Token: p.Token, CallID: id}
	err := a.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if p.Kind == timerCall {
			row.Stopped, err = reminder.Cancel(ctx, tx, id)
		} else if row.CancelID, err = tx.Cancel(ctx, id); err == nil {
			a.record(event{Kind: cancelIssued, Token: p.Token, CancelID: row.CancelID})
		}
		if err := errors.Join(err, a.insertRow(ctx, tx, row)); err != nil || !rollsBack {
			return err
		}
		return a.failFunction(p.Exit, p.Token)
	})
	return row, err
}

func (a *application) observeCancel(ctx context.Context, token string, id callkernel.CancelID) {
	if outcome, err := a.kernel.WaitCancel(ctx, id); err != nil {
		a.recordLookupError(token, err)
	} else {
		a.record(event{Kind: cancelAnswered, Token: token, CancelID: id, Stopped: outcome.Stopped, State: outcome.State})
	}
}

func (a *application) probeCancel(ctx context.Context, issued event) {
	if _, err := a.kernel.WaitCancel(ctx, issued.CancelID); errors.Is(err, callkernel.ErrExpired) {
		a.recordLookupError(issued.Token, err)
	} else if !isKernelStopped(err) {
		issued.Kind = cancelProbed
		a.record(issued.withError(err))
	}
}

// listUnconfirmedCancels returns the cancels of instance whose function failed, ran again, or was
// followed by a crash.
func listUnconfirmedCancels(events []event, instance string) []event {
	issued := map[callkernel.CancelID]event{}
	for _, e := range events {
		if e.Kind == cancelIssued && e.Instance == instance {
			issued[e.CancelID] = e
		} else if e.Kind == cancelCommitted {
			delete(issued, e.CancelID)
		}
	}
	return slices.Collect(maps.Values(issued))
}

func (a *application) probeUnconfirmedCancels(ctx context.Context) error {
	var cancels []event
	err := readJSON(a.getFilePath(cancelsSuffix), &cancels)
	for _, issued := range cancels {
		a.probeCancel(ctx, issued)
	}
	return err
}
