//go:build ignore

package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Approve  = newMethod("booking", "approve")
	Charge   = newMethod("payments", "charge")
	Approval = ck.NewSignal[string]("approval")
	Expiry   = ck.NewTimer[string]("expiry")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, newEffectHandler("charge"))
		return
	}
	// Book sets a timer, waits for its approval, and then cancels the timer. The control has no timer.
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if os.Getenv("CONTROL") != "1" {
			if _, err := ck.Do(ctx, run, "hold", func(ctx context.Context) (bool, error) {
				return true, k.Update(ctx, func(ctx context.Context, tx *ck.Tx) error {
					_, err := Expiry.Set(ctx, tx, time.Hour, request.Booking, ck.WithUniqueKey(request.Booking))
					return err
				})
			}); err != nil {
				return nil, err
			}
		}
		if err := run.ReportProgress(ctx, "waiting"); err != nil {
			return nil, err
		}
		_, err := Approval.Wait(ctx, run, "approval")
		return func(ctx context.Context, tx *ck.Tx) (string, error) {
			if _, err := Expiry.CancelByKey(ctx, tx, request.Booking); err != nil {
				return "", err
			}
			return "booked", insertEffect(ctx, tx, request.Booking, "booked")
		}, err
	})
	Expiry.OnFire(k, func(ctx context.Context, tx *ck.Tx, _ ck.TimerID, booking string) error {
		return insertEffect(ctx, tx, booking, "expired")
	})
	// Approve signals the booking whose call id is request.Detail, and charges its deposit.
	Approve.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		id, err := ck.ParseCallID(request.Detail)
		if err != nil {
			return "", err
		}
		if err := Approval.Send(ctx, tx, id, "approved"); err != nil {
			return "", err
		}
		_, err = Charge.Call(ctx, tx, request)
		return "approved", err
	})
	Charge.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) error {
		return insertEffect(ctx, tx, result.Request.Booking, "paid")
	})
}

// getKeyInShardZero extends prefix to an idempotency key whose owner stays booking-1, so that Submit never waits for the new owner.
func getKeyInShardZero(prefix string) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, "-", index); ck.GetShard(key) == 0 {
			return key
		}
	}
}

func init() {
	configureDirectory := configureNode
	configureNode = func(config *ck.NodeConfig) {
		configureDirectory(config)
		config.RejectionTimeout, _ = time.ParseDuration(os.Getenv("REJECTION_TIMEOUT"))
	}
	handleRoute("/book", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		booking := query.Get("booking")
		return Book.Submit(ctx, node, getKeyInShardZero(booking), Request{Booking: booking}, ck.WithRoutingKey("depot-1"))
	})
	handleRoute("/approve", func(ctx context.Context, query url.Values, id ck.CallID) (any, error) {
		booking := query.Get("booking")
		return Approve.Submit(ctx, node, getKeyInShardZero("approve-"+booking), Request{booking, id.String()}, ck.WithRoutingKey("depot-1"))
	})
	handleRoute("/state", func(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
		status, err := node.GetStatus(ctx, id)
		return map[string]any{"state": status.State, "progress": status.Progress, "code": ck.GetCode(status.Err)}, err
	})
}
