package main

import (
	"context"
	"errors"
	"os"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Charge = newMethod("payments", "charge")

// handleBooking waits for its charge even after a cancel, and stores the outcome in the file outcome.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	outcome, err := Charge.SubmitAndWait(context.WithoutCancel(ctx), node, run.IdempotencyKey(), request)
	if errors.Is(err, ck.ErrCancelled) {
		outcome = "ErrCancelled"
	} else if err != nil {
		outcome = err.Error()
	}
	return commitEffect(request, "booked"), errors.Join(err, os.WriteFile("outcome", []byte(outcome), 0o600))
}

func chargeCard(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
	err := os.WriteFile("charge-started", nil, 0o600)
	for isFlagSet("slow-bank") && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	return commitEffect(request, "charged"), err
}

func registerHandlers(k *ck.Kernel) {
	switch {
	case *service == "payments":
		Charge.Handle(k, chargeCard)
	case os.Getenv("CONTROL") == "1":
		Book.Handle(k, handleBooking)
	default:
		Book.Handle(k, handleBooking, ck.WithRateLimit(100, time.Second))
	}
}
