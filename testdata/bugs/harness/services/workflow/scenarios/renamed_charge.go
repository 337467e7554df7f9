package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	// chargeMethods is keyed by the name of the step that calls the method.
	chargeMethods = map[string]*ck.Method[Request, string]{
		"charge": newMethod("payments", "charge"), "charge-deposit": newMethod("payments", "charge_deposit"),
	}
	// chargeStepName is the step of large bookings. The linker sets it.
	chargeStepName string
)

// waitWhilePaused reports the progress "paused" while that flag is set, and saves no step.
func waitWhilePaused(ctx context.Context, run *ck.Run) error {
	for isFlagSet("paused") {
		if err := run.ReportProgress(ctx, "paused"); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
	return nil
}

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if err := waitWhilePaused(ctx, run); err != nil {
		return nil, err
	}
	stepName := "charge"
	if request.Detail == "-large" {
		stepName = chargeStepName
	}
	if _, err := chargeMethods[stepName].RunChild(ctx, run, stepName, request); err != nil {
		return nil, err
	}
	if isFlagSet("dock-closed") {
		return nil, ck.Permanent(errors.New("the dock is closed"))
	}
	return commitEffect(request, "booked"), nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	for _, method := range chargeMethods {
		method.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			if isFlagSet("card-declined") {
				return "", ck.Permanent(errors.New("the card is declined"))
			}
			return newEffectHandler("charge")(ctx, tx, request)
		})
	}
}
