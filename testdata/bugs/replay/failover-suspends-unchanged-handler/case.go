package main

import (
	"context"
	"errors"
	"fmt"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge = newMethod("payments", "charge")
)

// handleBooking tells the customer once if the carrier is unavailable, and returns the wrapped error so that the step is retried.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if _, err := ck.Do(ctx, run, "reserve", func(context.Context) (int, error) {
		if isFlagSet("carrier-outage") {
			return 0, errors.New("the carrier is unavailable")
		}
		return 1, nil
	}); err != nil {
		if _, notifyErr := ck.Do(ctx, run, "notify-delay", sendMail); notifyErr != nil {
			return nil, notifyErr
		}
		return nil, fmt.Errorf("reserve: %w", err)
	}
	if _, err := Charge.RunChild(ctx, run, "charge", request); err != nil {
		return nil, err
	}
	if err := run.ReportProgress(ctx, "awaiting approval"); err != nil {
		return nil, err
	}
	if _, err := ck.NewSignal[string]("approval").Wait(ctx, run, "approval"); err != nil {
		return nil, err
	}
	_, err := ck.Do(ctx, run, "notify-booked", sendMail)
	return commitEffect(request, "booked"), err
}

func sendMail(context.Context) (struct{}, error) { return struct{}{}, nil }

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	} else {
		Charge.HandleTx(k, newEffectHandler("charge"))
	}
}
