package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge   = newMethod("payments", "charge")
	Approval = ck.NewSignal[string]("approval")
)

// handleBooking starts a charge, sends it an approval, reserves a dock, and waits for the charge.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	charge, err := Charge.CallChild(ctx, run, "charge", request)
	if err != nil {
		return nil, err
	}
	if _, err := ck.Do(ctx, run, "approve-charge", func(ctx context.Context) (bool, error) {
		return true, Approval.Submit(ctx, node, charge.ID(), "approval", "yes")
	}); err != nil {
		return nil, err
	}
	if _, err := ck.Do(ctx, run, "reserve-dock", func(context.Context) (bool, error) {
		if time.Sleep(time.Second); isFlagSet("outage") {
			return false, ck.Permanent(errors.New("the dock system is unavailable"))
		}
		return true, nil
	}); err != nil {
		return nil, err
	}
	_, err = charge.Wait(ctx)
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	Charge.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if isFlagSet("outage") {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		_, err := Approval.Wait(ctx, run, "approval")
		return commitEffect(request, "charge"), err
	})
}
