package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold   = newMethod("payments", "hold")
	Charge = newMethod("payments", "charge")
)

// handleBooking routes its charge by the carrier whose truck the hold has returned.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	carrier, err := Hold.RunChild(ctx, run, "hold", request, ck.WithRoutingKey(request.Booking))
	if err != nil {
		return nil, err
	}
	_, err = Charge.RunChild(ctx, run, "charge", request, ck.WithRoutingKey(carrier), ck.WithTimeout(4*time.Second))
	return commitEffect(request, "booked"), err
}

// holdTruck returns the name of a carrier. With the flag other-carrier, it belongs to the other instance.
func holdTruck(context.Context, *ck.Tx, Request) (string, error) {
	if isFlagSet("other-carrier") {
		return findCarrier(ck.ShardCount - 1), nil
	}
	return findCarrier(0), nil
}

func findCarrier(shard int) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint("carrier-", index); ck.GetShard(name) == shard {
			return name
		}
	}
}

func chargeCard(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := ck.Do(ctx, run, "request", func(context.Context) (bool, error) {
		if isFlagSet("outage") {
			return false, errors.New("the bank is unavailable")
		}
		return true, nil
	})
	return commitEffect(request, "charged"), err
}

func voidCharge(_ context.Context, _ *ck.AbortedRun, request Request) (ck.TxFunc, error) {
	return func(ctx context.Context, tx *ck.Tx) error { return insertEffect(ctx, tx, request.Booking, "voided") }, nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		Hold.OnCompensate(k, func(context.Context, *ck.Tx, ck.Result[Request, string]) error { return nil })
		return
	}
	Hold.HandleTx(k, holdTruck)
	Charge.Handle(k, chargeCard)
	Charge.OnAbort(k, voidCharge)
}
