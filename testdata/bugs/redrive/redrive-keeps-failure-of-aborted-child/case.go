package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold   = newMethod("payments", "hold")
	PayOut = newMethod("payments", "pay-out")
)

// handleBooking pays two carriers in sequence, and fails if a payout has failed.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if request.Detail == "with-hold" {
		if _, err := Hold.RunChild(ctx, run, "hold", Request{Booking: "hold"}); err != nil {
			return nil, err
		}
	}
	var payoutErrors []error
	for _, carrier := range []string{"first", "second"} {
		_, err := PayOut.RunChild(ctx, run, carrier, Request{request.Booking, carrier}, ck.WithTimeout(4*time.Second))
		payoutErrors = append(payoutErrors, err)
	}
	return commitEffect(request, "booked"), ck.Permanent(errors.Join(payoutErrors...))
}

func payOut(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := ck.Do(ctx, run, "transfer", func(context.Context) (bool, error) {
		if isFlagSet("outage") {
			return false, errors.New("the bank is unavailable")
		}
		return true, nil
	})
	return commitEffect(request, request.Detail), err
}

func voidPayout(_ context.Context, _ *ck.AbortedRun, request Request) (ck.TxFunc, error) {
	return func(ctx context.Context, tx *ck.Tx) error { return insertEffect(ctx, tx, "voided", request.Detail) }, nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		Hold.OnCompensate(k, func(context.Context, *ck.Tx, ck.Result[Request, string]) error { return nil })
		return
	}
	Hold.HandleTx(k, newEffectHandler("hold"))
	PayOut.Handle(k, payOut)
	PayOut.OnAbort(k, voidPayout)
}
