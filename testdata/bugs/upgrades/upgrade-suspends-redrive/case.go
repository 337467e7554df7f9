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

// handleBooking is the same in every release, and takes the same steps in every attempt.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if _, err := Hold.RunChild(ctx, run, "hold", request); err != nil {
		return nil, err
	}
	if _, err := Charge.RunChild(ctx, run, "charge", request); err != nil {
		return nil, err
	}
	if isFlagSet("dock-closed") {
		return nil, ck.Permanent(errors.New("the dock is closed"))
	}
	return commitEffect(request, "booked"), nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Hold.HandleTx(k, newEffectHandler("hold"))
		Release.HandleTx(k, newEffectHandler("release"))
		Charge.HandleTx(k, newEffectHandler("charge"))
		return
	}
	Book.Handle(k, handleBooking)
	Hold.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, hold ck.Result[Request, string]) error {
		_, err := Release.Call(ctx, tx, hold.Request, ck.WithSameInstanceAs(hold.CallID))
		return err
	})
}
