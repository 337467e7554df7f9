package main

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Quote        = newMethod("payments", "quote")
	workingCount atomic.Int64
)

// handleBooking waits for a quote for at most the duration in request.Detail, and then works for 200 ms. Its response is
// the number of attempts that were working when it began.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	timeout, err := time.ParseDuration(request.Detail)
	if err != nil {
		return nil, ck.Permanent(err)
	}
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := Quote.RunChild(waitCtx, run, "quote", request); err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return nil, err
	}
	count, err := ck.Do(ctx, run, "reserve", func(context.Context) (int64, error) {
		count := workingCount.Add(1)
		defer workingCount.Add(-1)
		time.Sleep(200 * time.Millisecond)
		return count, nil
	})
	return commitEffect(request, strconv.FormatInt(count, 10)), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking, ck.WithConcurrencyLimit(2))
		return
	}
	Quote.Handle(k, func(ctx context.Context, run *ck.Run, _ Request) (ck.CommitFunc[string], error) {
		return nil, run.Sleep(ctx, "latency", 3*time.Second)
	})
}
