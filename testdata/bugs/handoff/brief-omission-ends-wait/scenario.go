//go:build ignore

package main

import (
	"context"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Charge = newMethod("payments", "charge")

func registerHandlers(k *ck.Kernel) {
	if *service != "payments" {
		return
	}
	Charge.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		for !isFlagSet("card-authorized") && ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
		return commitEffect(request, "charge"), ctx.Err()
	})
}

func init() {
	handleRoute("/charge", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		id, err := Charge.Submit(ctx, node, query.Get("booking"), Request{Booking: query.Get("booking")})
		if err != nil {
			return nil, err
		}
		return Charge.WaitAt(ctx, node, id)
	})
}
