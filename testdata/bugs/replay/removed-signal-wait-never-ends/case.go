package main

import (
	"context"

	ck "github.com/gulmarfreight/callkernel"
)

var Approval = ck.NewSignal[string]("approval")

// handleBooking needs an approval in release 1, and none in release 2.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if release == "2" {
		run.DeclareRemovedStep("approval")
	} else if _, err := Approval.Wait(ctx, run, "approval"); err != nil {
		return nil, err
	}
	return commitEffect(request, "booked"), nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	}
}
