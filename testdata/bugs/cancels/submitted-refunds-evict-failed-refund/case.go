package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Refund = newMethod("payments", "refund")

func init() {
	configureNode = func(config *ck.NodeConfig) {
		config.FailureRetentionBytes, config.Retention, config.IdempotencyKeyRetention = 256<<10, time.Second, time.Second
	}
	handleRoute("/fail-booking", failBooking)
	handleRoute("/submit-refund", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		return submitRefund(ctx, query.Get("booking"))
	})
	handleRoute("/refund-state", getRefundState)
}

// findKey returns a key with prefix, in the shards of the first or of the last one of three instances.
func findKey(prefix string, isOfFirstInstance bool) string {
	for index := 0; ; index++ {
		key := fmt.Sprint(prefix, "-", index)
		if shard := ck.GetShard(key); isOfFirstInstance && shard < ck.ShardCount/4 || !isOfFirstInstance && shard > 3*ck.ShardCount/4 {
			return key
		}
	}
}

func submitRefund(ctx context.Context, booking string) (ck.CallID, error) {
	key := findKey(booking, false)
	return Refund.Submit(ctx, node, key, Request{booking, strings.Repeat("x", 16<<10)}, ck.WithRoutingKey(key))
}

func failBooking(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
	key := findKey(query.Get("booking"), true)
	return Book.Submit(ctx, node, key, Request{Booking: query.Get("booking")}, ck.WithRoutingKey(key))
}

func getRefundState(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
	status, err := node.GetStatus(ctx, id)
	if errors.Is(err, ck.ErrExpired) {
		return "expired", nil
	}
	return status.State, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Refund.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			if request.Booking == "refused" {
				return "", ck.Permanent(errors.New("the provider refuses the refund"))
			}
			return "", insertEffect(ctx, tx, "accepted", "refund")
		})
		return
	}
	Book.Handle(k, func(context.Context, *ck.Run, Request) (ck.CommitFunc[string], error) {
		return nil, ck.Permanent(errors.New("the dock is closed"))
	})
	Book.OnAbort(k, func(ctx context.Context, _ *ck.AbortedRun, request Request) (ck.TxFunc, error) {
		id, err := submitRefund(ctx, request.Booking)
		return func(ctx context.Context, tx *ck.Tx) error { return insertEffect(ctx, tx, request.Booking, id.String()) }, err
	})
}
