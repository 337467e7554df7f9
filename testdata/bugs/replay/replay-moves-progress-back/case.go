package main

import (
	"context"
	"net/url"
	"slices"

	ck "github.com/gulmarfreight/callkernel"
)

var Reserve = newMethod("payments", "reserve")

func init() {
	handleRoute("/watch", func(ctx context.Context, _ url.Values, id ck.CallID) (any, error) {
		var texts []string
		for status, err := range node.WatchStatus(ctx, id) {
			if err != nil {
				return nil, err
			}
			texts = append(texts, status.Progress)
		}
		return slices.Compact(texts), nil
	})
}

// handleBooking starts its children in parallel, and reports each wait.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (_ ck.CommitFunc[string], err error) {
	names := []string{"truck", "dock", "driver"}
	children := make([]*ck.Child[string], len(names))
	for index, name := range names {
		if children[index], err = Reserve.CallChild(ctx, run, name, Request{request.Booking, name}); err != nil {
			return nil, err
		}
	}
	for index, child := range children {
		if err := run.ReportProgress(ctx, "awaiting "+names[index]); err != nil {
			return nil, err
		}
		if _, err := child.Wait(ctx); err != nil {
			return nil, err
		}
	}
	if err = run.ReportProgress(ctx, "awaiting approval"); err == nil {
		_, err = ck.NewSignal[string]("approval").Wait(ctx, run, "approval")
	}
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	} else {
		Reserve.HandleTx(k, newEffectHandler("reserve:"))
	}
}
