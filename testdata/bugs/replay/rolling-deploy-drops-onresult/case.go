package main

import (
	"context"
	"net/url"

	ck "github.com/gulmarfreight/callkernel"
)

var Charge = newMethod("payments", "charge")

// Release 2 of booking adds the route /pay, which calls the existing method payments.charge, and that method's OnResult hook.
func init() {
	if release == "2" {
		handleRoute("/pay", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
			booking := query.Get("booking")
			return Charge.SubmitAndWait(ctx, node, booking, Request{Booking: booking}, ck.WithRoutingKey(booking))
		})
	}
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, newEffectHandler("charge"))
	} else if release == "2" {
		Charge.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) error {
			return insertEffect(ctx, tx, result.Request.Booking, "paid")
		})
	}
}

func init() {
	configureNode = func(config *ck.NodeConfig) {
		if *service != "payments" && release == "2" {
			config.ResultHooks = []ck.AnyMethod{Charge}
		}
	}
}
