package main

import (
	"context"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold    = newMethod("payments", "hold")
	Release = newMethod("payments", "release")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Hold.HandleTx(k, newEffectHandler("held"))
		Release.HandleTx(k, newEffectHandler("released"))
	}
}

func commitCall(ctx context.Context, method *ck.Method[Request, string], options ...ck.CallOption) (id ck.CallID, err error) {
	err = node.ListKernels()[0].Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
		id, err = method.Call(ctx, tx, Request{Booking: "b1"}, options...)
		return err
	})
	return id, err
}

func init() {
	configureDirectory := configureNode
	configureNode = func(config *ck.NodeConfig) {
		configureDirectory(config)
		config.RejectionTimeout = 10 * time.Second
	}
	handleRoute("/hold", func(ctx context.Context, _ url.Values, _ ck.CallID) (any, error) {
		return commitCall(ctx, Hold, ck.WithRoutingKey("b1"))
	})
	handleRoute("/release", func(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
		return commitCall(ctx, Release, ck.WithSameInstanceAs(id), ck.WithDelay(3*time.Second))
	})
	handleRoute("/state", func(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
		status, err := node.GetStatus(ctx, id)
		return status.State, err
	})
}
