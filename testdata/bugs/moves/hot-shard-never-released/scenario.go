//go:build ignore

package main

import (
	"context"
	"fmt"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

const (
	quoteDuration = 2 * time.Second
	batchInterval = 100 * time.Millisecond
)

var (
	Quote  = newMethod("booking", "quote")
	Charge = newMethod("payments", "charge")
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
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if err := run.ReportProgress(ctx, "charging"); err != nil {
			return nil, err
		}
		_, err := Charge.RunChild(ctx, run, "charge", request)
		return commitEffect(request, "booked"), err
	})
	// Quote represents a request to an outside system. It makes no call and waits for no signal.
	Quote.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		time.Sleep(quoteDuration)
		return commitEffect(request, "quoted"), nil
	})
}

func sendQuotes(k *ck.Kernel, batchSize int) {
	for range time.Tick(batchInterval) {
		k.Update(context.Background(), func(ctx context.Context, tx *ck.Tx) error {
			for range batchSize {
				if _, err := Quote.Call(ctx, tx, Request{Booking: "depot-1"}, ck.WithRoutingKey("depot-1")); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

func init() {
	handleRoute("/start-quotes", func(_ context.Context, query url.Values, _ ck.CallID) (any, error) {
		var batchSize int
		_, err := fmt.Sscan(query.Get("batch_size"), &batchSize)
		go sendQuotes(node.ListKernels()[0], batchSize)
		return true, err
	})
}
