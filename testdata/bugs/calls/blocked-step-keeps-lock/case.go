package main

import (
	"context"
	"sync"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var providerMutex sync.Mutex

func handleBooking(ctx context.Context, run *ck.Run, request Request) (_ ck.CommitFunc[string], err error) {
	providerMutex.Lock()
	defer providerMutex.Unlock()
	chargeCard := func() {
		_, err = ck.Do(ctx, run, "card", func(ctx context.Context) (bool, error) {
			if run.Info().Attempt == 1 {
				<-ctx.Done()
			}
			return true, ctx.Err()
		})
	}
	if request.Detail == "goroutine" {
		var group sync.WaitGroup
		group.Go(chargeCard)
		group.Wait()
	} else {
		chargeCard()
	}
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking, ck.WithAttemptTimeout(2*time.Second))
	}
}
