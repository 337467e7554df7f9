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
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.Handle(k, func(_ context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
			time.Sleep(500 * time.Millisecond)
			return commitEffect(request, "charge"), nil
		})
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if err := run.ReportProgress(ctx, "waiting"); err != nil {
			return nil, err
		}
		_, err := Approval.Wait(ctx, run, "approval")
		return commitEffect(request, "booked"), err
	})
	// Approve charges the deposit, and signals the booking whose call id is request.Detail through the Node. The control charges nothing.
	Approve.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		id, err := ck.ParseCallID(request.Detail)
		if err == nil && os.Getenv("CONTROL") != "1" {
			_, err = Charge.RunChild(ctx, run, "charge", request)
		}
		if err != nil {
			return nil, err
		}
		return commitEffect(request, "approved"), Approval.Submit(ctx, node, id, "approval", "approved")
	})
}

// getKeyInLastShard extends prefix to an idempotency key whose owner stays booking-3, so that Submit never waits for the new owner.
func getKeyInLastShard(prefix string) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, "-", index); ck.GetShard(key) == 1023 {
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
		return Book.Submit(ctx, node, getKeyInLastShard(booking), Request{Booking: booking}, ck.WithRoutingKey("depot-1"))
	})
	handleRoute("/approve", func(ctx context.Context, query url.Values, id ck.CallID) (any, error) {
		booking := query.Get("booking")
		return Approve.Submit(ctx, node, getKeyInLastShard("approve-"+booking), Request{booking, id.String()}, ck.WithRoutingKey("depot-1"))
	})
	handleRoute("/state", func(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
		status, err := node.GetStatus(ctx, id)
		return map[string]any{"state": status.State, "progress": status.Progress, "code": ck.GetCode(status.Err)}, err
	})
}
