package main

import (
	"context"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if request.Detail == "stuck" { // It represents an outside request that never returns.
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return commitEffect(request, "booked"), nil
	}, ck.WithConcurrencyLimit(1))
}

// init adds a route that submits a delayed call of another method.
func init() {
	remind := newMethod("booking", "remind")
	handleRoute("/remind", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		booking := query.Get("booking")
		return remind.Submit(ctx, node, "remind-"+booking, Request{Booking: booking}, ck.WithRoutingKey(booking), ck.WithDelay(time.Hour))
	})
}
