package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold    = newMethod("payments", "hold")
	Charge  = newMethod("payments", "charge")
	Reserve = newMethod("payments", "reserve")
	Dock    = newMethod("payments", "dock")
)

// submitCall makes a call for which the handler does not wait.
func submitCall(ctx context.Context, run *ck.Run, method *ck.Method[Request, string], request Request, options ...ck.CallOption) error {
	_, err := ck.Do(ctx, run, method.String(), func(ctx context.Context) (ck.CallID, error) {
		return method.Submit(ctx, node, method.String()+"/"+request.Booking, request, options...)
	})
	return err
}

// handleBooking makes the calls that request.Detail selects.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (_ ck.CommitFunc[string], err error) {
	customerKey := ck.WithOrderingKey("acme")
	switch request.Detail {
	case "disable-cancel-then-await-charge":
		if err = run.DisableCancel(ctx); err == nil {
			_, err = Charge.SubmitAndWait(ctx, node, "charge", request, customerKey)
		}
		return commitEffect(request, "booked"), err
	case "await-existing-hold":
		return awaitExistingHold(ctx, request, "a0")
	case "disable-cancel-then-await-existing-hold":
		if err = run.DisableCancel(ctx); err == nil {
			return awaitExistingHold(ctx, request, "a1")
		}
	case "hold-then-charge":
		if _, err = Hold.CallChild(ctx, run, "hold", request, customerKey); err == nil {
			err = submitCall(ctx, run, Charge, request, customerKey)
		}
	case "reserve-and-finish":
		return commitEffect(request, "booked"), submitCall(ctx, run, Reserve, request, customerKey)
	case "charge":
		err = submitCall(ctx, run, Charge, request, customerKey)
	case "hold-and-finish":
		return commitEffect(request, "booked"), submitCall(ctx, run, Hold, request, customerKey)
	case "disable-cancel-then-charge":
		if err = run.DisableCancel(ctx); err == nil {
			err = submitCall(ctx, run, Charge, request, customerKey)
		}
	}
	if err == nil {
		err = run.ReportProgress(ctx, "submitted")
	}
	if err != nil {
		return nil, err
	}
	return commitEffect(request, "booked"), run.Sleep(ctx, "approval", time.Hour)
}

// awaitExistingHold waits for the hold that the booking submitter has submitted, and commits a fallback if that ends with an error.
func awaitExistingHold(ctx context.Context, request Request, submitter string) (ck.CommitFunc[string], error) {
	_, err := Hold.SubmitAndWait(ctx, node, Hold.String()+"/"+submitter, Request{submitter, "hold-and-finish"}, ck.WithOrderingKey("acme"))
	if err == nil || ctx.Err() != nil {
		return nil, err
	}
	return commitEffect(request, "fallback"), nil
}

func waitForProvider(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	return commitEffect(request, "confirmed"), run.Sleep(ctx, "provider", time.Hour)
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	Charge.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		return "", insertEffect(ctx, tx, request.Booking, "charge")
	})
	Hold.Handle(k, waitForProvider)
	Dock.Handle(k, waitForProvider)
	Reserve.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		_, err := Dock.RunChild(ctx, run, "dock", request)
		return commitEffect(request, "reserved"), err
	})
}
