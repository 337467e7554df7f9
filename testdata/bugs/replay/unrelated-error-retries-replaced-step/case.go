package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	ChargeCard    = newMethod("payments", "charge-card")
	ChargeAccount = newMethod("payments", "charge-account")
)

// handleBooking never returns or wraps the error of the step "authorize-card". Its fallback is idempotent, and so needs no step.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	hasOutage := isFlagSet("outage") // Both outside systems recover between two attempts.
	_, err := ck.Do(ctx, run, "authorize-card", func(context.Context) (bool, error) {
		if hasOutage {
			return false, ck.Permanent(errors.New("the card is declined"))
		}
		return true, nil
	})
	if err == nil {
		_, err = ChargeCard.RunChild(ctx, run, "card", request)
	} else {
		_, err = ChargeAccount.SubmitAndWait(ctx, node, run.IdempotencyKey(), request)
	}
	if err != nil {
		return nil, err
	}
	if isFlagSet("further-step") {
		if _, err := ck.Do(ctx, run, "further-step", func(context.Context) (bool, error) { return true, nil }); err != nil {
			return nil, err
		}
	}
	if hasOutage {
		return nil, errors.New("the address lookup timed out")
	}
	return commitEffect(request, "booked"), nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	ChargeAccount.HandleTx(k, newEffectHandler("charge:account"))
	ChargeCard.HandleTx(k, newEffectHandler("charge:card"))
}
