package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Pay      = newMethod("payments", "pay")
	Approval = ck.NewSignal[string]("approval")
	Capture  = ck.NewSignal[string]("capture")
)

// handleBooking starts a payment, waits for an approval unless the payment ends first, reserves a dock, and lets the payment capture.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	payment, err := Pay.CallChild(ctx, run, "payment", request)
	if err != nil {
		return nil, err
	}
	cases := []ck.Case{Approval.Receive(new(string))}
	if !isFlagSet("select-omits-child") {
		cases = append(cases, payment)
	}
	if _, err := run.Select(ctx, "approval", cases...); err != nil {
		return nil, err
	}
	if _, err := ck.Do(ctx, run, "dock", func(context.Context) (bool, error) {
		if isFlagSet("outage") {
			return false, ck.Permanent(errors.New("the dock service is unavailable"))
		}
		return true, nil
	}); err != nil {
		return nil, err
	}
	if _, err := ck.Do(ctx, run, "capture", func(ctx context.Context) (bool, error) {
		err := Capture.Submit(ctx, node, payment.ID(), "capture", "card")
		if errors.Is(err, ck.ErrCallFinished) && isFlagSet("ignore-finished") { // payment.Wait returns the outcome.
			return false, nil
		}
		return true, err
	}); err != nil {
		return nil, err
	}
	_, err = payment.Wait(ctx)
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	Pay.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		source, err := Capture.Wait(ctx, run, "capture")
		return commitEffect(request, "charge:"+source), err
	})
}
