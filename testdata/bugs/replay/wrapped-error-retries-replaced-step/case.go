package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var Charge = newMethod("payments", "charge")

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	var outageErr error
	if run.Info().Attempt == 1 {
		outageErr = errors.New("503 Service Unavailable")
	}
	request.Detail = "card"
	_, cardErr := ck.Do(ctx, run, "authorize", func(context.Context) (bool, error) { return true, ck.Permanent(outageErr) })
	if cardErr != nil {
		request.Detail = "account"
	}
	if _, err := Charge.RunChild(ctx, run, request.Detail, request); err != nil {
		return nil, err
	}
	_, err := ck.Do(ctx, run, "dock", func(context.Context) (bool, error) { return true, outageErr })
	if err != nil && isFlagSet("wrap") {
		err = errors.Join(cardErr, err)
	}
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	Charge.HandleTx(k, newEffectHandler(""))
}
