package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Pay    = newMethod("payments", "pay")
	Charge = newMethod("payments", "charge")
)

// handleBooking calls its child step "pay" in release 1, and "pay-deposit" in release 2. request.Detail selects how
// release 2 declares that: with Predates, with DeclareRenamedStep or not at all.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	stepName := "pay"
	switch {
	case release == "1":
	case request.Detail == "predates":
		isOld, err := run.Predates(ctx, "split-payment")
		if err != nil {
			return nil, err
		}
		if !isOld {
			stepName = "pay-deposit"
		}
	case request.Detail == "declared":
		run.DeclareRenamedStep("pay", "pay-deposit")
		fallthrough
	default:
		stepName = "pay-deposit"
	}
	_, err := Pay.RunChild(ctx, run, stepName, Request{Booking: request.Booking})
	return commitEffect(request, "booked by "+stepName), err
}

// handlePayment charges the card, and then fails if the receipt cannot be issued.
func handlePayment(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := Charge.RunChild(ctx, run, "charge", request)
	if err == nil && isFlagSet("receipt-refusal") {
		err = ck.Permanent(errors.New("the receipt was refused"))
	}
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	Pay.Handle(k, handlePayment)
	Charge.HandleTx(k, newEffectHandler("charge"))
}
