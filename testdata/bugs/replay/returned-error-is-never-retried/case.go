package main

import (
	"context"
	"errors"
	"fmt"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge = newMethod("payments", "charge")
	Refund = newMethod("payments", "refund")
	Alert  = newMethod("booking", "alert")
)

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if _, err := Charge.RunChild(ctx, run, "charge", request); err != nil {
		return nil, err
	}
	return nil, ck.Permanent(errors.New("no dock is free"))
}

// handleRefund sends a best-effort alert if the provider is unavailable, and returns the provider's error to retry the step.
func handleRefund(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if _, err := ck.Do(ctx, run, "provider", func(context.Context) (bool, error) {
		if run.Info().Attempt == 1 {
			return false, errors.New("503 Service Unavailable")
		}
		return true, nil
	}); err != nil {
		_, _ = Alert.RunChild(ctx, run, "alert", request)
		return nil, fmt.Errorf("refund: %w", err)
	}
	return commitEffect(request, "refund"), nil
}

// handleAlert fails after a step that only reads.
func handleAlert(ctx context.Context, run *ck.Run, _ Request) (ck.CommitFunc[string], error) {
	address, err := ck.Do(ctx, run, "find-address", func(context.Context) (string, error) { return "operations", nil })
	if err == nil && isFlagSet("alert-refusal") {
		err = ck.Permanent(fmt.Errorf("mailbox %q is full", address))
	}
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		Alert.Handle(k, handleAlert)
		Charge.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
			_, err := Refund.Call(ctx, tx, child.Request)
			return err
		})
		return
	}
	Charge.HandleTx(k, newEffectHandler("charge"))
	Refund.Handle(k, handleRefund)
}
