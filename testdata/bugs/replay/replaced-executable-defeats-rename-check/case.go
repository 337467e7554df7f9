package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Charge = newMethod("payments", "charge")

// Release 2 renames the child step without a declaration, which has to suspend the open runs.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	stepName := map[string]string{"1": "charge", "2": "charge-deposit"}[release]
	_, err := Charge.RunChild(ctx, run, stepName, Request{request.Booking, run.Now().Format(time.RFC3339Nano)})
	if err == nil {
		err = run.ReportProgress(ctx, "awaiting approval")
	}
	if err == nil {
		_, err = ck.NewSignal[string]("approval").Wait(ctx, run, "approval")
	}
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	Charge.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		return "", insertEffect(ctx, tx, request.Booking, "charge")
	})
}
