package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var Charge = newMethod("payments", "charge")

func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		Charge.HandleTx(k, newEffectHandler("charge"))
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if isFlagSet("outage") {
			return nil, ck.Permanent(errors.New("the provider is down"))
		}
		_, err := Charge.RunChild(ctx, run, "deposit", request)
		return commitEffect(request, "booked"), err
	})
}
