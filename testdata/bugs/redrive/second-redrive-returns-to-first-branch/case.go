package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold    = newMethod("payments", "hold")
	Release = newMethod("payments", "release")
	Charge  = newMethod("payments", "charge")
)

// handleBooking charges for the carrier that the hold has returned.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	carrier, err := Hold.RunChild(ctx, run, "hold", request)
	if err != nil {
		return nil, err
	}
	_, err = Charge.RunChild(ctx, run, "charge-"+carrier, Request{request.Booking, carrier})
	if err == nil && isFlagSet("dock-refusal") {
		err = ck.Permanent(errors.New("no dock is free"))
	}
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		Hold.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
			_, err := Release.Call(ctx, tx, child.Request)
			return err
		})
		return
	}
	Release.HandleTx(k, func(context.Context, *ck.Tx, Request) (string, error) { return "", nil })
	Hold.HandleTx(k, func(context.Context, *ck.Tx, Request) (string, error) {
		if isFlagSet("truck-is-full") {
			return "partner", nil
		}
		return "truck", nil
	})
	Charge.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		if isFlagSet("charge-refusal") {
			return "", ck.Permanent(errors.New("the provider is unavailable"))
		}
		return newEffectHandler("charge:")(ctx, tx, request)
	})
}
