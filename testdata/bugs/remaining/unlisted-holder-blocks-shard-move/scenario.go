//go:build ignore

package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge  = newMethod("payments", "charge")
	Confirm = newMethod("booking", "confirm")
)

// A booking waits for its charge, which confirms it with the same routing key once the driver has set the flag "continue".
func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			if err := k.Update(ctx, func(ctx context.Context, tx *ck.Tx) error { return insertEffect(ctx, tx, request.Booking, "started") }); err != nil {
				return nil, err
			}
			for !isFlagSet("continue") {
				time.Sleep(50 * time.Millisecond)
			}
			_, err := Confirm.RunChild(ctx, run, "confirm", request, ck.WithRoutingKey(request.Booking))
			return commitEffect(request, "charged"), err
		})
		return
	}
	Confirm.HandleTx(k, newEffectHandler("confirmed"))
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		_, err := Charge.RunChild(ctx, run, "charge", request)
		return commitEffect(request, "booked"), err
	})
}
