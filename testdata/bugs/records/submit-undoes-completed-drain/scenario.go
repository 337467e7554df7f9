//go:build ignore

package main

import (
	"context"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var CountBookings = ck.NewQuery[string, int]("booking", "count")

func registerHandlers(k *ck.Kernel) {
	Book.HandleTx(k, newEffectHandler("booked"))
	CountBookings.Handle(k, func(ctx context.Context, tx *ck.Tx, booking string) (rowCount int, err error) {
		err = tx.QueryRowContext(ctx, "SELECT count(*) FROM effects WHERE booking = ?", booking).Scan(&rowCount)
		return rowCount, err
	})
}

func submitAndWait(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	booking := query.Get("booking")
	return Book.SubmitAndWait(ctx, node, booking, Request{Booking: booking}, ck.WithRoutingKey(booking))
}

// copyRow inserts a row of a removed instance into the instance that has this node's name.
func copyRow(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
	for _, k := range node.ListKernels() {
		if k.Instance().Name == query.Get("instance") {
			return true, k.Update(ctx, func(ctx context.Context, tx *ck.Tx) error {
				return insertEffect(ctx, tx, query.Get("booking"), "booked")
			})
		}
	}
	return false, nil
}

func init() {
	handleRoute("/book", submitAndWait)
	handleRoute("/copy", copyRow)
	handleRoute("/count", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		return CountBookings.RunAt(ctx, node, query.Get("booking"), query.Get("booking"))
	})
	handleRoute("/shard", func(_ context.Context, query url.Values, _ ck.CallID) (any, error) {
		return ck.GetShard(query.Get("key")), nil
	})
}
