package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold    = newMethod("payments", "hold")
	Release = newMethod("payments", "release")
	Charge  = newMethod("payments", "charge")
	Insure  = newMethod("payments", "insure")
	Invoice = newMethod("payments", "invoice")
	Dock    = newMethod("payments", "dock")
	Pay     = newMethod("booking", "pay")

	errOutage = ck.NewError("provider_down", "the provider is down")
)

// payDeposit holds space, and then makes two independent calls. It returns the errors of both.
func payDeposit(ctx context.Context, run *ck.Run, request Request) error {
	if _, err := Hold.RunChild(ctx, run, "hold", request); err != nil {
		return err
	}
	_, insureErr := Insure.RunChild(ctx, run, "insure", request)
	_, chargeErr := Charge.RunChild(ctx, run, "charge", request)
	return errors.Join(insureErr, chargeErr)
}

// runBooking pays by card. An outage fails the booking, for a later re-drive. Any other error selects the invoice.
// request.Detail selects how it waits for the payment.
func runBooking(ctx context.Context, k *ck.Kernel, run *ck.Run, request Request) error {
	if request.Detail == "optional" {
		if _, err := Invoice.RunChild(ctx, run, "invoice", request); err != nil {
			return err
		}
		_, _ = Pay.RunChild(ctx, run, "pay", request)
		_, err := Dock.RunChild(ctx, run, "dock", request)
		return err
	}
	var options []ck.CallOption
	if request.Detail == "timeout" {
		options = append(options, ck.WithTimeout(3*time.Second))
	}
	payment, err := Pay.CallChild(ctx, run, "pay", request, options...)
	if err != nil {
		return err
	}
	var dockErr error
	switch request.Detail {
	case "concurrent":
		_, dockErr = Dock.RunChild(ctx, run, "dock", request)
		_, err = payment.Wait(ctx)
	case "by-id":
		_, err = Pay.Wait(ctx, k, payment.ID())
	case "goroutine":
		result := make(chan error)
		go func() { _, err := Pay.Wait(ctx, k, payment.ID()); result <- err }()
		err = <-result
	case "step":
		_, err = ck.Do(ctx, run, "wait", func(ctx context.Context) (string, error) {
			response, err := Pay.Wait(ctx, k, payment.ID())
			return response, ck.Permanent(err)
		})
	default:
		_, err = payment.Wait(ctx)
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, errOutage) {
		_, err = Invoice.RunChild(ctx, run, "invoice", request)
	}
	if err = errors.Join(err, dockErr); errors.Is(err, errOutage) {
		return ck.Permanent(err)
	}
	return err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		for name, method := range map[string]*ck.Method[Request, string]{
			"hold": Hold, "release": Release, "charge": Charge, "insure": Insure, "invoice": Invoice, "dock": Dock,
		} {
			method.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
				if isFlagSet("outage-" + name) {
					return "", ck.Permanent(errOutage)
				}
				if isFlagSet("retry-" + name) {
					return "", errOutage
				}
				return name, insertEffect(ctx, tx, request.Booking, name)
			})
		}
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		return commitEffect(request, "booked"), runBooking(ctx, k, run, request)
	})
	Pay.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		return commitEffect(request, "paid"), payDeposit(ctx, run, request)
	})
	Hold.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
		_, err := Release.Call(ctx, tx, child.Request)
		return err
	})
}
