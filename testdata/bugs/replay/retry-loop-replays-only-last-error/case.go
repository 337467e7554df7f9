package main

import (
	"context"
	"errors"
	"fmt"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge   = newMethod("payments", "charge")
	Approval = ck.NewSignal[string]("approval")

	ErrBusy       = ck.NewError("carrier_busy", "the carrier asks for a retry")
	ErrLowBalance = ck.NewError("low_balance", "the prepaid balance is too low")
)

// handleBooking repeats the step reserve until it succeeds, and buys credit whenever the carrier reports a low balance.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	carrierReplies := []error{ErrBusy, ErrBusy, ErrLowBalance, nil}
	for index, reply := range carrierReplies {
		_, err := ck.Do(ctx, run, "reserve", func(context.Context) (int, error) { return 1, ck.Permanent(reply) })
		if errors.Is(err, ErrLowBalance) {
			_, err = Charge.RunChild(ctx, run, fmt.Sprint("credit-", index), request)
		}
		if err != nil && !errors.Is(err, ErrBusy) {
			return nil, err
		}
	}
	if err := run.ReportProgress(ctx, "awaiting approval"); err != nil {
		return nil, err
	}
	_, err := Approval.Wait(ctx, run, "approval")
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	} else {
		Charge.HandleTx(k, newEffectHandler("charge"))
	}
}
