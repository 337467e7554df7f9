//go:build ignore

package main

import (
	"context"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

const holdDuration = 15 * time.Second

var (
	Confirm = newMethod("booking", "confirm")
	Expiry  = ck.NewTimer[string]("expiry")
)

func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	Book.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		if _, err := Expiry.Set(ctx, tx, holdDuration, request.Booking, ck.WithUniqueKey(request.Booking)); err != nil {
			return "", err
		}
		return "held", insertEffect(ctx, tx, request.Booking, "held")
	})
	Expiry.OnFire(k, func(ctx context.Context, tx *ck.Tx, _ ck.TimerID, booking string) error {
		_, err := tx.ExecContext(ctx, "UPDATE effects SET effect = 'expired' WHERE booking = ? AND effect = 'held'", booking)
		return err
	})
	Confirm.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (state string, err error) {
		if _, err := Expiry.CancelByKey(ctx, tx, request.Booking); err != nil {
			return "", err
		}
		const statement = "UPDATE effects SET effect = iif(effect = 'held', 'confirmed', effect) WHERE booking = ? RETURNING effect"
		err = tx.QueryRowContext(ctx, statement, request.Booking).Scan(&state)
		return state, err
	})
}

func init() {
	handleRoute("/confirm", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		booking := query.Get("booking")
		return Confirm.Submit(ctx, node, "confirm-"+booking, Request{Booking: booking}, ck.WithRoutingKey(booking))
	})
	handleRoute("/wait-for-confirmation", func(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
		return Confirm.WaitAt(ctx, node, id)
	})
	handleRoute("/insert", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		return true, node.ListKernels()[0].Update(ctx, func(ctx context.Context, tx *ck.Tx) error {
			return insertEffect(ctx, tx, query.Get("booking"), query.Get("effect"))
		})
	})
}
