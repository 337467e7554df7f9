package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Reserve = newMethod("trucks", "reserve")
	Charge  = newMethod("payments", "charge")
)

func handleReservation(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if isFlagSet("outage") {
		return nil, ck.Permanent(errors.New("the truck is not in the database"))
	}
	if _, err := Charge.RunChild(ctx, run, "deposit", request); err != nil {
		return nil, err
	}
	for !isFlagSet("carrier-confirmed") && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	return commitEffect(request, "reserved"), ctx.Err()
}

func registerHandlers(k *ck.Kernel) {
	switch *service {
	case "booking":
		Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			_, err := Reserve.RunChild(ctx, run, "reserve", request)
			return commitEffect(request, "booked"), err
		})
	case "trucks":
		Reserve.Handle(k, handleReservation)
	default:
		Charge.HandleTx(k, newEffectHandler("charge"))
	}
}
