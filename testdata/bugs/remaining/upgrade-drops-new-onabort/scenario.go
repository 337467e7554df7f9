//go:build ignore

package main

import (
	"context"

	ck "github.com/gulmarfreight/callkernel"
)

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if err := run.ReportProgress(ctx, "started by release "+release); err != nil {
		return nil, err
	}
	_, err := ck.NewSignal[string]("approval").Wait(ctx, run, "approval")
	return commitEffect(request, "booked"), err
}

// Release 2 adds the OnAbort hook.
func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	Book.Handle(k, handleBooking)
	if release == "2" {
		Book.OnAbort(k, func(_ context.Context, _ *ck.AbortedRun, request Request) (ck.TxFunc, error) {
			return func(ctx context.Context, tx *ck.Tx) error { return insertEffect(ctx, tx, request.Booking, "voided") }, nil
		})
	}
}
