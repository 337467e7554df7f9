//go:build ignore

package main

import (
	"context"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge   = newMethod("payments", "charge")
	GetState = ck.NewQuery[string, string]("booking", "state")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
			for !isFlagSet("card-authorized") && ctx.Err() == nil {
				time.Sleep(20 * time.Millisecond)
			}
			return commitEffect(request, "charge"), ctx.Err()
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
	GetState.Handle(k, func(ctx context.Context, tx *ck.Tx, booking string) (state string, err error) {
		err = tx.QueryRowContext(ctx, "SELECT effect FROM effects WHERE booking = ?", booking).Scan(&state)
		return state, err
	})
}

func init() {
	handleRoute("/state", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		return GetState.RunAt(ctx, node, query.Get("booking"), query.Get("booking"))
	})
	handleRoute("/insert", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		return true, node.ListKernels()[0].Update(ctx, func(ctx context.Context, tx *ck.Tx) error {
			return insertEffect(ctx, tx, query.Get("booking"), query.Get("effect"))
		})
	})
}
