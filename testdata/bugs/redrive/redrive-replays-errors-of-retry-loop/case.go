package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

// handleBooking repeats its only step after an error, unless request.Detail is "no-loop".
func handleBooking(ctx context.Context, run *ck.Run, request Request) (_ ck.CommitFunc[string], err error) {
	for range 2 {
		_, err = ck.Do(ctx, run, "charge", func(context.Context) (bool, error) {
			if isFlagSet("outage") {
				return false, errors.New("the bank is unavailable")
			}
			return true, nil
		})
		if err == nil || request.Detail == "no-loop" {
			break
		}
	}
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking, ck.WithRetryPolicy(ck.RetryPolicy{MaxAttempts: 2}))
	}
}
