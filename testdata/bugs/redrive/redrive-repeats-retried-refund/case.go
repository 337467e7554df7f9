package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge = newMethod("payments", "charge")
	Refund = newMethod("payments", "refund")
	Credit = newMethod("payments", "credit")

	errCardClosed = ck.NewError("card_closed", "the card is closed")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, newEffectHandler("charge"))
		Credit.HandleTx(k, newEffectHandler("credit"))
		Refund.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			if isFlagSet("card-closed") {
				return "", ck.Permanent(errCardClosed)
			}
			if isFlagSet("outage") {
				return "", errors.New("the provider is down")
			}
			return "", insertEffect(ctx, tx, request.Booking, "refund")
		})
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if _, err := Charge.RunChild(ctx, run, "charge", request); err != nil {
			return nil, err
		}
		if err := run.ReportProgress(ctx, "charged"); err != nil {
			return nil, err
		}
		return commitEffect(request, "booked"), run.Sleep(ctx, "dock", time.Hour)
	})
	Charge.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
		_, err := Refund.Call(ctx, tx, child.Request, ck.WithTimeout(2*time.Second))
		return err
	})
	// A refund that has expired or failed with errCardClosed is replaced by a credit to the customer's account.
	Refund.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) (err error) {
		if errors.Is(result.Err, ck.ErrDeadlineExceeded) || errors.Is(result.Err, errCardClosed) {
			_, err = Credit.Call(ctx, tx, result.Request)
		}
		return err
	})
}
