package main

import (
	"context"
	"errors"
	"os"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	HoldTruck    = newMethod("payments", "hold-truck")
	ReleaseTruck = newMethod("payments", "release-truck")
	QuotePartner = newMethod("payments", "quote-partner")
	Charge       = newMethod("payments", "charge")
	ReserveDock  = newMethod("payments", "reserve-dock")
)

// handleBooking uses its own truck or a partner, whichever answers first, charges for that one, and reserves a dock.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	truck, err := HoldTruck.CallChild(ctx, run, "truck", request)
	if err != nil {
		return nil, err
	}
	partner, err := QuotePartner.CallChild(ctx, run, "partner", request)
	if err != nil {
		return nil, err
	}
	index, err := run.Select(ctx, "carrier", truck, partner)
	if err != nil {
		return nil, err
	}
	carrier := []string{"truck", "partner"}[index]
	if _, err := Charge.RunChild(ctx, run, "charge-"+carrier, Request{request.Booking, carrier}); err != nil {
		return nil, err
	}
	_, err = ReserveDock.RunChild(ctx, run, "dock", request)
	return commitEffect(request, "booked with "+carrier), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		if os.Getenv("CONTROL") != "1" {
			HoldTruck.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
				_, err := ReleaseTruck.Call(ctx, tx, child.Request, ck.WithSameInstanceAs(child.CallID))
				return err
			})
		}
		return
	}
	HoldTruck.HandleTx(k, newEffectHandler("hold"))
	ReleaseTruck.HandleTx(k, newEffectHandler("release"))
	Charge.HandleTx(k, newEffectHandler("charge:"))
	QuotePartner.Handle(k, func(ctx context.Context, run *ck.Run, _ Request) (ck.CommitFunc[string], error) {
		return nil, run.Sleep(ctx, "latency", time.Second)
	})
	ReserveDock.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if err := run.Sleep(ctx, "latency", 3*time.Second); err != nil {
			return nil, err
		}
		if isFlagSet("dock-refusal") {
			return nil, ck.Permanent(errors.New("no dock is free"))
		}
		return commitEffect(request, "dock"), nil
	})
}
