package main

import (
	"context"

	ck "github.com/gulmarfreight/callkernel"
)

func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if request.Detail == "stuck" { // It represents an outside request that never returns.
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return commitEffect(request, "booked"), nil
	}, ck.WithConcurrencyLimit(1))
}
