package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge = newMethod("payments", "charge")
	Refund = newMethod("payments", "refund")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, newEffectHandler("charge"))
		Refund.HandleTx(k, func(context.Context, *ck.Tx, Request) (string, error) {
			return "", ck.Permanent(errors.New("the card account is closed"))
		})
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if _, err := ck.Do(ctx, run, "charge", func(ctx context.Context) (string, error) {
			return Charge.SubmitAndWait(ctx, node, run.IdempotencyKey(), request)
		}); err != nil {
			return nil, err
		}
		return nil, ck.Permanent(errors.New("no dock is free"))
	})
	Book.OnAbort(k, func(ctx context.Context, _ *ck.AbortedRun, request Request) (ck.TxFunc, error) {
		_, err := Refund.Submit(ctx, node, request.Detail, request)
		return nil, err
	})
}
