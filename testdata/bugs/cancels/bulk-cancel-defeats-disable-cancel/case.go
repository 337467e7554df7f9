package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Capture = newMethod("payments", "capture")

// handleBooking passes its point of no return, and then captures the payment.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if err := run.DisableCancel(ctx); err != nil {
		return nil, err
	}
	capture, err := Capture.CallChild(ctx, run, "capture", request, ck.WithRoutingKey(request.Booking))
	if err != nil {
		return nil, err
	}
	if err := run.ReportProgress(ctx, "capturing"); err != nil {
		return nil, err
	}
	_, err = capture.Wait(ctx)
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	Capture.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		for !isFlagSet("provider-answered") && ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
		return commitEffect(request, "charge"), ctx.Err()
	})
}
