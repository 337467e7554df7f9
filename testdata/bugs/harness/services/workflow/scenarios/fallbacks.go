package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

// Request.Detail selects the variant of handleBooking. The flag "trigger" is unset in the control.
var (
	Charge        = newMethod("payments", "charge")
	errIncomplete = errors.New("the booking is incomplete")
)

// payWithFallback charges the account if the card fails, which is Permanent for the booking "declined". A later check outside
// steps fails during the same outage.
func payWithFallback(ctx context.Context, run *ck.Run, request Request) (err error) {
	isTriggered, outageAttempts := isFlagSet("trigger"), 1
	if request.Detail == "submit" && isTriggered {
		outageAttempts = 13
	}
	hasOutage := run.Info().Attempt <= outageAttempts
	_, cardErr := ck.Do(ctx, run, "authorize", func(context.Context) (bool, error) {
		if hasOutage && request.Booking == "declined" {
			return false, ck.Permanent(errors.New("402 Payment Required"))
		}
		if hasOutage {
			return false, errors.New("503 Service Unavailable")
		}
		return true, nil
	})
	account := Request{request.Booking, "account"}
	switch {
	case cardErr == nil:
		_, err = Charge.RunChild(ctx, run, "card", Request{request.Booking, "card"})
	case request.Detail == "child":
		_, err = Charge.RunChild(ctx, run, "account", account)
	case request.Detail == "outside" && isTriggered: // Like a request to an outside system, this is invisible to the run.
		_, err = Charge.SubmitAndWait(context.Background(), node, run.IdempotencyKey(), account)
	default:
		_, err = Charge.SubmitAndWait(ctx, node, run.IdempotencyKey(), account)
	}
	if err != nil || !hasOutage {
		return err
	}
	if request.Detail == "child" && isTriggered {
		return fmt.Errorf("%w: %w", errIncomplete, cardErr)
	}
	return errIncomplete
}

// payCarrier charges for the carrier of a reservation that OnAbort undoes.
func payCarrier(ctx context.Context, run *ck.Run, request Request) error {
	carrier, err := ck.Do(ctx, run, "reserve", func(context.Context) (string, error) {
		if isFlagSet("outage") {
			return "truck", nil
		}
		return "partner", nil
	})
	if err != nil {
		return err
	}
	var refusal error
	if isFlagSet("outage") {
		refusal = ck.Permanent(errors.New("no dock is free"))
	}
	if isFlagSet("trigger") {
		_, refusal = ck.Do(ctx, run, "dock", func(context.Context) (bool, error) { return true, refusal })
	}
	_, err = Charge.RunChild(ctx, run, "charge-"+carrier, Request{request.Booking, carrier})
	return errors.Join(refusal, err)
}

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if request.Detail == "carrier" {
		return nil, payCarrier(ctx, run, request)
	}
	return nil, payWithFallback(ctx, run, request)
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking, ck.WithRetryPolicy(ck.RetryPolicy{MaxAttempts: 20, MaxBackoff: 200 * time.Millisecond}))
		Book.OnAbort(k, func(context.Context, *ck.AbortedRun, Request) (ck.TxFunc, error) { return nil, nil })
		return
	}
	Charge.HandleTx(k, newEffectHandler(""))
}
