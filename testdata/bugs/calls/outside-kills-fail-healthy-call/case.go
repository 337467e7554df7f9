package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

func handleBooking(ctx context.Context, _ *ck.Run, _ Request) (ck.CommitFunc[string], error) {
	err := os.WriteFile(fmt.Sprint("flags/attempt-", os.Getpid()), nil, 0o600)
	for isFlagSet("slow") && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	return nil, errors.Join(err, ctx.Err())
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	}
}
