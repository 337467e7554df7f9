//go:build ignore

package main

import (
	"context"
	"net/url"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Approve  = newMethod("booking", "approve")
	Approval = ck.NewSignal[string]("approval")
)

func registerHandlers(k *ck.Kernel) {
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		err := run.ReportProgress(ctx, "waiting")
		if err == nil {
			_, err = Approval.Wait(ctx, run, "customs")
		}
		return commitEffect(request, "booked"), err
	})
	Approve.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		id, err := ck.ParseCallID(request.Detail)
		if err != nil {
			return "", err
		}
		return "sent", Approval.Send(ctx, tx, id, "approved")
	})
}

func init() {
	handleRoute("/approve", func(ctx context.Context, query url.Values, id ck.CallID) (any, error) {
		booking := query.Get("booking")
		return Approve.Submit(ctx, node, "approve-"+booking, Request{booking, id.String()}, ck.WithRoutingKey(booking))
	})
}
