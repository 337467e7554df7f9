package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge = newMethod("payments", "charge")
	PayOut = newMethod("payments", "pay-out")
)

// handleBooking returns the error of its only child, unchanged unless the flag own-error is set.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	method := Charge
	if request.Booking == "terminated" {
		method = PayOut
	}
	_, err := method.RunChild(ctx, run, "payment", request)
	if err != nil && isFlagSet("own-error") {
		err = ck.Permanent(errors.New("the payment has failed"))
	}
	return commitEffect(request, "booked"), err
}

func sendPayment(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := ck.Do(ctx, run, "request", func(ctx context.Context) (bool, error) {
		if isFlagSet("outage") {
			<-ctx.Done()
		}
		return true, ctx.Err()
	})
	return commitEffect(request, "paid"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	Charge.Handle(k, sendPayment, ck.WithAttemptTimeout(2*time.Second), ck.WithRetryPolicy(ck.RetryPolicy{MaxAttempts: 2}))
	PayOut.Handle(k, sendPayment)
}
