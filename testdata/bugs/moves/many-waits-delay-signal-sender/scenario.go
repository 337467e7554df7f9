//go:build ignore

package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Approve  = newMethod("booking", "approve")
	Approval = ck.NewSignal[string]("approval")

	startedBookings sync.Map
	startedCount    atomic.Int64
)

func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if err := run.ReportProgress(ctx, "waiting"); err != nil {
			return nil, err
		}
		if _, hasStarted := startedBookings.LoadOrStore(request.Booking, true); !hasStarted {
			startedCount.Add(1)
		}
		_, err := Approval.Wait(ctx, run, "approval")
		return commitEffect(request, "booked"), err
	})
	// Approve signals the booking whose call id is request.Detail.
	Approve.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		id, err := ck.ParseCallID(request.Detail)
		if err != nil {
			return "", err
		}
		return "approved", Approval.Send(ctx, tx, id, "approved")
	})
}

func init() {
	configureDirectory := configureNode
	configureNode = func(config *ck.NodeConfig) {
		configureDirectory(config)
		config.RejectionTimeout, _ = time.ParseDuration(os.Getenv("REJECTION_TIMEOUT"))
	}
	handleRoute("/book-many", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		var bookingCount int
		if _, err := fmt.Sscan(query.Get("count"), &bookingCount); err != nil {
			return nil, err
		}
		var lastID ck.CallID
		err := node.ListKernels()[0].Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
			for index := 0; index < bookingCount && err == nil; index++ {
				booking := fmt.Sprint("bulk-", index)
				lastID, err = Book.Call(ctx, tx, Request{Booking: booking}, ck.WithRoutingKey(booking))
			}
			return err
		})
		return lastID, err
	})
	handleRoute("/started", func(context.Context, url.Values, ck.CallID) (any, error) { return startedCount.Load(), nil })
	handleRoute("/approve", func(ctx context.Context, query url.Values, id ck.CallID) (any, error) {
		booking := query.Get("booking")
		return Approve.Submit(ctx, node, "approve-"+booking, Request{booking, id.String()}, ck.WithRoutingKey(booking))
	})
	handleRoute("/state", func(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
		status, err := node.GetStatus(ctx, id)
		return status.State, err
	})
}
