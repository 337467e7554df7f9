package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Release = newMethod("booking", "release")

func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	Release.HandleTx(k, newEffectHandler("released"))
	Book.Handle(k, func(_ context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if isFlagSet("dock-refusal") {
			return nil, ck.Permanent(errors.New("no dock is free"))
		}
		return commitEffect(request, "booked"), nil
	})
	Book.OnAbort(k, func(ctx context.Context, run *ck.AbortedRun, request Request) (ck.TxFunc, error) {
		for !isFlagSet("carrier-notified") && ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
		options := []ck.CallOption{ck.WithIdempotencyKey(run.IdempotencyKey()), ck.WithOrderingKey(request.Booking)}
		if isFlagSet("control") {
			return func(ctx context.Context, tx *ck.Tx) error {
				_, err := Release.Call(ctx, tx, request, options...)
				return err
			}, nil
		}
		_, err := Release.CallAndWait(ctx, k, request, options...)
		return nil, err
	})
}
