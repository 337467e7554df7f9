//go:build ignore

package main

import (
	"context"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

const approvalDelay = 2 * time.Second

var (
	ClearCustoms = newMethod("booking", "clear-customs")
	Approval     = ck.NewSignal[string]("approval")
)

func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		_, err := ClearCustoms.RunChild(ctx, run, "customs", request, ck.WithRoutingKey(request.Detail))
		return commitEffect(request, "booked"), err
	})
	ClearCustoms.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if isFlagSet("control") {
			return commitEffect(request, "cleared"), run.Sleep(ctx, "customs", approvalDelay)
		}
		// The timer represents the webhook of an outside system.
		id := run.Info().CallID
		time.AfterFunc(approvalDelay, func() { Approval.Submit(context.Background(), node, id, "approved", "approved") })
		_, err := Approval.Wait(ctx, run, "customs")
		return commitEffect(request, "cleared"), err
	})
}

func init() {
	handleRoute("/book", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		booking, depot := query.Get("booking"), query.Get("depot")
		return Book.Submit(ctx, node, booking, Request{booking, depot}, ck.WithRoutingKey(depot))
	})
}
