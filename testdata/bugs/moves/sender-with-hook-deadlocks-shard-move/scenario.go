//go:build ignore

package main

import (
	"context"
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
		Charge.HandleTx(k, newEffectHandler("charge"))
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if err := run.ReportProgress(ctx, "waiting"); err != nil {
			return nil, err
		}
		_, err := Approval.Wait(ctx, run, "approval")
		return commitEffect(request, "booked"), err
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
	if os.Getenv("CONTROL") != "1" {
		Charge.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) error {
			return insertEffect(ctx, tx, result.Request.Booking, "paid")
		})
	}
}

func init() {
	configureDirectory := configureNode
	configureNode = func(config *ck.NodeConfig) {
		configureDirectory(config)
		config.RejectionTimeout, _ = time.ParseDuration(os.Getenv("REJECTION_TIMEOUT"))
	}
	handleRoute("/approve", func(ctx context.Context, query url.Values, id ck.CallID) (any, error) {
		booking := query.Get("booking")
		return Approve.Submit(ctx, node, "approve-"+booking, Request{booking, id.String()}, ck.WithRoutingKey(booking))
	})
	handleRoute("/state", func(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
		status, err := node.GetStatus(ctx, id)
		return status.State, err
	})
}
