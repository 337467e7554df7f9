package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const (
	tokenLabel      = "token"
	maxRedriveDelay = 200 * time.Millisecond
)

var (
	flakyMethod = callkernel.NewMethod[string, string](serviceName, "flaky", optionalKey)
	partMethod  = callkernel.NewMethod[string, string](serviceName, "part", optionalKey)
)

// registerRedriveHandlers registers a method whose first call fails after a step and a child. Its hook re-drives that, and the
// re-drive succeeds only if it continues with the saved step.
func (a *application) registerRedriveHandlers() {
	partMethod.HandleTx(a.kernel, func(ctx context.Context, tx *callkernel.Tx, token string) (string, error) {
		return "", a.insertRow(ctx, tx, event{Kind: partRow, Token: token})
	})
	flakyMethod.Handle(a.kernel, func(ctx context.Context, run *callkernel.Run, token string) (callkernel.CommitFunc[string], error) {
		ownID := run.Info().CallID.String()
		firstID, err := callkernel.Do(ctx, run, "id", func(context.Context) (string, error) { return ownID, nil })
		if err == nil {
			_, err = partMethod.RunChild(ctx, run, "part", token)
		}
		if err == nil && firstID == ownID {
			err = callkernel.Permanent(callkernel.NewError(codeDeclined, token))
		}
		return func(ctx context.Context, tx *callkernel.Tx) (string, error) {
			return "", a.insertRow(ctx, tx, event{Kind: redriveEffectRow, Token: token})
		}, err
	})
	flakyMethod.OnResult(a.kernel, func(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[string, string]) error {
		status, err := tx.GetStatus(ctx, result.CallID)
		row := event{Kind: redriveResultRow, Token: result.Request, State: result.State, Value: result.CallID.String()}.withError(result.Err)
		if err == nil && status.Redrives.IsZero() {
			var id callkernel.CallID
			id, err = tx.Redrive(ctx, result.CallID, callkernel.RedriveOptions{})
			row.Kind, row.Value = redriveRow, id.String()
		}
		return errors.Join(err, a.insertHookRow(ctx, tx, row))
	})
}

// failAndRedrive makes a call that fails. It then finds that by its label, and re-drives it again, before or after the hook.
func (a *application) failAndRedrive(ctx context.Context, token string) {
	var id callkernel.CallID
	if !a.updateWorkflow(ctx, token, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = flakyMethod.Call(ctx, tx, token, callkernel.WithLabel(tokenLabel, token))
		return err
	}) {
		return
	}
	if _, err := flakyMethod.Wait(ctx, a.kernel, id); callkernel.GetCode(err) != codeDeclined {
		return // The rows show whether the call has failed as planned.
	}
	time.Sleep(rand.N(maxRedriveDelay))
	results, err := a.kernel.RedriveCalls(ctx, []callkernel.CallID{id}, callkernel.RedriveOptions{})
	if err != nil || results[0].Err != nil || a.Retention > 0 { // The hook may be pending, and the calls may expire.
		return
	}
	var found []callkernel.CallID
	for status, err := range a.kernel.FindCalls(ctx, callkernel.CallFilter{Labels: map[string]string{tokenLabel: token}, Method: flakyMethod.String()}) {
		if err != nil {
			return
		}
		found = append(found, status.CallID)
	}
	a.record(event{Kind: redriveRepeated, Token: token, CallID: id, Value: results[0].NewCallID.String(), Message: fmt.Sprint(found)})
}
