//go:build ignore

package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge   = newMethod("payments", "charge")
	GetPrice = ck.NewQuery[string, string]("booking", "price")
	// ReadPrice is GetPrice as a method, for the control.
	ReadPrice = newMethod("booking", "read-price")
)

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if request.Detail == "unpaid" {
		return commitEffect(request, "booked"), nil
	}
	_, err := Charge.RunChild(ctx, run, "charge", request)
	return commitEffect(request, "booked"), err
}

// handleCharge reads the booking's price from the owner of its key.
func handleCharge(ctx context.Context, k *ck.Kernel, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	err := run.DisableCancel(ctx)
	if err != nil {
		return nil, err
	}
	for !isFlagSet("card-authorized") && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	if isFlagSet("control") {
		_, err = ReadPrice.RunChild(ctx, run, "price", request, ck.WithRoutingKey(request.Booking))
	} else {
		_, err = GetPrice.Run(ctx, k, request.Booking, request.Booking)
	}
	return commitEffect(request, "charge"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			return handleCharge(ctx, k, run, request)
		})
		return
	}
	Book.Handle(k, handleBooking)
	GetPrice.Handle(k, func(context.Context, *ck.Tx, string) (string, error) { return "500", nil })
	ReadPrice.HandleTx(k, func(context.Context, *ck.Tx, Request) (string, error) { return "500", nil })
}
