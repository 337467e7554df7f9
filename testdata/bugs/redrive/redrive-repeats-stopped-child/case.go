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
	index, err := run.Select(ctx, "card-or-timeout", card, ck.After(time.Second))
	if err != nil {
		return nil, err
	}
	isCancelled := false
	if index == 1 {
		if isCancelled, err = ck.Do(ctx, run, "cancel-card", func(ctx context.Context) (bool, error) {
			cancelID, err := node.Cancel(ctx, card.ID())
			if err != nil {
				return false, err
			}
			outcome, err := node.WaitCancel(ctx, cancelID)
			return outcome.State == ck.StateCancelled, err
		}); err != nil {
			return nil, err
		}
	}
	if !isCancelled || isFlagSet("always-wait") {
		_, err = card.Wait(ctx)
	}
	if isCancelled {
		_, err = ChargeAccount.RunChild(ctx, run, "account", request)
	}
	if err != nil {
		return nil, err
	}
	if isFlagSet("outage") {
		return nil, ck.Permanent(errors.New("no dock is free"))
	}
	return commitEffect(request, "booked"), run.Sleep(ctx, "dock-latency", 3*time.Second)
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	ChargeAccount.HandleTx(k, newEffectHandler("charge:account"))
	ChargeCard.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if isFlagSet("outage") {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return commitEffect(request, "charge:card"), nil
	})
}
