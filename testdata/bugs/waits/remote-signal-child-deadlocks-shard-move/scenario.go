//go:build ignore

package main

import (
	"context"
	"net/url"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge   = newMethod("payments", "charge")
	Approve  = newMethod("booking", "approve")
	Approval = ck.NewSignal[string]("approval")
)

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			_, err := Approval.Wait(ctx, run, "approval")
			return commitEffect(request, "charge"), err
		})
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		_, err := Charge.RunChild(ctx, run, "charge", request)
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
