package main

import (
	"context"
	"errors"
	"strconv"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Dispatch = newMethod("payments", "dispatch")

// handleBooking starts the dispatch, and fails 1 second later while the dock refuses.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	dispatch, err := Dispatch.CallChild(ctx, run, "dispatch", request)
	if err != nil {
		return nil, err
	}
	if time.Sleep(time.Second); isFlagSet("dock-refusal") {
		return nil, ck.Permanent(errors.New("no dock is free"))
	}
	response, err := dispatch.Wait(ctx)
	return commitEffect(request, response), err
}

// handleDispatch sleeps until the Unix time in request.Detail.
func handleDispatch(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	pickupSeconds, err := strconv.ParseInt(request.Detail, 10, 64)
	if err != nil {
		return nil, ck.Permanent(err)
	}
	pickupTime := time.Unix(pickupSeconds, 0)
	err = run.Sleep(ctx, "pickup", pickupTime.Sub(run.Now()))
	return commitEffect(request, "early by "+max(pickupTime.Sub(run.Now()), 0).Round(time.Second).String()), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	} else {
		Dispatch.Handle(k, handleDispatch)
	}
}
