//go:build ignore

package main

import (
	"context"
	"net/url"

	ck "github.com/gulmarfreight/callkernel"
)

var Approval = ck.NewSignal[string]("approval")

// A request whose Detail is a call id approves that call. Any other request waits for its approval.
func registerHandlers(k *ck.Kernel) {
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if request.Detail != "" {
			id, err := ck.ParseCallID(request.Detail)
			return func(ctx context.Context, tx *ck.Tx) (string, error) {
				return "sent", Approval.Send(ctx, tx, id, "approved")
			}, err
		}
		err := run.ReportProgress(ctx, "waiting")
		if err == nil {
			_, err = Approval.Wait(ctx, run, "customs")
		}
		return commitEffect(request, "booked"), err
	})
}

func init() {
	handleRoute("/approve", func(ctx context.Context, query url.Values, id ck.CallID) (any, error) {
		booking := query.Get("booking")
		return Book.Submit(ctx, node, "approve-"+booking, Request{booking, id.String()}, ck.WithRoutingKey(booking))
	})
}
