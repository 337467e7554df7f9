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
	Quote    = newMethod("payments", "quote")
	Approval = ck.NewSignal[string]("approval")
	Reminder = ck.NewTimer[string]("reminder")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Quote.HandleTx(k, newEffectHandler("quote"))
		return
	}
	// Book waits for its approval, and then cancels the call of a quote through the Node. The control cancels nothing.
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if err := run.ReportProgress(ctx, "waiting"); err != nil {
			return nil, err
		}
		if _, err := Approval.Wait(ctx, run, "approval"); err != nil {
			return nil, err
		}
		if _, err := ck.Do(ctx, run, "cancel-quote", func(ctx context.Context) (bool, error) {
			id, err := ck.ParseCallID(request.Detail)
			if err == nil && os.Getenv("CONTROL") != "1" {
				_, err = node.Cancel(ctx, id)
			}
			return true, err
		}); err != nil {
			return nil, err
		}
		return commitEffect(request, "booked"), nil
	})
	// Approve signals the booking whose call id is request.Detail, and sets a timer of 1 s.
	Approve.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		id, err := ck.ParseCallID(request.Detail)
		if err != nil {
			return "", err
		}
		if err := Approval.Send(ctx, tx, id, "approved"); err != nil {
			return "", err
		}
		_, err = Reminder.Set(ctx, tx, time.Second, request.Booking)
		return "approved", err
	})
	Reminder.OnFire(k, func(ctx context.Context, tx *ck.Tx, _ ck.TimerID, booking string) error {
		return insertEffect(ctx, tx, booking, "reminded")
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
		quoteID, err := Quote.Submit(ctx, node, getKeyInShardZero("quote-"+booking), Request{Booking: booking})
		if err != nil {
			return nil, err
		}
		return Book.Submit(ctx, node, getKeyInShardZero(booking), Request{booking, quoteID.String()}, ck.WithRoutingKey("depot-1"))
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
