package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge = newMethod("payments", "charge")
	// sessionPool represents a mutex or a connection pool of the application.
	sessionPool = make(chan struct{}, 1)
)

func handleBooking(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
	for !isFlagSet("all-submitted") && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	if !isFlagSet("control") {
		select {
		case sessionPool <- struct{}{}:
			defer func() { <-sessionPool }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_, err := Charge.SubmitAndWait(ctx, node, "charge-"+request.Booking, request)
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking, ck.WithConcurrencyLimit(1))
		return
	}
	Charge.Handle(k, func(_ context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if time.Sleep(200 * time.Millisecond); isFlagSet("slow-charge") {
			time.Sleep(4 * time.Second)
		}
		return commitEffect(request, "charge"), nil
	})
}
