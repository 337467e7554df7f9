package main

import (
	"context"
	"errors"
	"os"

	ck "github.com/gulmarfreight/callkernel"
)

var Refund = newMethod("payments", "refund")

func abortBooking(ctx context.Context, k *ck.Kernel, run *ck.AbortedRun, request Request) error {
	if os.Getenv("CONTROL") == "1" {
		return k.Update(ctx, func(ctx context.Context, tx *ck.Tx) error {
			_, err := Refund.Call(ctx, tx, request, ck.WithRoutingKey(request.Booking), ck.WithIdempotencyKey(run.IdempotencyKey()))
			return err
		})
	}
	_, err := Refund.Submit(ctx, node, run.IdempotencyKey(), request, ck.WithRoutingKey(request.Booking))
	return err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Refund.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			if isFlagSet("refund-outage") {
				return "", errors.New("the provider is unavailable")
			}
			return newEffectHandler("refund")(ctx, tx, request)
		}, ck.WithRetryPolicy(ck.RetryPolicy{MaxAttempts: 4})) // The default of 12 only needs a longer outage.
		return
	}
	Book.Handle(k, func(context.Context, *ck.Run, Request) (ck.CommitFunc[string], error) {
		return nil, ck.Permanent(errors.New("no dock is free"))
	})
	Book.OnAbort(k, func(ctx context.Context, run *ck.AbortedRun, request Request) (ck.TxFunc, error) {
		return nil, abortBooking(ctx, k, run, request)
	})
	Refund.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) error {
		return insertEffect(ctx, tx, result.Request.Booking, "refund "+result.State.String())
	})
}

func init() {
	configureNode = func(config *ck.NodeConfig) {
		if *service != "payments" {
			config.ResultHooks = []ck.AnyMethod{Refund}
		}
	}
}
