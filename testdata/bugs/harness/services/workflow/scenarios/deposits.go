package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge = newMethod("payments", "charge")
	Refund = newMethod("payments", "refund")
)

// handleBooking charges a deposit. It then fails while the flag "docks-down" is set.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if _, err := Charge.RunChild(ctx, run, "charge", request, ck.WithRoutingKey(request.Booking)); err != nil {
		return nil, err
	}
	if isFlagSet("docks-down") {
		return nil, ck.Permanent(errors.New("the dock system is down"))
	}
	return commitEffect(request, "booked"), nil
}

// handleRefund is retried while the flag "refunds-down" is set, and fails while "refunds-refused" is set.
func handleRefund(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
	switch {
	case isFlagSet("refunds-down"):
		return "", errors.New("the refund provider is down")
	case isFlagSet("refunds-refused"):
		return "", ck.Permanent(errors.New("the provider refuses the refund"))
	}
	return newEffectHandler("refund")(ctx, tx, request)
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, newEffectHandler("charge"))
		Refund.HandleTx(k, handleRefund)
		return
	}
	Book.Handle(k, handleBooking)
	Charge.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
		_, err := Refund.Call(ctx, tx, child.Request, ck.WithRoutingKey(child.Request.Booking))
		return err
	})
}
