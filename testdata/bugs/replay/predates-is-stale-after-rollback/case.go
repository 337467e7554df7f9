package main

import (
	"context"

	ck "github.com/gulmarfreight/callkernel"
)

var Charge = newMethod("payments", "charge")

func waitForSignal(ctx context.Context, run *ck.Run, name string) error {
	err := run.ReportProgress(ctx, "awaiting "+name)
	if err == nil {
		_, err = ck.NewSignal[string](name).Wait(ctx, run, name)
	}
	return err
}

// handleBooking charges the full price in release 1. Release 2 splits the payment, with Predates as in docs/deploys.md.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	payments := []string{"full"}
	if release == "2" {
		isOld, err := run.Predates(ctx, "split-payment")
		if err != nil {
			return nil, err
		}
		if !isOld {
			payments = []string{"deposit", "remainder"}
		}
	}
	if err := waitForSignal(ctx, run, "approval"); err != nil {
		return nil, err
	}
	for _, payment := range payments {
		if _, err := Charge.RunChild(ctx, run, "charge-"+payment, Request{request.Booking, payment}); err != nil {
			return nil, err
		}
	}
	return commitEffect(request, "delivered"), waitForSignal(ctx, run, "delivery")
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	} else {
		Charge.HandleTx(k, newEffectHandler("charge:"))
	}
}
