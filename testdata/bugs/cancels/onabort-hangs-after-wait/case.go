package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Refund = newMethod("payments", "refund")

// handleBooking holds its concurrency slot for the duration in request.Detail. The booking "failing" then fails.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	duration, err := time.ParseDuration(request.Detail)
	if err == nil {
		err = run.ReportProgress(ctx, "working")
	}
	if time.Sleep(duration); request.Booking == "failing" {
		err = ck.Permanent(errors.New("no dock is free"))
	}
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Refund.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			return commitEffect(request, "refund"), run.Sleep(ctx, "latency", 2*time.Second)
		})
		return
	}
	Book.Handle(k, handleBooking, ck.WithConcurrencyLimit(4))
	Book.OnAbort(k, func(ctx context.Context, run *ck.AbortedRun, request Request) (ck.TxFunc, error) {
		_, err := Refund.CallAndWait(ctx, k, request, ck.WithIdempotencyKey(run.IdempotencyKey()))
		return func(ctx context.Context, tx *ck.Tx) error { return insertEffect(ctx, tx, request.Booking, "aborted") }, err
	})
}
