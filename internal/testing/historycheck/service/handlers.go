package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

type (
	method     = callkernel.Method[history.Order, history.Receipt]
	result     = callkernel.Result[history.Order, history.Receipt]
	commitFunc = callkernel.CommitFunc[history.Receipt]
)

var (
	errDeclined  = callkernel.NewError(history.DeclinedCode, "the order is declined")
	errTransient = errors.New("transient error of a flaky order")

	approvalSignal = callkernel.NewSignal[int]("approval")
	// probeSignal is never received. Whether it can be sent shows whether a call is open.
	probeSignal = callkernel.NewSignal[int]("probe")
	orderTimer  = callkernel.NewTimer[history.Order]("order")
)

func getMethod(service string, name history.Method) *method {
	return callkernel.NewMethod[history.Order, history.Receipt](service, string(name))
}

func getAccountQuery(service string) *callkernel.Query[string, history.Receipt] {
	return callkernel.NewQuery[string, history.Receipt](service, "account")
}

// drawNonce returns a positive number that fits an SQLite integer.
func drawNonce() uint64 { return rand.Uint64()>>1 | 1 }

func (p *program) setUpInstance(ctx context.Context, k *callkernel.Kernel) error {
	// With a limit that high, a flaky order never fails, in either release.
	retries := callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 1000, MaxBackoff: 200 * time.Millisecond})
	for _, name := range []history.Method{history.Post, history.PostWithHook, history.Hold, history.Release} {
		getMethod(p.Service, name).HandleTx(k, p.handlePost, retries)
	}
	getMethod(p.Service, history.Work).Handle(k, p.handleWork, retries)
	getMethod(p.Service, history.Book).Handle(k, p.handleBook, retries)
	getMethod(p.Service, history.Book).OnAbort(k, p.abortBook)
	getAccountQuery(p.Service).Handle(k, readAccount)
	for _, callee := range []string{history.East, history.West} {
		getMethod(callee, history.PostWithHook).OnResult(k, storeResult)
		getMethod(callee, history.Hold).OnCompensate(k, releaseHold)
	}
	orderTimer.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, order history.Order) error {
		return insertRow(ctx, tx, history.Row{Kind: history.TimerRow, Order: order})
	})
	return k.Migrate(ctx, createTables)
}

func (p *program) appendEvent(event history.Event) {
	if err := json.NewEncoder(p.eventFile).Encode(event); err != nil {
		log.Fatal(err)
	}
}

// commitEffect writes before it fails, so that a failure whose writes are kept leaves a row.
func (p *program) commitEffect(ctx context.Context, tx *callkernel.Tx, row history.Row) (_ history.Receipt, err error) {
	row.Kind, row.Receipt = history.EffectRow, history.Receipt{CallID: row.CallID, Nonce: drawNonce()}
	if row.Receipt.Sequence, err = advanceAccount(ctx, tx, row.Order.Account, row.Receipt.Nonce); err != nil {
		return history.Receipt{}, err
	}
	if err := insertRow(ctx, tx, row); err != nil {
		return history.Receipt{}, err
	}
	if row.Order.IsFlaky && rand.IntN(3) == 0 {
		return history.Receipt{}, errTransient
	}
	if row.Order.Fails {
		if _, err := os.Stat(filepath.Join(p.RepairDirectory, row.Order.Token)); err != nil {
			return history.Receipt{}, callkernel.Permanent(errDeclined)
		}
	}
	return row.Receipt, nil
}

func (p *program) buildCommit(row history.Row) commitFunc {
	return func(ctx context.Context, tx *callkernel.Tx) (history.Receipt, error) {
		return p.commitEffect(ctx, tx, row)
	}
}

func (p *program) handlePost(ctx context.Context, tx *callkernel.Tx, order history.Order) (history.Receipt, error) {
	info, _ := callkernel.GetCallInfo(ctx)
	return p.commitEffect(ctx, tx, history.Row{Order: order, CallID: info.CallID.String()})
}

// handleWork ignores its context, so only the kernel keeps a cancelled or deposed attempt from committing.
func (p *program) handleWork(ctx context.Context, run *callkernel.Run, order history.Order) (commitFunc, error) {
	id := run.Info().CallID.String()
	if order.DisablesCancel {
		if err := run.DisableCancel(ctx); err != nil {
			return nil, err
		}
		p.appendEvent(history.Event{Kind: history.CancelDisabled, Token: order.Token, CallID: id})
	}
	time.Sleep(order.Duration)
	return p.buildCommit(history.Row{Order: order, CallID: id}), nil
}

func (p *program) handleBook(ctx context.Context, run *callkernel.Run, order history.Order) (_ commitFunc, err error) {
	row := history.Row{Order: order, CallID: run.Info().CallID.String()}
	// The deposit has no OnCompensate hook, so it stands in a re-drive.
	deposit, err := startChild(ctx, run, order, "deposit", history.Post, history.GetOtherService(p.Service))
	if err != nil {
		return nil, err
	}
	if err := waitForChildren(ctx, &row, deposit); err != nil {
		return nil, err
	}
	event := history.Event{Token: order.Token, CallID: row.CallID, IdempotencyKey: run.IdempotencyKey()}
	row.StepNonce, err = callkernel.Do(ctx, run, "reserve", func(context.Context) (uint64, error) {
		event.Kind, event.Nonce = history.StepExecuted, drawNonce()
		p.appendEvent(event)
		return event.Nonce, nil
	})
	if err != nil {
		return nil, err
	}
	event.Kind, event.Nonce = history.StepReturned, row.StepNonce
	p.appendEvent(event)
	var holds []*callkernel.Child[history.Receipt]
	for _, callee := range []string{history.East, history.West} {
		hold, err := startChild(ctx, run, order, "hold-"+callee, history.Hold, callee)
		if err != nil {
			return nil, err
		}
		holds = append(holds, hold)
	}
	if err := waitForChildren(ctx, &row, holds...); err != nil {
		return nil, err
	}
	if err := run.ReportProgress(ctx, "held"); err != nil {
		return nil, err
	}
	if err := run.Sleep(ctx, "review", order.Duration); err != nil {
		return nil, err
	}
	for index := range order.SignalCount {
		signal, err := approvalSignal.Wait(ctx, run, fmt.Sprint("approval-", index))
		if err != nil {
			return nil, err
		}
		row.Signals = append(row.Signals, signal)
	}
	return p.buildCommit(row), nil
}

func startChild(
	ctx context.Context, run *callkernel.Run, parent history.Order, step string, name history.Method, callee string,
) (*callkernel.Child[history.Receipt], error) {
	child := history.Order{Token: parent.Token + "/" + step, Callee: callee, Method: name, Account: parent.Account + step, IsFlaky: parent.IsFlaky}
	return getMethod(callee, name).CallChild(ctx, run, step, child, callkernel.WithRoutingKey(child.Account))
}

func waitForChildren(ctx context.Context, row *history.Row, children ...*callkernel.Child[history.Receipt]) error {
	for _, child := range children {
		receipt, err := child.Wait(ctx)
		if err != nil {
			return err
		}
		row.ChildNonces = append(row.ChildNonces, receipt.Nonce)
	}
	return nil
}

func (p *program) abortBook(_ context.Context, run *callkernel.AbortedRun, order history.Order) (callkernel.TxFunc, error) {
	id := run.Info().CallID.String()
	p.appendEvent(history.Event{Kind: history.AbortExecuted, Token: order.Token, CallID: id, IdempotencyKey: run.IdempotencyKey()})
	return func(ctx context.Context, tx *callkernel.Tx) error {
		return insertRow(ctx, tx, history.Row{Kind: history.AbortRow, Order: order, CallID: id, State: history.State(run.State().String())})
	}, nil
}

func storeResult(ctx context.Context, tx *callkernel.Tx, call result) error {
	return insertRow(ctx, tx, history.Row{
		Kind: history.ResultRow, Order: call.Request, CallID: call.CallID.String(), State: history.State(call.State.String()), Receipt: call.Response,
	})
}

func releaseHold(ctx context.Context, tx *callkernel.Tx, hold result) error {
	release := hold.Request
	release.Method, release.HoldNonce = history.Release, hold.Response.Nonce
	_, err := getMethod(release.Callee, history.Release).Call(ctx, tx, release, callkernel.WithRoutingKey(release.Account))
	return err
}
