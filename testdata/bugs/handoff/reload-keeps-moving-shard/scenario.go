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
		// request.Detail is the duration of the charge.
		Charge.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
			duration, err := time.ParseDuration(request.Detail)
			time.Sleep(duration)
			return commitEffect(request, "charge"), err
		})
		return
	}
	Book.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		if _, err := Charge.Call(ctx, tx, request); err != nil {
			return "", err
		}
		return "unpaid", insertEffect(ctx, tx, request.Booking, "unpaid")
	})
	Charge.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) error {
		_, err := tx.ExecContext(ctx, "UPDATE effects SET effect = 'paid' WHERE booking = ?", result.Request.Booking)
		return err
	})
}

func init() {
	handleRoute("/book", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		booking := query.Get("booking")
		return Book.Submit(ctx, node, booking, Request{booking, query.Get("detail")}, ck.WithRoutingKey(booking))
	})
}
