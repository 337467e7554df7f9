package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"sync"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	ChargeCard  = newMethod("payments", "charge-card")
	SendInvoice = newMethod("payments", "send-invoice")
)

func init() {
	handleRoute("/submit-many", func(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
		count, _ := strconv.Atoi(query.Get("count"))
		errs := make([]error, count)
		var group sync.WaitGroup
		for index := range count {
			group.Go(func() {
				booking := fmt.Sprint("b", index)
				_, errs[index] = Book.Submit(ctx, node, booking, Request{booking, []string{"card-only", "card-or-invoice"}[index%2]}, ck.WithRoutingKey(booking))
			})
		}
		group.Wait()
		return true, errors.Join(errs...)
	})
}

// handleBooking charges a card. If that ends with an error, it sends an invoice if Request.Detail allows one.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := ck.Do(ctx, run, "card", func(ctx context.Context) (string, error) {
		return ChargeCard.SubmitAndWait(ctx, node, run.IdempotencyKey(), request, ck.WithRoutingKey(request.Booking))
	})
	if err != nil && ctx.Err() == nil && request.Detail == "card-or-invoice" {
		_, err = SendInvoice.RunChild(ctx, run, "invoice", request, ck.WithRoutingKey(request.Booking))
	}
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking, ck.WithConcurrencyLimit(5000))
		return
	}
	ChargeCard.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		return commitEffect(request, "charge"), run.Sleep(ctx, "provider", time.Hour)
	})
	SendInvoice.HandleTx(k, newEffectHandler("invoice "))
}
