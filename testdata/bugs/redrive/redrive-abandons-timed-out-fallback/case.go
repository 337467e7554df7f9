package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	ChargeCard    = newMethod("payments", "charge-card")
	PayByAccount  = newMethod("payments", "pay-by-account")
	ChargeAccount = newMethod("payments", "charge-account")

	ErrCardUnavailable = ck.NewError("card_unavailable", "the card provider is unavailable")
)

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, cardErr := ChargeCard.RunChild(ctx, run, "card", request)
	if !errors.Is(cardErr, ErrCardUnavailable) {
		return nil, cardErr
	}
	fallback, err := PayByAccount.CallChild(ctx, run, "fallback", request)
	if err != nil {
		return nil, err
	}
	index, err := run.Select(ctx, "fallback-or-timeout", fallback, ck.After(5*time.Second))
	if err != nil {
		return nil, err
	}
	if index == 1 {
		err = errors.New("timeout")
	} else if _, err = fallback.Wait(ctx); err == nil {
		return nil, nil
	}
	return nil, fmt.Errorf("card: %w; account: %w", cardErr, err)
}

// payByAccount charges the account, and then issues the receipt, which is retried during the outage.
func payByAccount(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := ChargeAccount.RunChild(ctx, run, "account", request)
	if err == nil && isFlagSet("outage") {
		if err = errors.New("the receipt service is unavailable"); isFlagSet("permanent-error") {
			err = ck.Permanent(err)
		}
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
