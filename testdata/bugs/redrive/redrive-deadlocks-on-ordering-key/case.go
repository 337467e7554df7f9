package main

import (
	"context"
	"errors"
	"os"

	ck "github.com/gulmarfreight/callkernel"
)

var ReleaseQuote = newMethod("booking", "release-quote")

func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	ReleaseQuote.HandleTx(k, newEffectHandler("release-quote"))
	Book.Handle(k, func(_ context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if os.Remove("flags/fail-once") == nil {
			return nil, ck.Permanent(errors.New("the quote has expired"))
		}
		return commitEffect(request, "booked"), nil
	})
	// Every call about one booking has that booking as its ordering key.
	Book.OnAbort(k, func(_ context.Context, _ *ck.AbortedRun, request Request) (ck.TxFunc, error) {
		return func(ctx context.Context, tx *ck.Tx) error {
			_, err := ReleaseQuote.Call(ctx, tx, request, ck.WithOrderingKey(request.Booking))
			return err
		}, nil
	})
	Book.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) (err error) {
		if result.State == ck.StateFailed {
			_, err = tx.Redrive(ctx, result.CallID, ck.RedriveOptions{})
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
