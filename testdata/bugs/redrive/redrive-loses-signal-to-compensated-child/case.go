package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge   = newMethod("payments", "charge")
	Refund   = newMethod("payments", "refund")
	Approval = ck.NewSignal[string]("approval")
)

// handleBooking starts a charge, sends it an approval, waits for it, and reserves a dock.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	charge, err := Charge.CallChild(ctx, run, "charge", request)
	if err != nil {
		return nil, err
	}
	sendApproval := func(ctx context.Context) (bool, error) {
		return true, Approval.Submit(ctx, node, charge.ID(), "approval", "yes")
	}
	if isFlagSet("send-outside-step") {
		_, err = sendApproval(ctx)
	} else {
		_, err = ck.Do(ctx, run, "approve-charge", sendApproval)
	}
	if err != nil {
		return nil, err
	}
	if _, err := charge.Wait(ctx); err != nil {
		return nil, err
	}
	_, err = ck.Do(ctx, run, "reserve-dock", func(context.Context) (bool, error) {
		if isFlagSet("outage") {
			return false, ck.Permanent(errors.New("the dock system is unavailable"))
		}
		return true, nil
	})
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		Charge.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
			_, err := Refund.Call(ctx, tx, child.Request)
			return err
		})
		return
	}
	Refund.HandleTx(k, newEffectHandler("refund"))
	Charge.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		_, err := Approval.Wait(ctx, run, "approval")
		return commitEffect(request, "charge"), err
	})
}
