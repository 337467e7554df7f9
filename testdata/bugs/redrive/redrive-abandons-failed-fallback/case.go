package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	ChargeCard    = newMethod("payments", "charge-card")
	PayByAccount  = newMethod("payments", "pay-by-account")
	ChargeAccount = newMethod("payments", "charge-account")

	ErrCardUnavailable = ck.NewError("card_unavailable", "the card provider is unavailable")
)

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := ChargeCard.RunChild(ctx, run, "card", request)
	if !errors.Is(err, ErrCardUnavailable) {
		return nil, err
	}
	if isFlagSet("inline-fallback") {
		return payByAccount(ctx, run, request)
	}
	_, err = PayByAccount.RunChild(ctx, run, "fallback", request)
	return nil, err
}

// payByAccount charges the account, and then fails if the receipt cannot be issued.
func payByAccount(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := ChargeAccount.RunChild(ctx, run, "account", request)
	if err == nil && isFlagSet("outage") {
		err = ck.Permanent(errors.New("the receipt was refused"))
	}
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	PayByAccount.Handle(k, payByAccount)
	ChargeAccount.HandleTx(k, newEffectHandler("charge:account"))
	ChargeCard.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		if isFlagSet("outage") {
			return "", ck.Permanent(ErrCardUnavailable)
		}
		return newEffectHandler("charge:card")(ctx, tx, request)
	})
}
