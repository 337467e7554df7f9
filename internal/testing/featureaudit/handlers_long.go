package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const (
	exportConcurrencyLimit = 2
	valueTimeout           = "timeout"
)

var errDeclined = callkernel.NewError("declined", "the request's FailsUntil has not passed")

type commitFunc = callkernel.CommitFunc[receipt]

func (i *instance) registerLongHandlers(k *callkernel.Kernel) {
	var limit []callkernel.HandlerOption
	if i.options.RateLimit > 0 {
		limit = append(limit, callkernel.WithSharedRateLimit("provider", i.options.RateLimit, i.options.RatePeriod))
	}
	chargeMethod.Handle(k, i.runCharge, limit...)
	refundMethod.Handle(k, i.runRefund, limit...)
	exportMethod.Handle(k, i.runExport, callkernel.WithConcurrencyLimit(exportConcurrencyLimit))
	settleMethod.Handle(k, i.runSettle)
	batchMethod.Handle(k, i.runBatch)
	payoutMethod.Handle(k, i.runPayout, callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxBackoff: 100 * time.Millisecond}))
	payoutMethod.OnAbort(k, func(_ context.Context, _ *callkernel.AbortedRun, r request) (callkernel.TxFunc, error) {
		return func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := i.insertEffect(ctx, tx, kindAbort, r, "")
			return err
		}, nil
	})
	reserveMethod.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child callkernel.Result[request, receipt]) error {
		_, err := i.insertEffect(ctx, tx, kindCompensation, child.Request, child.CallID.String())
		return err
	})
}

func (i *instance) newCommit(m *method, r request, value string) commitFunc {
	return func(ctx context.Context, tx *callkernel.Tx) (receipt, error) {
		return i.insertEffect(ctx, tx, m.String(), r, value)
	}
}

// requestProvider sends one request to the provider, and then fails if r.FailsUntil has not passed.
func (i *instance) requestProvider(ctx context.Context, m *method, r request, token string) error {
	err := postProviderRequest(ctx, providerRequest{Method: m.String(), Key: r.Key, Node: i.options.Name, Instance: i.name, Token: token})
	if err == nil && time.Now().Before(r.FailsUntil) {
		return errors.New("the provider is unavailable")
	}
	return err
}

func (i *instance) runProviderStep(ctx context.Context, run *callkernel.Run, name string, m *method, r request, token string) error {
	_, err := callkernel.Do(ctx, run, name, func(ctx context.Context) (bool, error) { return true, i.requestProvider(ctx, m, r, token) })
	return err
}

// runCharge makes one request in a step, and with request.Delay another after a sleep.
func (i *instance) runCharge(ctx context.Context, run *callkernel.Run, r request) (commitFunc, error) {
	err := i.runProviderStep(ctx, run, "authorize", chargeMethod, r, "")
	if err == nil && r.Delay > 0 {
		if err = run.Sleep(ctx, "review", r.Delay); err == nil {
			err = i.runProviderStep(ctx, run, "capture", chargeMethod, r, "")
		}
	}
	return i.newCommit(chargeMethod, r, ""), err
}

// runRefund makes one request without a step.
func (i *instance) runRefund(ctx context.Context, _ *callkernel.Run, r request) (commitFunc, error) {
	return i.newCommit(refundMethod, r, ""), i.requestProvider(ctx, refundMethod, r, "")
}

// runExport holds its concurrency slot for request.Delay.
func (i *instance) runExport(ctx context.Context, _ *callkernel.Run, r request) (commitFunc, error) {
	err := i.requestProvider(ctx, exportMethod, r, "")
	time.Sleep(r.Delay)
	return i.newCommit(exportMethod, r, ""), err
}

// runPayout passes DisableCancel, completes a child, and then retries a step until request.FailsUntil.
func (i *instance) runPayout(ctx context.Context, run *callkernel.Run, r request) (commitFunc, error) {
	if err := run.DisableCancel(ctx); err != nil {
		return nil, err
	}
	if err := runChildren(ctx, run, r); err != nil {
		return nil, err
	}
	return i.newCommit(payoutMethod, r, ""), i.runProviderStep(ctx, run, "transfer", payoutMethod, r, "")
}

// runSettle gives a token to the provider, and waits request.Delay for its webhook.
func (i *instance) runSettle(ctx context.Context, run *callkernel.Run, r request) (commitFunc, error) {
	pending, err := settledCallback.Create(ctx, run, "token")
	if err != nil {
		return nil, err
	}
	if err := i.runProviderStep(ctx, run, "request", settleMethod, r, pending.Token()); err != nil {
		return nil, err
	}
	payload := valueTimeout
	_, err = run.Select(ctx, "settlement", pending.Receive(&payload), callkernel.After(r.Delay))
	return i.newCommit(settleMethod, r, payload), err
}

// runBatch completes request.Count children, and then fails if request.FailsUntil has not passed.
func (i *instance) runBatch(ctx context.Context, run *callkernel.Run, r request) (commitFunc, error) {
	if err := runChildren(ctx, run, r); err != nil {
		return nil, err
	}
	if time.Now().Before(r.FailsUntil) {
		return nil, callkernel.Permanent(fmt.Errorf("%w: %s", errDeclined, r.Text))
	}
	var err error
	if r.Text != "" { // A step that stands after compensated children prevents a re-drive.
		_, err = callkernel.Do(ctx, run, "text", func(context.Context) (string, error) { return r.Text, nil })
	}
	return i.newCommit(batchMethod, r, ""), err
}

func getChildKey(parentKey string, index int) string { return fmt.Sprint(parentKey, "/", index) }

func runChildren(ctx context.Context, run *callkernel.Run, r request) error {
	calls := make([]callkernel.ChildCall[request], r.Count)
	for index := range calls {
		key := getChildKey(r.Key, index)
		calls[index] = callkernel.ChildCall[request]{
			Name: key, Request: request{Key: key, Text: r.Text}, Options: []callkernel.CallOption{callkernel.WithRoutingKey(key)},
		}
	}
	children, err := reserveMethod.CallChildren(ctx, run, calls...)
	for index := 0; err == nil && index < len(children); index++ {
		_, err = children[index].Wait(ctx)
	}
	return err
}
