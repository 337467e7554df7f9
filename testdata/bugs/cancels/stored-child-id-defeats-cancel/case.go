package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	ChargeCard    = newMethod("payments", "charge-card")
	ChargeAccount = newMethod("payments", "charge-account")
)

// handleBooking charges the account only once the kernel has confirmed that the slow card charge is cancelled.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	card, err := ChargeCard.CallChild(ctx, run, "card", request)
	if err != nil {
		return nil, err
	}
	// The step also represents a row or an outside system in which a handler records the id.
	cardID, err := ck.Do(ctx, run, "record-payment", func(context.Context) (ck.CallID, error) { return card.ID(), nil })
	if err != nil {
		return nil, err
	}
	index, err := run.Select(ctx, "card-or-timeout", card, ck.After(time.Second))
	if err != nil {
		return nil, err
	}
	if index == 1 {
		if err := replaceCardCharge(ctx, run, request, cardID); err != nil {
			return nil, err
		}
	}
	if _, err := card.Wait(ctx); err != nil && !errors.Is(err, ck.ErrCancelled) {
		return nil, err
	}
	return commitEffect(request, "booked"), nil
}

func replaceCardCharge(ctx context.Context, run *ck.Run, request Request, cardID ck.CallID) error {
	if _, err := ck.Do(ctx, run, "notify-customer", func(context.Context) (bool, error) { return true, nil }); err != nil {
		return err
	}
	if _, err := ck.Do(ctx, run, "check-account", func(context.Context) (bool, error) {
		if isFlagSet("outage") {
			return false, ck.Permanent(errors.New("the account service is unavailable"))
		}
		return true, nil
	}); err != nil {
		return err
	}
	isCancelled, err := ck.Do(ctx, run, "cancel-card", func(ctx context.Context) (bool, error) {
		cancelID, err := node.Cancel(ctx, cardID)
		if err != nil {
			return false, err
		}
		outcome, err := node.WaitCancel(ctx, cancelID)
		return outcome.State == ck.StateCancelled, err
	})
	if isCancelled {
		_, err = ChargeAccount.RunChild(ctx, run, "account", request)
	}
	return err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	ChargeAccount.HandleTx(k, newEffectHandler("charge:account"))
	ChargeCard.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		for ctx.Err() == nil && !isFlagSet("card-network-responds") {
			time.Sleep(20 * time.Millisecond)
		}
		return commitEffect(request, "charge:card"), ctx.Err()
	})
}
