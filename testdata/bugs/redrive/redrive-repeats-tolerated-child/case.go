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
	ReserveDock   = newMethod("payments", "reserve-dock")
)

// handleBooking charges the card, or the account if the card's call reaches its deadline. It then reserves a dock.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	payment, err := ChargeCard.RunChild(ctx, run, "card", request, ck.WithTimeout(2*time.Second))
	if errors.Is(err, ck.ErrDeadlineExceeded) {
		payment, err = ChargeAccount.RunChild(ctx, run, "account", request)
	}
	if err != nil {
		return nil, err
	}
	if _, err := ReserveDock.RunChild(ctx, run, "dock", request, ck.WithTimeout(2*time.Second)); err != nil {
		return nil, err
	}
	return commitEffect(request, "booked with "+payment), nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	ChargeAccount.HandleTx(k, newEffectHandler("charge:account"))
	ChargeCard.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		if isFlagSet("card-outage") {
			return "", errors.New("the card provider is unavailable")
		}
		return newEffectHandler("charge:card")(ctx, tx, request)
	})
	ReserveDock.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		if isFlagSet("dock-outage") {
			return "", errors.New("the dock system is unavailable")
		}
		if isFlagSet("dock-refusal") {
			return "", ck.Permanent(errors.New("no dock is free"))
		}
		return newEffectHandler("dock")(ctx, tx, request)
	})
}
