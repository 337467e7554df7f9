package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold    = newMethod("payments", "hold")
	Release = newMethod("payments", "release")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			_, err := Hold.RunChild(ctx, run, "hold", request)
			if err == nil && isFlagSet("outage") {
				err = ck.Permanent(errors.New("no dock is free"))
			}
			return nil, err
		})
		Hold.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
			_, err := Release.Call(ctx, tx, child.Request)
			return err
		})
		return
	}
	Hold.HandleTx(k, newEffectHandler("hold"))
	Release.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		for isFlagSet("slow-release") && ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		return commitEffect(request, "release"), ctx.Err()
	})
}
