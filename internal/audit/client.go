package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
)

const (
	clientCount  = 4
	callInterval = 10 * time.Millisecond
	// recentRowCount covers the last commits before a crash, which a missing sync would lose.
	recentRowCount = 500
)

var errRollBack = errors.New("planned rollback")

// startClients resumes the observation of open and recent calls, and starts the load.
func (a *application) startClients(ctx context.Context) error {
	rows, err := a.viewRows(ctx, `rowid > (SELECT max(rowid) FROM audit_rows) - ?
		OR token NOT IN (SELECT token FROM audit_rows WHERE kind IN (?, ?))`, recentRowCount, resultRow, fireRow)
	for _, row := range rows {
		go a.observeRow(ctx, row)
	}
	if a.Mode == loadMode {
		for index := range clientCount {
			go a.runClient(ctx, fmt.Sprintf("%s.%d.%d", a.Name, a.Process, index))
		}
	}
	return err
}

func (a *application) sweepCalls(ctx context.Context) error {
	rows, err := a.viewRows(ctx, "kind IN (?, ?)", callRow, cancelRow)
	var group errgroup.Group
	group.SetLimit(64)
	for _, row := range rows {
		group.Go(func() error { a.observeRow(ctx, row); return ctx.Err() })
	}
	return errors.Join(err, group.Wait())
}

func (a *application) viewRows(ctx context.Context, condition string, args ...any) (rows []event, err error) {
	err = a.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		rows, err = queryRows(ctx, tx, condition, args...)
		return err
	})
	return rows, err
}

func (a *application) observeRow(ctx context.Context, row event) {
	if row.Kind == callRow {
		a.observeCall(ctx, row.Plan, row.CallID)
	} else if row.Kind == cancelRow && row.CancelID != (callkernel.CancelID{}) {
		a.observeCancel(ctx, row.Token, row.CancelID)
	}
}

func (a *application) runClient(ctx context.Context, client string) {
	random := rand.New(rand.NewPCG(a.Seed, uint64(crc32.ChecksumIEEE([]byte(client)))))
	for index := 0; a.kernel.Err() == nil; index++ {
		p := drawPlan(random, client, index)
		a.submitCall(ctx, &p)
		time.Sleep(time.Duration(random.ExpFloat64() * float64(callInterval)))
	}
}

func (a *application) submitCall(ctx context.Context, p *plan) {
	a.record(event{Kind: callPlanned, Token: p.Token, Plan: p})
	// Some of these contexts end during Update, whose error must still mean that nothing committed.
	updateCtx, cancel := context.WithTimeout(ctx, rand.N(100*time.Millisecond))
	defer cancel()
	var id callkernel.CallID
	err := a.kernel.Update(updateCtx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if p.Kind == timerCall {
			id, err = reminder.Set(ctx, tx, p.Delay, p.Token)
		} else {
			id, err = methods[p.Kind].Call(ctx, tx, p.buildRequest(), p.buildOptions()...)
		}
		if err == nil && p.RollsBack {
			err = errRollBack
		}
		return errors.Join(err, a.insertRow(ctx, tx, event{Kind: callRow, Token: p.Token, Plan: p, CallID: id}))
	})
	if err != nil {
		a.record(event{Kind: callRolledBack, Token: p.Token, CallID: id, Value: err.Error()})
		if !id.IsZero() {
			go a.observeCall(ctx, p, id)
		}
		return
	}
	a.record(event{Kind: callCommitted, Token: p.Token, CallID: id})
	go a.observeCall(ctx, p, id)
	for range p.CancelCount {
		time.AfterFunc(p.CancelDelay, func() { a.cancelCall(ctx, p, id) })
	}
}

// observeCall runs once per call and process, so a call's statuses are recorded in the order in
// which they were read.
func (a *application) observeCall(ctx context.Context, p *plan, id callkernel.CallID) {
	for status, err := range a.kernel.WatchStatus(ctx, id) {
		if err != nil {
			a.recordLookupError(p.Token, err)
			return
		}
		a.record(event{
			Kind: statusSeen, Token: p.Token, State: status.State, Revision: status.Revision, Code: callkernel.GetCode(status.Err),
			Callee: status.Instance, Value: fmt.Sprintf("%d %q %t", status.Attempt, status.Progress, status.CancelRequested),
		})
	}
	if p.Kind == timerCall {
		return
	}
	if response, err := methods[p.Kind].Wait(ctx, a.kernel, id); !errors.Is(err, callkernel.ErrStopped) {
		a.record(event{Kind: waitReturned, Token: p.Token, Value: response, Code: callkernel.GetCode(err)})
	}
	if p.IsIdempotent {
		a.resubmitCall(ctx, callResubmitted, p, p.buildRequest())
		a.resubmitCall(ctx, keyReused, p, request{Plan: *p, Padding: "another request"})
	}
}

func (a *application) resubmitCall(ctx context.Context, kind eventKind, p *plan, sent request) {
	var id callkernel.CallID
	err := a.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = methods[p.Kind].Call(ctx, tx, sent, p.buildOptions()...)
		return err
	})
	if !errors.Is(err, callkernel.ErrStopped) {
		a.record(event{Kind: kind, Token: p.Token, CallID: id, Code: callkernel.GetCode(err)})
	}
}

func (a *application) cancelCall(ctx context.Context, p *plan, id callkernel.CallID) {
	row := event{Kind: cancelRow, Token: p.Token, CallID: id}
	err := a.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if p.Kind == timerCall {
			row.Stopped, err = reminder.Cancel(ctx, tx, id)
		} else {
			row.CancelID, err = tx.Cancel(ctx, id)
		}
		return errors.Join(err, a.insertRow(ctx, tx, row))
	})
	if err != nil {
		a.recordLookupError(p.Token, err)
	} else if p.Kind != timerCall {
		a.record(event{Kind: cancelCommitted, Token: p.Token, CancelID: row.CancelID})
		a.observeCancel(ctx, p.Token, row.CancelID)
	}
}

func (a *application) observeCancel(ctx context.Context, token string, id callkernel.CancelID) {
	if outcome, err := a.kernel.WaitCancel(ctx, id); err != nil {
		a.recordLookupError(token, err)
	} else {
		a.record(event{Kind: cancelAnswered, Token: token, CancelID: id, Stopped: outcome.Stopped, State: outcome.State})
	}
}

func (a *application) recordLookupError(token string, err error) {
	if !errors.Is(err, callkernel.ErrStopped) && !errors.Is(err, callkernel.ErrInDoubt) {
		a.record(event{Kind: lookupFailed, Token: token, Code: callkernel.GetCode(err), Value: err.Error()})
	}
}
