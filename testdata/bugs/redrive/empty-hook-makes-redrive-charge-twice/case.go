package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge   = newMethod("payments", "charge")
	Refund   = newMethod("payments", "refund")
	Approval = ck.NewSignal[string]("approval")
)

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if _, err := Charge.RunChild(ctx, run, "charge", request); err != nil {
		return nil, err
	}
	if err := run.ReportProgress(ctx, "charged"); err != nil {
		return nil, err
	}
	_, err := Approval.Wait(ctx, run, "approval")
	if err == nil && isFlagSet("dock-refusal") {
		err = ck.Permanent(errors.New("no dock is free"))
	}
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, newEffectHandler("charge"))
		Refund.HandleTx(k, newEffectHandler("refund"))
		return
	}
	Book.Handle(k, handleBooking)
	Charge.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) (err error) {
		if err = ck.ErrEffectKept; release == "1" { // Release 2 removes the hook as the error of a missing hook advises.
			_, err = Refund.Call(ctx, tx, child.Request)
		}
		return err
	})
}
