package main

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	mathrand "math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const (
	serviceName                  = "ledger"
	codeDeclined callkernel.Code = "declined"
	codeBusy     callkernel.Code = "busy"

	maxAttempts      = 4
	concurrencyLimit = 2
	attemptTimeout   = 30 * time.Millisecond
)

var (
	retryPolicy = callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: maxAttempts, InitialBackoff: 5 * time.Millisecond})
	methods     = map[callKind]*callkernel.Method[request, string]{
		shortCall: callkernel.NewMethod[request, string](serviceName, "short", optionalKey, retryPolicy),
		longCall:  callkernel.NewMethod[request, string](serviceName, "long", optionalKey, retryPolicy),
		limitedCall: callkernel.NewMethod[request, string](serviceName, "limited", optionalKey, retryPolicy,
			callkernel.WithConcurrencyLimit(concurrencyLimit)),
		// A pause can make any attempt time out, so the attempts are not limited.
		timedCall: callkernel.NewMethod[request, string](serviceName, "timed", optionalKey, callkernel.WithAttemptTimeout(attemptTimeout),
			callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: math.MaxInt32, InitialBackoff: 5 * time.Millisecond})),
	}
	reminder = callkernel.NewTimer[string]("reminder")
)

type callResult = callkernel.Result[request, string]

func (a *application) registerHandlers() {
	methods[shortCall].HandleTx(a.kernel, a.handleShortCall)
	methods[longCall].Handle(a.kernel, a.handleLongCall)
	methods[timedCall].Handle(a.kernel, a.handleTimedCall)
	methods[limitedCall].Handle(a.kernel, a.handleLimitedCall)
	methods[longCall].OnAbort(a.kernel, a.handleAbort)
	for _, method := range methods {
		method.OnResult(a.kernel, a.buildHook(resultRow))
		method.OnCompensate(a.kernel, a.buildHook(compensationRow))
	}
	a.registerWorkflowHandlers()
	a.registerUnhookedHandler()
	reminder.OnFire(a.kernel, func(ctx context.Context, tx *callkernel.Tx, id callkernel.TimerID, token string) error {
		return a.insertHookRow(ctx, tx, event{Kind: fireRow, Token: token, CallID: id})
	})
}

// optionalKey lets the audit make calls without a routing key.
var optionalKey = callkernel.WithOptionalRoutingKey()

// failFunction makes a transaction function fail as mode says.
func (a *application) failFunction(mode exitMode, token string) error {
	if mode == exitByGoexit {
		a.record(event{Kind: functionExited})
		runtime.Goexit()
	}
	if mode != "" {
		panic(token)
	}
	return callkernel.NewError(codeBusy, token)
}

func (a *application) recordAttempt(info callkernel.CallInfo, received request, idempotencyKey string) {
	a.record(event{
		Kind: attemptStarted, Token: received.Plan.Token, CallID: info.CallID, Value: idempotencyKey, Attempt: info.Attempt,
		Method: info.Method, Caller: info.Caller, Metadata: info.Metadata, RequestHash: received.computeHash(),
	})
}

func (a *application) handleShortCall(ctx context.Context, tx *callkernel.Tx, received request) (string, error) {
	info, _ := callkernel.GetCallInfo(ctx)
	a.recordAttempt(info, received, "")
	return a.writeEffect(ctx, tx, info, received)
}

// writeEffect inserts the effect before it fails, so that a missing rollback leaves a row. The
// response is random, which ties it to one execution.
func (a *application) writeEffect(ctx context.Context, tx *callkernel.Tx, info callkernel.CallInfo, received request) (string, error) {
	p, response := received.Plan, rand.Text()
	row := event{Kind: effectRow, Token: p.Token, CallID: info.CallID, Value: response, Attempt: info.Attempt}
	switch err := errors.Join(a.insertRow(ctx, tx, row), a.callFollowUp(ctx, tx, &p)); {
	case err != nil:
		return "", err
	case received != p.buildRequest():
		return "", callkernel.Permanent(errors.New("request.Padding differs from what was sent"))
	case p.Failure == failPermanently:
		return "", callkernel.Permanent(callkernel.NewError(codeDeclined, p.Token))
	case p.Failure == failAlways, p.Failure == failTwice && info.Attempt <= 2:
		return "", a.failFunction(p.Exit, p.Token)
	}
	return response + p.buildResponsePadding(), nil
}

func (a *application) callFollowUp(ctx context.Context, tx *callkernel.Tx, origin *plan) error {
	if !origin.HasFollowUp {
		return nil
	}
	p := origin.planFollowUp()
	a.record(event{Kind: callPlanned, Token: p.Token, Plan: &p})
	id, err := methods[p.Kind].Call(ctx, tx, p.buildRequest(), p.buildOptions()...)
	return errors.Join(err, a.insertRow(ctx, tx, event{Kind: callRow, Token: p.Token, Plan: &p, CallID: id}))
}

func (a *application) buildCommit(info callkernel.CallInfo, received request) callkernel.CommitFunc[string] {
	return func(ctx context.Context, tx *callkernel.Tx) (string, error) {
		return a.writeEffect(ctx, tx, info, received)
	}
}

// handleTimedCall tries to commit its first attempt after the timeout, before or after the next attempt.
func (a *application) handleTimedCall(ctx context.Context, run *callkernel.Run, received request) (callkernel.CommitFunc[string], error) {
	info := run.Info()
	a.recordAttempt(info, received, run.IdempotencyKey())
	if info.Attempt == 1 {
		<-ctx.Done()
		if errors.Is(context.Cause(ctx), callkernel.ErrAttemptTimeout) {
			a.record(event{Kind: attemptExpired, Token: received.Plan.Token, Attempt: info.Attempt})
		}
		time.Sleep(received.Plan.Sleep)
	}
	return a.buildCommit(info, received), nil
}

// handleLimitedCall works before and after a sleep, during which another attempt may take its slot.
func (a *application) handleLimitedCall(ctx context.Context, run *callkernel.Run, received request) (callkernel.CommitFunc[string], error) {
	p, info := &received.Plan, run.Info()
	a.recordAttempt(info, received, run.IdempotencyKey())
	a.doLimitedWork(p)
	if err := run.Sleep(ctx, "sleep", p.Sleep); err != nil {
		return nil, err
	}
	a.doLimitedWork(p)
	return a.buildCommit(info, received), nil
}

// doLimitedWork ignores cancels, so a fenced attempt must keep its slot until it returns.
func (a *application) doLimitedWork(p *plan) {
	a.record(event{Kind: workStarted, Token: p.Token, WorkingCount: a.workingCount.Add(1)})
	time.Sleep(p.Sleep / 2)
	a.workingCount.Add(-1)
}

func (a *application) handleLongCall(ctx context.Context, run *callkernel.Run, received request) (callkernel.CommitFunc[string], error) {
	p, info := &received.Plan, run.Info()
	a.recordAttempt(info, received, run.IdempotencyKey())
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
	return a.buildCommit(info, received), nil
}

func (a *application) runChildren(ctx context.Context, run *callkernel.Run, parent *plan) error {
	var children []*callkernel.Child[string]
	for index := range parent.ChildCount {
		child, err := a.callChild(ctx, run, parent.planChild(index))
		if err != nil {
			return err
		}
		children = append(children, child)
	}
	// In reverse, so that the awaited child can be behind a sibling with its ordering key.
	for index, child := range slices.Backward(children) {
		if parent.UsesMethodWait {
			_, _ = methods[parent.planChild(index).Kind].Wait(ctx, a.kernel, child.ID()) // Child.Wait returns the outcome again.
		}
		response, err := child.Wait(ctx)
		if err != nil && callkernel.GetCode(err) != callkernel.CodeDeadlock {
			return err
		}
		a.record(event{Kind: waitReturned, Token: parent.planChild(index).Token, Value: response}.withError(err))
	}
	if !parent.HasDetachedChild {
		return nil
	}
	detached, target := parent.planDetachedChild(), callkernel.CallOption{}
	if detached.SameInstanceAs != "" {
		target = callkernel.WithSameInstanceAs(children[0].ID())
	}
	_, err := a.callChild(ctx, run, detached, callkernel.WithDetached(), target)
	return err
}

func (a *application) callChild(ctx context.Context, run *callkernel.Run, p plan, extra ...callkernel.CallOption) (*callkernel.Child[string], error) {
	a.record(event{Kind: callPlanned, Token: p.Token, Plan: &p})
	child, err := methods[p.Kind].CallChild(ctx, run, p.Token, p.buildRequest(), append(p.buildOptions(), extra...)...)
	if err == nil {
		a.record(event{Kind: callCommitted, Token: p.Token, CallID: child.ID()})
	}
	return child, err
}

func (a *application) handleAbort(_ context.Context, run *callkernel.AbortedRun, received request) (callkernel.TxFunc, error) {
	a.record(event{Kind: abortStarted, Token: received.Plan.Token, Value: run.IdempotencyKey()})
	row := event{Kind: abortRow, Token: received.Plan.Token, State: run.State()}
	return func(ctx context.Context, tx *callkernel.Tx) error { return a.insertHookRow(ctx, tx, row) }, nil
}

func (a *application) buildHook(kind eventKind) func(context.Context, *callkernel.Tx, callResult) error {
	return func(ctx context.Context, tx *callkernel.Tx, result callResult) error {
		return a.insertHookRow(ctx, tx, describeResult(kind, &result.Request.Plan, result))
	}
}

func describeResult(kind eventKind, p *plan, result callResult) event {
	return event{
		Kind: kind, Token: p.Token, CallID: result.CallID,
		State: result.State, Value: p.trimResponse(result.Response), RequestHash: result.Request.computeHash(),
	}.withError(result.Err)
}

// insertHookRow fails one execution in twenty after its insert, so that hooks are retried.
func (a *application) insertHookRow(ctx context.Context, tx *callkernel.Tx, row event) error {
	if err := a.insertRow(ctx, tx, row); err != nil || mathrand.IntN(20) > 0 {
		return err
	}
	if mathrand.IntN(20) == 0 {
		return a.failFunction(exitByGoexit, row.Token)
	}
	return errors.New("injected hook failure")
}
