package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold   = newMethod("booking", "hold")
	Charge = newMethod("payments", "charge")
)

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if _, err := Hold.RunChild(ctx, run, "hold", request); err != nil {
		return nil, err
	}
	_, err := Charge.RunChild(ctx, run, "charge", request, ck.WithTimeout(5*time.Second))
	return commitEffect(request, "booked"), err
}

func chargeAccount(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
	if isFlagSet("account-locked") {
		return "", ck.Permanent(errors.New("the account is locked"))
	}
	return "charged", insertEffect(ctx, tx, request.Booking, "charge")
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, chargeAccount)
		return
	}
	Book.Handle(k, handleBooking)
	Hold.HandleTx(k, newEffectHandler("hold"))
	Hold.OnCompensate(k, func(context.Context, *ck.Tx, ck.Result[Request, string]) error { return nil })
}
