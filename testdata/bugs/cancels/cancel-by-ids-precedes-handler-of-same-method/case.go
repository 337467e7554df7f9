package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	// Book submits a delayed booking of the return trip, and waits for it. Its fallback books a one-way trip.
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		key := "return-" + request.Booking
		id, err := Book.Submit(ctx, node, key, Request{Booking: key}, ck.WithRoutingKey(key), ck.WithDelay(time.Hour))
		if err == nil {
			err = run.ReportProgress(ctx, id.String())
		}
		if err != nil {
			return nil, err
		}
		if _, err := Book.WaitAt(ctx, node, id); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			return commitEffect(request, "one-way"), nil
		}
		return commitEffect(request, "round-trip"), nil
	})
}
