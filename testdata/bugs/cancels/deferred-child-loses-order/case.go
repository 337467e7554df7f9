package main

import (
	"context"
	"errors"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var Post = newMethod("payments", "post")

// handleBooking makes two children with one ordering key, and notifies the customer if the first one is slow.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	var children []*ck.Child[string]
	for _, name := range []string{"deposit", "withdraw"} {
		child, err := Post.CallChild(ctx, run, name, Request{request.Booking, name}, ck.WithOrderingKey("account-1"))
		if err != nil {
			return nil, err
		}
		children = append(children, child)
	}
	cases := []ck.Case{ck.After(time.Second)}
	if !isFlagSet("select-omits-child") {
		cases = append(cases, children[0])
	}
	index, err := run.Select(ctx, "timeout-or-deposit", cases...)
	if err == nil && index == 0 {
		_, err = ck.Do(ctx, run, "notify-customer", func(context.Context) (bool, error) { return true, nil })
	}
	if err != nil {
		return nil, err
	}
	if _, err := ck.Do(ctx, run, "dock", func(context.Context) (bool, error) {
		if isFlagSet("outage") {
			return false, ck.Permanent(errors.New("the dock service is unavailable"))
		}
		return true, nil
	}); err != nil {
		return nil, err
	}
	for _, child := range children {
		if _, err := child.Wait(ctx); err != nil {
			return nil, err
		}
	}
	return commitEffect(request, "booked"), nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	Post.Handle(k, func(ctx context.Context, _ *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if isFlagSet("outage") {
			<-ctx.Done()
		}
		return commitEffect(request, request.Detail), ctx.Err()
	})
}
