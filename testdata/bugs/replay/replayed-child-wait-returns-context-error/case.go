package main

import (
	"context"
	"errors"
	"strconv"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Charge = newMethod("payments", "charge")

// handleBooking waits for the card payment until the Unix time in request.Detail, and otherwise charges the account.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	deadlineSeconds, err := strconv.ParseInt(request.Detail, 10, 64)
	if err != nil {
		return nil, ck.Permanent(err)
	}
	paymentCtx, cancel := context.WithDeadline(ctx, time.Unix(deadlineSeconds, 0))
	defer cancel()
	_, err = Charge.RunChild(paymentCtx, run, "card", Request{request.Booking, "card"})
	if errors.Is(err, context.DeadlineExceeded) {
		_, err = Charge.RunChild(ctx, run, "account", Request{request.Booking, "account"})
	}
	if err == nil {
		err = run.ReportProgress(ctx, "awaiting approval")
	}
	if err == nil {
		_, err = ck.NewSignal[string]("approval").Wait(ctx, run, "approval")
	}
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	} else {
		Charge.HandleTx(k, newEffectHandler("charge:"))
	}
}
