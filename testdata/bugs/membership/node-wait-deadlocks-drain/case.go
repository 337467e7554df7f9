package main

import (
	"context"
	"fmt"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var HoldTruck = newMethod("booking", "hold-truck")

func findKey(shard int) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint("truck-", index); ck.GetShard(key) == shard {
			return key
		}
	}
}

func registerHandlers(k *ck.Kernel) {
	Book.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		for !isFlagSet("card-authorized") && ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
		idempotencyKey := findKey(1022)
		if isFlagSet("control") { // The draining instance stores the call itself.
			idempotencyKey = findKey(1)
		}
		_, err := HoldTruck.SubmitAndWait(ctx, node, idempotencyKey, request, ck.WithRoutingKey(request.Booking))
		return commitEffect(request, "booked"), err
	})
	HoldTruck.HandleTx(k, newEffectHandler("held"))
}

func init() {
	// booking-3 makes the call, and booking-1 runs it.
	handleRoute("/book", func(ctx context.Context, _ url.Values, _ ck.CallID) (any, error) {
		return Book.Submit(ctx, node, findKey(1023), Request{Booking: "b1"}, ck.WithRoutingKey("b1"))
	})
}
