package main

import (
	"context"
	"errors"
	"log"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	ChargeCard    = newMethod("payments", "charge-card")
	ChargeAccount = newMethod("payments", "charge-account")
)

// handleBooking replaces a slow card charge, which the end of the run cancels, by a charge of the account.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	card, err := ChargeCard.CallChild(ctx, run, "card", request)
	if err != nil {
		return nil, err
	}
	if isFlagSet("verbose") {
		log.Print("the card charge is call ", card.ID())
	}
	index, err := run.Select(ctx, "card-or-timeout", card, ck.After(time.Second))
	if err != nil {
		return nil, err
	}
	if index == 0 {
		_, err = card.Wait(ctx)
	} else {
		_, err = ChargeAccount.RunChild(ctx, run, "account", request)
	}
	if err != nil {
		return nil, err
	}
	_, err = ck.Do(ctx, run, "reserve-dock", func(context.Context) (bool, error) {
		if isFlagSet("outage") {
			return false, ck.Permanent(errors.New("the dock system is unavailable"))
		}
		time.Sleep(500 * time.Millisecond)
		return true, nil
	})
	return commitEffect(request, "booked"), err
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
