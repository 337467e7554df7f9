//go:build ignore

package main

import (
	"context"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

const approvalDelay = 2 * time.Second

var Approval = ck.NewSignal[string]("approval")

// A request whose Detail is a call id approves that call. Any other request waits for its approval.
func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if request.Detail != "" {
			id, err := ck.ParseCallID(request.Detail)
			return func(ctx context.Context, tx *ck.Tx) (string, error) {
				return "sent", Approval.Send(ctx, tx, id, "approved")
			}, err
		}
		_, err := Approval.Wait(ctx, run, "customs")
		return commitEffect(request, "booked"), err
	})
}

func init() {
	handleRoute("/book-depot", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		booking, depot := query.Get("booking"), ck.WithRoutingKey("depot-1")
		id, err := Book.Submit(ctx, node, booking, Request{Booking: booking}, depot)
		if err == nil {
			time.AfterFunc(approvalDelay, func() { Book.Submit(context.Background(), node, "approve-"+booking, Request{booking, id.String()}, depot) })
		}
		return id, err
	})
}
