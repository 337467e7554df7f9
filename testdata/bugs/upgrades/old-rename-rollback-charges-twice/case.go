package main

import (
	"context"
	"errors"
	"os"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Approval = ck.NewSignal[string]("approval")
	// isRenamed represents a second executable of 0579392, whose Do steps store no build.
	isRenamed = isFlagSet("renamed")
)

// handleBooking renames its first step without a declaration. A file in flags/ represents each outside charge.
func handleBooking(ctx context.Context, run *ck.Run, _ Request) (ck.CommitFunc[string], error) {
	name := "charge"
	if isRenamed {
		name = "charge-deposit"
	}
	if _, err := ck.Do(ctx, run, name, func(context.Context) (bool, error) {
		if !isRenamed && isFlagSet("outage") {
			return false, errors.New("503 Service Unavailable")
		}
		return true, os.WriteFile("flags/"+name, nil, 0o600)
	}); err != nil {
		return nil, err
	}
	if err := run.ReportProgress(ctx, "charged"); err != nil {
		return nil, err
	}
	_, err := Approval.Wait(ctx, run, "approval")
	return nil, err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	}
}
