package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

const concurrencyLimit = 2

// handleBooking books the return trip of an outbound booking as an independent call, and waits for it.
func handleBooking(ctx context.Context, k *ck.Kernel, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if request.Detail != "outbound" {
		return commitEffect(request, "booked"), nil
	}
	err := run.ReportProgress(ctx, "started")
	if err != nil {
		return nil, err
	}
	for !isFlagSet("all-started") && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	key, returnTrip := "return-"+request.Booking, Request{request.Booking, "return"}
	if isFlagSet("control") {
		_, err = Book.CallAndWait(ctx, k, returnTrip, ck.WithIdempotencyKey(key))
	} else {
		_, err = Book.SubmitAndWait(ctx, node, key, returnTrip)
	}
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			return handleBooking(ctx, k, run, request)
		}, ck.WithConcurrencyLimit(concurrencyLimit))
	}
}
