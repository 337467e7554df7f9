package main

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const (
	serviceName                  = "ledger"
	codeDeclined callkernel.Code = "declined"
	codeBusy     callkernel.Code = "busy"
	maxAttempts                  = 4
)

var (
	retryPolicy = callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: maxAttempts, InitialBackoff: 5 * time.Millisecond})
	methods     = map[callKind]*callkernel.Method[request, string]{
		shortCall: callkernel.NewMethod[request, string](serviceName, "short", retryPolicy),
		longCall:  callkernel.NewMethod[request, string](serviceName, "long", retryPolicy),
	}
	reminder = callkernel.NewTimer[string]("reminder")
)

type callResult = callkernel.Result[request, string]

func (a *application) registerHandlers() {
	methods[shortCall].HandleTx(a.kernel, a.handleShortCall)
	methods[longCall].Handle(a.kernel, a.handleLongCall)
	methods[longCall].OnAbort(a.kernel, a.handleAbort)
	for _, method := range methods {
		method.OnResult(a.kernel, a.buildHook(resultRow))
		method.OnCompensate(a.kernel, a.buildHook(compensationRow))
	}
	reminder.OnFire(a.kernel, func(ctx context.Context, tx *callkernel.Tx, id callkernel.TimerID, token string) error {
		return a.insertHookRow(ctx, tx, event{Kind: fireRow, Token: token, CallID: id})
	})
}

func (a *application) handleShortCall(ctx context.Context, tx *callkernel.Tx, received request) (string, error) {
	info, _ := callkernel.GetCallInfo(ctx)
	a.record(event{Kind: attemptStarted, Token: received.Plan.Token, CallID: info.CallID})
	return a.writeEffect(ctx, tx, info, received)
}

// writeEffect inserts the effect before it fails, so that a missing rollback leaves a row. The
// response is random, which ties it to one execution.
func (a *application) writeEffect(ctx context.Context, tx *callkernel.Tx, info callkernel.CallInfo, received request) (string, error) {
	p, response := received.Plan, rand.Text()
	switch err := a.insertRow(ctx, tx, event{Kind: effectRow, Token: p.Token, CallID: info.CallID, Value: response}); {
	case err != nil:
		return "", err
	case received != p.buildRequest():
		return "", callkernel.Permanent(errors.New("request.Padding differs from what was sent"))
	case p.Failure == failPermanently:
		return "", callkernel.Permanent(callkernel.NewError(codeDeclined, p.Token))
	case p.Failure == failAlways, p.Failure == failTwice && info.Attempt <= 2:
		return "", callkernel.NewError(codeBusy, p.Token)
	}
	return response, nil
}

func (a *application) handleLongCall(ctx context.Context, run *callkernel.Run, received request) (callkernel.CommitFunc[string], error) {
	p, info := &received.Plan, run.Info()
	a.record(event{Kind: attemptStarted, Token: p.Token, CallID: info.CallID, Value: run.IdempotencyKey()})
	defer a.record(event{Kind: attemptReturned, Token: p.Token})

	value, err := callkernel.Do(ctx, run, "draw", func(context.Context) (string, error) {
		a.record(event{Kind: stepExecuted, Token: p.Token})
		time.Sleep(p.Sleep / 50) // Ignores the context, as a careless handler does.
		return rand.Text(), nil
	})
	if err != nil {
		return nil, err
	}
	a.record(event{Kind: stepReturned, Token: p.Token, Value: value})
	if p.DisablesCancel {
		if err := run.DisableCancel(ctx); err != nil {
			return nil, err
		}
		a.record(event{Kind: cancelDisabled, Token: p.Token})
	}
	if err := a.runChildren(ctx, run, p); err != nil {
		return nil, err
	}
	if err := run.ReportProgress(ctx, "sleeping"); err != nil {
		return nil, err
	}
	if err := run.Sleep(ctx, "sleep", p.Sleep); err != nil {
		return nil, err
	}
	a.record(event{Kind: sleepReturned, Token: p.Token})
	return func(ctx context.Context, tx *callkernel.Tx) (string, error) {
		return a.writeEffect(ctx, tx, info, received)
	}, nil
}

func (a *application) runChildren(ctx context.Context, run *callkernel.Run, parent *plan) error {
	var children []*callkernel.Child[string]
	for index := range parent.ChildCount {
		p := parent.planChild(index)
		a.record(event{Kind: callPlanned, Token: p.Token, Plan: &p})
		child, err := methods[p.Kind].CallChild(ctx, run, p.Token, p.buildRequest())
		if err != nil {
			return err
		}
		a.record(event{Kind: callCommitted, Token: p.Token, CallID: child.ID()})
		children = append(children, child)
	}
	for _, child := range children {
		if _, err := child.Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (a *application) handleAbort(_ context.Context, run *callkernel.AbortedRun, received request) (callkernel.TxFunc, error) {
	a.record(event{Kind: abortStarted, Token: received.Plan.Token, Value: run.IdempotencyKey()})
	row := event{Kind: abortRow, Token: received.Plan.Token, State: run.State()}
	return func(ctx context.Context, tx *callkernel.Tx) error { return a.insertHookRow(ctx, tx, row) }, nil
}

func (a *application) buildHook(kind eventKind) func(context.Context, *callkernel.Tx, callResult) error {
	return func(ctx context.Context, tx *callkernel.Tx, result callResult) error {
		return a.insertHookRow(ctx, tx, event{
			Kind: kind, Token: result.Request.Plan.Token, CallID: result.CallID,
			State: result.State, Value: result.Response, Code: callkernel.GetCode(result.Err),
		})
	}
}

// insertHookRow fails one execution in twenty after its insert, so that hooks are retried.
func (a *application) insertHookRow(ctx context.Context, tx *callkernel.Tx, row event) error {
	if err := a.insertRow(ctx, tx, row); err != nil || mathrand.IntN(20) > 0 {
		return err
	}
	return errors.New("injected hook failure")
}
