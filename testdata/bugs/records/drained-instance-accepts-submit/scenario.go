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
	if *service == "payments" {
		Charge.HandleTx(k, newEffectHandler("charge"))
	}
}

func submitCharge(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	key := query.Get("key")
	return Charge.Submit(ctx, node, key, Request{Booking: key}, ck.WithDelay(8*time.Second))
}

func init() {
	handleRoute("/charge", submitCharge)
	handleRoute("/shard", func(_ context.Context, query url.Values, _ ck.CallID) (any, error) {
		return ck.GetShard(query.Get("key")), nil
	})
}
