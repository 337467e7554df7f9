package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
)

const (
	clientCount = 4
	// recentRowCount covers the last commits before a crash, which a missing sync would lose.
	recentRowCount = 500
	// The first burstSize of every burstPeriod calls of a client are concurrent, so that they share large commits.
	burstSize, burstPeriod = 64, 400
	overloadCallCount      = 3000
)

// overloadSignalCount counts the overloadSignals that the process has received.
var overloadSignalCount atomic.Int64

// resumeObservation observes the open and the recent calls again.
func (a *application) resumeObservation(ctx context.Context) error {
	rows, err := a.viewRows(ctx, `kind IN (?, ?) AND (rowid > (SELECT max(rowid) FROM audit_rows) - ?
		OR token NOT IN (SELECT token FROM audit_rows WHERE kind IN (?, ?)))`, callRow, cancelRow, recentRowCount, resultRow, fireRow)
	for _, row := range rows {
		go a.observeRow(ctx, row)
	}
	return err
}

// startClients starts the load. Once stop has returned, the clients make no further call.
func (a *application) startClients(ctx context.Context) (stop func()) {
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	for index := range clientCount {
		clients.Go(func() { a.runClient(ctx, fmt.Sprintf("%s.%d.%d", a.Name, a.Process, index), &isStopped) })
	}
	clients.Go(func() { a.runKeyClient(ctx, fmt.Sprintf("%s.%d.keys", a.Name, a.Process), &isStopped) })
	clients.Go(func() { a.runOverloadClient(ctx, fmt.Sprintf("%s.%d.overload", a.Name, a.Process), &isStopped) })
	if a.Topology.isReplicated() { // Their checks grant no exception for a lost disk.
		clients.Go(func() { a.runWorkflowClient(ctx, fmt.Sprintf("%s.%d.workflows", a.Name, a.Process), &isStopped) })
		clients.Go(func() { a.runQueryClient(ctx, fmt.Sprintf("%s.%d.queries", a.Name, a.Process), &isStopped) })
		clients.Go(func() { a.runEarlyResultClient(ctx, &isStopped) })
		for index, mode := range registerClientModes {
			clients.Go(func() {
				a.runRegisterClient(ctx, fmt.Sprintf("%s.%d.register-%d", a.Name, a.Process, index), mode, &isStopped)
			})
		}
	}
	return func() { isStopped.Store(true); clients.Wait() }
}

func (a *application) sweepCalls(ctx context.Context) error {
	rows, err := a.viewRows(ctx, "kind IN (?, ?)", callRow, cancelRow)
	var group errgroup.Group
	group.SetLimit(64)
	for _, row := range rows {
		group.Go(func() error { a.observeRow(ctx, row); a.readStoredResult(ctx, row); return ctx.Err() })
	}
	a.sweepKeys(ctx)
	return errors.Join(err, group.Wait(), a.probeUnconfirmedCancels(ctx))
}

// sweepReplicatedInstance saves the rows from a View, since its process must go on voting for the others.
func (a *application) sweepReplicatedInstance(ctx context.Context) error {
	sweepErr := a.sweepCalls(ctx)
	rows, err := a.viewRows(ctx, "true")
	if err := cmp.Or(sweepErr, err); err != nil {
		return err
	}
	return writeJSON(a.getFilePath(rowsSuffix), rows)
}

// readStoredResult reads the request and the response of a finished call from the database.
func (a *application) readStoredResult(ctx context.Context, row event) {
	if row.Kind != callRow || row.Plan.Kind == timerCall {
		return
	}
	err := a.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		result, err := methods[row.Plan.Kind].GetResult(ctx, tx, row.CallID)
		if err == nil {
			read := describeResult(resultRead, row.Plan, result)
			if result.IsRequestExpired {
				read.Retention = a.Retention
			}
			a.record(read)
		}
		return err
	})
	if err != nil {
		a.recordLookupError(row.Token, err)
	}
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

func (a *application) runClient(ctx context.Context, client string, isStopped *atomic.Bool) {
	random := newRandom(a.Seed, client)
	var burst sync.WaitGroup
	defer burst.Wait()
	for index := 0; a.kernel.Err() == nil && !isStopped.Load(); index++ {
		p := drawPlan(random, client, index)
		if index%burstPeriod < burstSize {
			burst.Go(func() { a.submitCall(ctx, &p) })
			continue
		}
		a.submitCall(ctx, &p)
		time.Sleep(time.Duration(random.ExpFloat64() * float64(a.CallInterval)))
	}
}

// runOverloadClient submits overloadCallCount calls at once for each overloadSignal.
func (a *application) runOverloadClient(ctx context.Context, client string, isStopped *atomic.Bool) {
	random, handledCount := newRandom(a.Seed, client), overloadSignalCount.Load()
	for index := 0; a.kernel.Err() == nil && !isStopped.Load(); time.Sleep(50 * time.Millisecond) {
		var calls sync.WaitGroup
		for ; handledCount < overloadSignalCount.Load(); handledCount++ {
			for range overloadCallCount {
				p := drawPlan(random, client, index)
				index++
				calls.Go(func() { a.commitCall(ctx, ctx, &p) })
			}
		}
		calls.Wait()
	}
}

func (a *application) submitCall(ctx context.Context, p *plan) {
	// Some of these contexts end during Update, whose error must still mean that nothing committed.
	updateCtx, cancel := context.WithTimeout(ctx, rand.N(100*time.Millisecond))
	defer cancel()
	a.commitCall(ctx, updateCtx, p)
}

func (a *application) commitCall(ctx, updateCtx context.Context, p *plan) {
	a.record(event{Kind: callPlanned, Token: p.Token, Plan: p})
	var id callkernel.CallID
	err := a.kernel.Update(updateCtx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if p.Kind == timerCall {
			id, err = reminder.Set(ctx, tx, p.Delay, p.Token)
		} else {
			id, err = methods[p.Kind].Call(ctx, tx, p.buildRequest(), p.buildOptions()...)
		}
		err = errors.Join(err, a.insertRow(ctx, tx, event{Kind: callRow, Token: p.Token, Plan: p, CallID: id}))
		if err == nil && p.RollsBack {
			return a.failFunction(p.Exit, p.Token)
		}
		return err
	})
	if callkernel.GetCode(err) == callkernel.CodeCommitUnknown {
		a.record(event{Kind: commitUnknown, Token: p.Token, CallID: id, Stopped: a.isEnding(updateCtx)})
		return
	}
	if err != nil {
		a.record(event{Kind: callRolledBack, Token: p.Token, CallID: id}.withError(err))
		if !id.IsZero() {
			go a.observeCall(ctx, p, id)
		}
		return
	}
	a.record(event{Kind: callCommitted, Token: p.Token, CallID: id})
	go a.observeCall(ctx, p, id)
	if p.IsPolled {
		go a.pollCall(ctx, p, id)
	}
	for range p.CancelCount {
		time.AfterFunc(p.CancelDelay, func() { a.cancelCall(ctx, p, id) })
	}
}

// observeCall runs once per call and process, so a call's statuses are recorded in the order in
// which they were read.
func (a *application) observeCall(ctx context.Context, p *plan, id callkernel.CallID) {
	if !a.recordStatuses(p.Token, a.kernel.WatchStatus(ctx, id)) || p.Kind == timerCall {
		return
	}
	if response, err := methods[p.Kind].Wait(ctx, a.kernel, id); errors.Is(err, callkernel.ErrExpired) {
		a.recordLookupError(p.Token, err)
	} else if !isKernelStopped(err) {
		a.record(event{Kind: waitReturned, Token: p.Token, Value: p.trimResponse(response)}.withError(err))
	}
	if p.IsIdempotent {
		a.resubmitCall(ctx, callResubmitted, p, id, p.buildRequest())
		a.resubmitCall(ctx, keyReused, p, id, request{Plan: *p, Padding: otherRequest})
	}
	if a.Retention > 0 { // The last sweep finds few records, so this reads each at about the time of its GC.
		time.AfterFunc(rand.N(2*a.Retention), func() { a.readStoredResult(ctx, event{Kind: callRow, Token: p.Token, Plan: p, CallID: id}) })
	}
}

// recordStatuses reports whether watch ended without an error.
func (a *application) recordStatuses(token string, watch iter.Seq2[callkernel.Status, error]) bool {
	since := readMachineClock()
	for status, err := range watch {
		if err != nil {
			a.recordLookupError(token, err)
			return false
		}
		seen := describeStatus(statusSeen, token, status)
		seen.Since = since
		a.record(seen)
	}
	return true
}

// isEnding reports whether ctx has ended or the kernel is stopping, which it finishes only after its operations have returned.
func (a *application) isEnding(ctx context.Context) bool {
	if ctx.Err() != nil {
		return true
	}
	select {
	case <-a.kernel.Done():
		return true
	case <-time.After(exitTimeout / 4):
		return false
	}
}

func isKernelStopped(err error) bool {
	return errors.Is(err, callkernel.ErrStopped) || callkernel.GetCode(err) == callkernel.CodeMoved
}

// isCommitFailure reports whether a fault, and not the transaction function, ended an Update. The calls and the
// registers check each of these codes against its cause.
func isCommitFailure(err error) bool {
	return isKernelStopped(err) || callkernel.GetCode(err) == callkernel.CodeCommitUnknown || errors.Is(err, callkernel.ErrDiskFull)
}

func describeStatus(kind eventKind, token string, status callkernel.Status) event {
	return event{
		Kind: kind, Token: token, CallID: status.CallID, Method: status.Method, State: status.State, Revision: status.Revision,
		Callee: status.Instance, Value: fmt.Sprintf("%d %q %t", status.Attempt, status.Progress, status.CancelRequested),
	}.withError(status.Err)
}

func (a *application) resubmitCall(ctx context.Context, kind eventKind, p *plan, firstID callkernel.CallID, sent request) {
	var id callkernel.CallID
	err := a.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		// The key may have expired with its call. probeKeys checks when it does.
		if _, err := tx.GetStatus(ctx, firstID); a.KeyRetention > 0 && errors.Is(err, callkernel.ErrExpired) {
			return errRollback
		}
		id, err = methods[p.Kind].Call(ctx, tx, sent, p.buildOptions()...)
		return err
	})
	if !isCommitFailure(err) && !errors.Is(err, errRollback) {
		a.record(event{Kind: kind, Token: p.Token, CallID: id, Code: callkernel.GetCode(err)})
	}
}

func (a *application) recordLookupError(token string, err error) {
	if a.Retention > 0 && errors.Is(err, callkernel.ErrExpired) {
		a.record(event{Kind: lookupExpired, Token: token, Retention: a.Retention})
	} else if !isKernelStopped(err) && !errors.Is(err, callkernel.ErrInDoubt) {
		a.record(event{Kind: lookupFailed, Token: token, Code: callkernel.GetCode(err), Value: err.Error()})
	}
}
