package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Review = newMethod("payments", "review")
	Settle = newMethod("payments", "settle")
	Charge = newMethod("payments", "charge")
)

// waitForStart meets the precondition of WithSameInstanceAs.
func waitForStart(ctx context.Context, k *ck.Kernel, id ck.CallID) (bool, error) {
	for status, err := range k.WatchStatus(ctx, id) {
		if err != nil || status.State != ck.StatePending {
			return true, err
		}
	}
	return true, nil
}

func handleBooking(ctx context.Context, k *ck.Kernel, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	review, err := Review.CallChild(ctx, run, "review", request, ck.WithRoutingKey(request.Booking))
	if err != nil {
		return nil, err
	}
	reviewID := review.ID()
	if _, err := ck.Do(ctx, run, "review-started", func(ctx context.Context) (bool, error) { return waitForStart(ctx, k, reviewID) }); err != nil {
		return nil, err
	}
	route := ck.WithSameInstanceAs(reviewID)
	if isFlagSet("control") {
		route = ck.WithRoutingKey(request.Booking)
	}
	if _, err := Settle.RunChild(ctx, run, "settle", request, route); err != nil {
		return nil, err
	}
	if _, err := review.Wait(ctx); err != nil {
		return nil, err
	}
	return commitEffect(request, "booked"), nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			return handleBooking(ctx, k, run, request)
		})
		return
	}
	Charge.HandleTx(k, newEffectHandler("charge"))
	Review.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		for isFlagSet("outage") && ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
		return commitEffect(request, "reviewed"), ctx.Err()
	})
	Settle.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if _, err := Charge.RunChild(ctx, run, "charge", request, ck.WithRoutingKey(request.Booking)); err != nil {
			return nil, err
		}
		if isFlagSet("outage") {
			return nil, ck.Permanent(errors.New("the ledger is down"))
		}
		return commitEffect(request, "settled"), nil
	})
}
