package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

func waitForSignal(ctx context.Context, run *ck.Run, signalName, stepName string) error {
	err := run.ReportProgress(ctx, "awaiting "+signalName)
	if err == nil {
		_, err = ck.NewSignal[string](signalName).Wait(ctx, run, stepName)
	}
	return err
}

// handleBooking has the same steps in both releases. Release 2 renames two of them, and declares that.
func handleBooking(ctx context.Context, k *ck.Kernel, run *ck.Run, request Request) error {
	approvalStep, chargeStep := "approval", "charge"
	if release == "2" {
		approvalStep, chargeStep = "customs-approval", "charge-deposit"
		run.DeclareRenamedStep("approval", approvalStep)
		run.DeclareRenamedStep("charge", chargeStep)
	}
	if request.Detail == "customs" {
		if err := waitForSignal(ctx, run, "approval", approvalStep); err != nil {
			return err
		}
	}
	if _, err := ck.Do(ctx, run, chargeStep, func(ctx context.Context) (bool, error) {
		if release == "2" && isFlagSet("wrong-configuration") {
			return false, errors.New("the provider's address is not configured")
		}
		return true, k.Update(ctx, func(ctx context.Context, tx *ck.Tx) error { return insertEffect(ctx, tx, request.Booking, "charge") })
	}); err != nil {
		return err
	}
	return waitForSignal(ctx, run, "delivery", "delivery")
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			return nil, handleBooking(ctx, k, run, request)
		})
	}
}
