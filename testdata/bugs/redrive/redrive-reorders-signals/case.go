package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	ReserveDock = newMethod("payments", "reserve-dock")
	Address     = ck.NewSignal[string]("address")
)

// handleBooking receives the pickup address and then the delivery address. Each wait has a timeout, after which it waits again.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	var addresses []string
	for waitIndex := 0; len(addresses) < 2; waitIndex++ {
		var address string
		name := fmt.Sprint("wait-", waitIndex)
		if err := run.ReportProgress(ctx, name); err != nil {
			return nil, err
		}
		index, err := run.Select(ctx, name, Address.Receive(&address), ck.After(3*time.Second))
		if err != nil {
			return nil, err
		}
		if index != 0 {
			continue
		}
		addresses = append(addresses, address)
		if _, err := ReserveDock.RunChild(ctx, run, fmt.Sprint("dock-", len(addresses)), Request{request.Booking, address}); err != nil {
			return nil, err
		}
	}
	return commitEffect(request, strings.Join(addresses, " -> ")), nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	ReserveDock.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if err := run.Sleep(ctx, "latency", 2*time.Second); err != nil {
			return nil, err
		}
		if isFlagSet("dock-refusal") {
			return nil, ck.Permanent(errors.New("no dock is free"))
		}
		return commitEffect(request, "dock:"+request.Detail), nil
	})
}
