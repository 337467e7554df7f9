//go:build ignore

package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge       = newMethod("payments", "charge")
	Refund       = newMethod("payments", "refund")
	RecordRefund = newMethod("booking", "record-refund")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, newEffectHandler("charge"))
		Refund.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			if isFlagSet("provider-outage") {
				return nil, errors.New("the payment provider is down")
			}
			_, err := RecordRefund.RunChild(ctx, run, "record", request, ck.WithRoutingKey(request.Booking))
			return commitEffect(request, "refund"), err
		})
		return
	}
	RecordRefund.HandleTx(k, newEffectHandler("refunded"))
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		_, err := Charge.RunChild(ctx, run, "charge", request)
		if err == nil && isFlagSet("dock-refusal") {
			err = ck.Permanent(errors.New("no dock is free"))
		}
		return commitEffect(request, "booked"), err
	})
	Charge.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, charge ck.Result[Request, string]) error {
		_, err := Refund.Call(ctx, tx, charge.Request)
		return err
	})
}
