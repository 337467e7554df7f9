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
	PayByAccount  = newMethod("payments", "pay-by-account")
	Hold          = newMethod("payments", "hold")
	Release       = newMethod("payments", "release")
	Approval      = ck.NewSignal[string]("approval")
)

// checkOutage returns a permanent error with message during the outage.
func checkOutage(message string) error {
	if isFlagSet("outage") {
		return ck.Permanent(errors.New(message))
	}
	return nil
}

// payBooking charges once, in the way that shape selects.
func payBooking(ctx context.Context, run *ck.Run, shape string, request Request) (err error) {
	fallback := ChargeAccount
	switch shape {
	case "compensated":
		fallback = Hold
	case "failed-child":
		fallback = ChargeCard
	case "child-fallback", "partial-fallback":
		if _, err = ChargeCard.RunChild(ctx, run, "card", request); err == nil {
			return nil
		}
		if shape == "partial-fallback" {
			fallback = PayByAccount
		}
	case "do-fallback":
		if _, err = ck.Do(ctx, run, "authorize", func(context.Context) (bool, error) { return true, checkOutage("not authorized") }); err == nil {
			fallback = ChargeCard
		}
	case "timeout-fallback":
		index, err := run.Select(ctx, "early-approval", Approval.Receive(new(string)), ck.After(100*time.Millisecond))
		if err != nil {
			return err
		}
		if index == 0 {
			fallback = ChargeCard
		}
	}
	_, err = fallback.RunChild(ctx, run, fallback.String(), request)
	return err
}

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if err := payBooking(ctx, run, request.Detail, Request{Booking: request.Booking}); err != nil {
		return nil, err
	}
	if request.Booking == "open-"+request.Detail {
		if err := run.ReportProgress(ctx, "paid"); err != nil {
			return nil, err
		}
		if _, err := Approval.Wait(ctx, run, "approval"); err != nil {
			return nil, err
		}
	}
	_, err := ck.Do(ctx, run, "dock", func(context.Context) (bool, error) { return true, checkOutage("no dock is free") })
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		Hold.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
			_, err := Release.Call(ctx, tx, child.Request)
			return err
		})
		return
	}
	Hold.HandleTx(k, newEffectHandler("hold"))
	Release.HandleTx(k, newEffectHandler("release"))
	ChargeAccount.HandleTx(k, newEffectHandler("account"))
	ChargeCard.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		return "", errors.Join(insertEffect(ctx, tx, request.Booking, "card"), checkOutage("the card provider is unavailable"))
	})
	PayByAccount.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if _, err := ChargeAccount.RunChild(ctx, run, "account", request); err != nil {
			return nil, err
		}
		return nil, checkOutage("the receipt service is unavailable")
	})
}
