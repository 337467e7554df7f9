package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var Approval = ck.NewSignal[string]("approval")

// handleBooking is the same in every release. Its first attempt reports a transient error in a step, and returns that error.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if isFlagSet("declared") {
		run.DeclareRemovedStep("report-delay")
	}
	returnTrue := func(context.Context) (bool, error) { return true, nil }
	if _, err := ck.Do(ctx, run, "charge", func(context.Context) (bool, error) {
		if run.Info().Attempt == 1 {
			return false, errors.New("503 Service Unavailable")
		}
		return true, nil
	}); err != nil {
		_, _ = ck.Do(ctx, run, "report-delay", returnTrue)
		return nil, err
	}
	for _, name := range []string{"carrier"} {
		if err := run.ReportProgress(ctx, name); err != nil {
			return nil, err
		}
		if _, err := Approval.Wait(ctx, run, name); err != nil {
			return nil, err
		}
	}
	_, err := ck.Do(ctx, run, "dock", returnTrue)
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	}
}
