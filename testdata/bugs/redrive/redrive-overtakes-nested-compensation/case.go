package main

import (
	"context"
	"errors"
	"os"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	HoldTruck    = newMethod("payments", "hold-truck")
	ReleaseTruck = newMethod("payments", "release-truck")
	NotifyDriver = newMethod("payments", "notify-driver")
)

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := HoldTruck.RunChild(ctx, run, "hold", request)
	if err == nil && isFlagSet("dock-refusal") {
		err = ck.Permanent(errors.New("no dock is free"))
	}
	return commitEffect(request, "booked"), err
}

// newCallingHook returns a hook that calls method with the request of the finished call.
func newCallingHook(method *ck.Method[Request, string]) func(context.Context, *ck.Tx, ck.Result[Request, string]) error {
	return func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) error {
		_, err := method.Call(ctx, tx, result.Request)
		return err
	}
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		if os.Getenv("CONTROL") == "1" {
			HoldTruck.OnCompensate(k, newCallingHook(ReleaseTruck))
		} else { // The compensation has two calls in sequence.
			HoldTruck.OnCompensate(k, newCallingHook(NotifyDriver))
			NotifyDriver.OnResult(k, newCallingHook(ReleaseTruck))
		}
		return
	}
	HoldTruck.HandleTx(k, newEffectHandler("hold"))
	NotifyDriver.HandleTx(k, func(context.Context, *ck.Tx, Request) (string, error) { return "", nil })
	ReleaseTruck.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		if isFlagSet("release-outage") {
			return "", errors.New("the truck system is unavailable")
		}
		return newEffectHandler("release")(ctx, tx, request)
	})
}
