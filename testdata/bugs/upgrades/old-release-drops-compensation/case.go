package main

import (
	"context"

	ck "github.com/gulmarfreight/callkernel"
)

var Charge, Refund = newMethod("payments", "charge"), newMethod("payments", "refund")

// Release 2 adds the child step deposit, and the OnCompensate hook of its method.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if release == "2" {
		if _, err := Charge.RunChild(ctx, run, "deposit", request); err != nil {
			return nil, err
		}
	}
	if err := run.ReportProgress(ctx, "awaiting approval"); err != nil {
		return nil, err
	}
	_, err := ck.NewSignal[string]("approval").Wait(ctx, run, "approval")
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, newEffectHandler("charge"))
		Refund.HandleTx(k, newEffectHandler("refund"))
		return
	}
	Book.Handle(k, handleBooking)
	if release == "2" {
		Charge.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
			_, err := Refund.Call(ctx, tx, child.Request)
			return err
		})
	}
}
