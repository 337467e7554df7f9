package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Approval = ck.NewSignal[string]("approval")

// handleBooking waits for an approval with a context whose timeout is request.Detail.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	timeout, err := time.ParseDuration(request.Detail)
	if err != nil {
		return nil, ck.Permanent(err)
	}
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err = Approval.Wait(waitCtx, run, "approval"); errors.Is(err, context.DeadlineExceeded) {
		return commitEffect(request, "not approved in time"), nil
	}
	return commitEffect(request, "approved"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	}
}
