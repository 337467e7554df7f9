package main

import (
	"context"
	"errors"
	"net/url"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	HoldTruck    = newMethod("payments", "hold-truck")
	ReleaseTruck = newMethod("payments", "release-truck")
	PayCarrier   = newMethod("payments", "pay-carrier")
	ReserveDock  = newMethod("payments", "reserve-dock")
)

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	truck, err := HoldTruck.RunChild(ctx, run, "hold", request, ck.WithRoutingKey(request.Booking))
	if err != nil {
		return nil, err
	}
	if _, err := PayCarrier.CallChild(ctx, run, "pay", Request{request.Booking, truck}, ck.WithRoutingKey(truck), ck.WithDetached()); err != nil {
		return nil, err
	}
	if _, err := ReserveDock.RunChild(ctx, run, "dock", request, ck.WithRoutingKey(request.Booking)); err != nil {
		return nil, err
	}
	return commitEffect(request, "booked:"+truck), nil
}

// newOutageHandler returns a handler like that of newEffectHandler, which fails while the flag outage is set.
func newOutageHandler(prefix string) func(context.Context, *ck.Tx, Request) (string, error) {
	return func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		if isFlagSet("outage") {
			return "", ck.Permanent(errors.New("the dependency is down"))
		}
		return newEffectHandler(prefix)(ctx, tx, request)
	}
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		HoldTruck.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, hold ck.Result[Request, string]) error {
			_, err := ReleaseTruck.Call(ctx, tx, Request{hold.Request.Booking, hold.Response}, ck.WithRoutingKey(hold.Request.Booking))
			return err
		})
		return
	}
	HoldTruck.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		truck := "T1"
		if isFlagSet("t1-is-full") {
			truck = "T2"
		}
		return truck, insertEffect(ctx, tx, request.Booking, "hold:"+truck)
	})
	ReleaseTruck.HandleTx(k, newEffectHandler("release:"))
	PayCarrier.HandleTx(k, newOutageHandler("pay:"))
	ReserveDock.HandleTx(k, newOutageHandler("dock"))
}

func listRedrivableCalls(ctx context.Context, _ url.Values, _ ck.CallID) (any, error) {
	if len(node.ListKernels()) == 0 {
		return nil, errors.New("this node runs no instance")
	}
	ids := []ck.CallID{}
	for _, k := range node.ListKernels() {
		for status, err := range k.FindCalls(ctx, ck.CallFilter{Redrivable: true}) {
			if err != nil {
				return nil, err
			}
			ids = append(ids, status.CallID)
		}
	}
	return ids, nil
}

// waitForOutcome returns the method and the final state of the call id.
func waitForOutcome(ctx context.Context, _ url.Values, id ck.CallID) (outcome any, _ error) {
	for status, err := range node.WatchStatus(ctx, id) {
		if err != nil {
			return nil, err
		}
		outcome = []any{status.Method, status.State}
	}
	return outcome, nil
}

func init() {
	handleRoute("/redrivable", listRedrivableCalls)
	handleRoute("/outcome", waitForOutcome)
}
