package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Refund = newMethod("payments", "refund")
	Credit = newMethod("payments", "credit")

	errProviderDown = ck.NewError("provider_down", "the provider is down")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Credit.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			return "", insertEffect(ctx, tx, request.Booking, "credit")
		})
		Refund.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			if isFlagSet("outage") {
				return "", ck.Permanent(errProviderDown)
			}
			return "", insertEffect(ctx, tx, request.Booking, "refund")
		})
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		return commitEffect(request, "booked"), run.Sleep(ctx, "dock", time.Hour)
	})
	// A cancelled booking gets its deposit back.
	Book.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) (err error) {
		if result.Err != nil {
			_, err = Refund.Call(ctx, tx, result.Request)
		}
		return err
	})
	// A failed refund is repeated once if Request.Detail is "retry", and otherwise replaced by a credit.
	Refund.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) (err error) {
		switch request := result.Request; {
		case result.Err == nil:
		case request.Detail != "retry":
			_, err = Credit.Call(ctx, tx, request)
		case isFlagSet("delay-retry"):
			_, err = Refund.Call(ctx, tx, Request{Booking: request.Booking}, ck.WithDelay(time.Hour))
		default:
			_, err = Refund.Call(ctx, tx, Request{Booking: request.Booking})
		}
		return err
	})
}

func init() {
	configureNode = func(config *ck.NodeConfig) {
		if *service != "payments" {
			config.ResultHooks = []ck.AnyMethod{Book}
		}
	}
}
