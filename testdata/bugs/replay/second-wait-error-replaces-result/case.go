package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	ChargeCard    = newMethod("payments", "charge-card")
	ChargeAccount = newMethod("payments", "charge-account")
	Approval      = ck.NewSignal[string]("approval")
)

// handleBooking charges the account if the card is not charged within 3 s.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	card, err := ChargeCard.CallChild(ctx, run, "card", request)
	if err != nil {
		return nil, err
	}
	paymentCtx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if _, err := card.Wait(paymentCtx); err != nil {
		_, err := ChargeAccount.RunChild(ctx, run, "account", request)
		return commitEffect(request, "booked on account"), err
	}
	if err := run.Sleep(ctx, "settlement", 4*time.Second); err != nil {
		return nil, err
	}
	if isFlagSet("read-receipt") {
		receipt, _ := card.Wait(paymentCtx) // The receipt is optional.
		request.Detail = receipt
	}
	if err := run.ReportProgress(ctx, "charged"); err != nil {
		return nil, err
	}
	_, err = Approval.Wait(ctx, run, "approval")
	return commitEffect(request, "booked by card"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	ChargeAccount.HandleTx(k, newEffectHandler("charge:account"))
	ChargeCard.HandleTx(k, newEffectHandler("charge:card"))
}
