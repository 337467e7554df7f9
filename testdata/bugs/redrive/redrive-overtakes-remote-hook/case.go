package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold    = newMethod("payments", "hold")
	Void    = newMethod("payments", "void")
	Release = newMethod("payments", "release")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Hold.HandleTx(k, newEffectHandler("hold"))
		Void.HandleTx(k, newEffectHandler("void"))
		Release.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
			for ctx.Err() == nil && !isFlagSet("provider-responds") {
				time.Sleep(20 * time.Millisecond)
			}
			return commitEffect(request, "release"), ctx.Err()
		})
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		_, err := ck.Do(ctx, run, "hold", func(ctx context.Context) (string, error) {
			id, err := Hold.Submit(ctx, node, run.IdempotencyKey(), request, ck.WithRoutingKey(request.Booking))
			if err != nil {
				return "", err
			}
			return Hold.WaitAt(ctx, node, id)
		})
		if err == nil && isFlagSet("outage") {
			err = ck.Permanent(errors.New("no dock is free"))
		}
		return commitEffect(request, "booked"), err
	})
	Book.OnAbort(k, func(ctx context.Context, _ *ck.AbortedRun, request Request) (ck.TxFunc, error) {
		if isFlagSet("local-void") {
			return func(ctx context.Context, tx *ck.Tx) error {
				_, err := Void.Call(ctx, tx, request, ck.WithRoutingKey(request.Booking))
				return err
			}, nil
		}
		_, err := Void.Submit(ctx, node, "void-"+request.Booking, request, ck.WithRoutingKey(request.Booking))
		return nil, err
	})
	Void.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) error {
		_, err := Release.Call(ctx, tx, result.Request, ck.WithRoutingKey(result.Request.Booking))
		return err
	})
}

func init() {
	configureNode = func(config *ck.NodeConfig) {
		if *service != "payments" {
			config.ResultHooks = []ck.AnyMethod{Void}
		}
	}
}
