package main

import (
	"context"
	"errors"
	"os"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

// handleBooking pays by card, or else by transfer. If both fail, it fails after a grace period.
// Each payment creates the file payments/NAME.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := ck.Do(ctx, run, "card", func(context.Context) (bool, error) {
		if isFlagSet("outage") {
			return false, ck.Permanent(errors.New("the card is declined"))
		}
		return true, os.WriteFile("payments/card", nil, 0o600)
	})
	if err != nil {
		_, err = ck.Do(ctx, run, "transfer", func(context.Context) (bool, error) {
			if err := os.WriteFile("payments/transfer", nil, 0o600); err != nil || !isFlagSet("outage") {
				return true, err
			}
			return false, errors.New("the response of the bank is lost")
		})
	}
	if err != nil {
		_ = run.ReportProgress(ctx, "waiting")
		if sleepErr := run.Sleep(ctx, "grace-period", 15*time.Second); sleepErr != nil {
			return nil, sleepErr
		}
	}
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking, ck.WithRetryPolicy(ck.RetryPolicy{MaxAttempts: 3}))
	}
}
