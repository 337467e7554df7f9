//go:build ignore

package main

import (
	"context"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Charge = newMethod("payments", "charge")

// waitForApproval represents outside work that lasts until the driver sets the flag "approved".
func waitForApproval(ctx context.Context) (bool, error) {
	for !isFlagSet("approved") && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	return true, ctx.Err()
}

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if _, err := ck.Do(ctx, run, "approve", waitForApproval); err != nil {
		return nil, err
	}
	if _, err := Charge.Submit(ctx, node, request.Detail, Request{Booking: request.Booking}); err != nil {
		return nil, err
	}
	return commitEffect(request, "booked"), nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, newEffectHandler("charged"))
	} else {
		Book.Handle(k, handleBooking)
	}
}

func init() {
	handleRoute("/shard", func(_ context.Context, query url.Values, _ ck.CallID) (any, error) {
		return ck.GetShard(query.Get("key")), nil
	})
}
