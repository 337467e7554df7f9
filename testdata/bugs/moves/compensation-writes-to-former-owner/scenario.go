//go:build ignore

package main

import (
	"context"
	"errors"
	"net/url"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold     = newMethod("booking", "hold")
	Release  = newMethod("booking", "release")
	Order    = newMethod("payments", "order")
	Decline  = ck.NewSignal[string]("decline")
	GetState = ck.NewQuery[string, string]("booking", "state")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Order.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			if _, err := Hold.RunChild(ctx, run, "hold", request, ck.WithRoutingKey(request.Booking)); err != nil {
				return nil, err
			}
			if _, err := Decline.Wait(ctx, run, "decline"); err != nil {
				return nil, err
			}
			return nil, ck.Permanent(errors.New("the card was declined"))
		})
		Hold.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, hold ck.Result[Request, string]) error {
			_, err := Release.Call(ctx, tx, hold.Request, ck.WithSameInstanceAs(hold.CallID))
			return err
		})
		Release.OnResult(k, func(ctx context.Context, tx *ck.Tx, release ck.Result[Request, string]) error {
			if release.Err != nil {
				return insertEffect(ctx, tx, release.Request.Booking, release.Err.Error())
			}
			return insertEffect(ctx, tx, release.Request.Booking, "released by "+release.Response)
		})
		return
	}
	Hold.HandleTx(k, newEffectHandler("held"))
	Release.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		_, err := tx.ExecContext(ctx, "UPDATE effects SET effect = 'released' WHERE booking = ?", request.Booking)
		return k.Instance().Name, err
	})
	GetState.Handle(k, func(ctx context.Context, tx *ck.Tx, booking string) (state string, err error) {
		err = tx.QueryRowContext(ctx, "SELECT effect FROM effects WHERE booking = ?", booking).Scan(&state)
		return state, err
	})
}

func init() {
	handleRoute("/order", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		return Order.Submit(ctx, node, query.Get("booking"), Request{Booking: query.Get("booking")})
	})
	handleRoute("/state", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		return GetState.RunAt(ctx, node, query.Get("booking"), query.Get("booking"))
	})
	handleRoute("/insert", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		return true, node.ListKernels()[0].Update(ctx, func(ctx context.Context, tx *ck.Tx) error {
			return insertEffect(ctx, tx, query.Get("booking"), query.Get("effect"))
		})
	})
}
