package main

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	ChargeAccount    = newMethod("payments", "charge-account")
	CardConfirmation = ck.NewSignal[string]("card-confirmation")
)

// chargeCard posts to the provider at providerURL, with a timeout of 1 second.
func chargeCard(ctx context.Context, providerURL, idempotencyKey string) (int, error) {
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{}}
	if isFlagSet("context-timeout") { // The error then wraps the sentinel context.DeadlineExceeded itself.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Second)
		defer cancel()
		client.Timeout = 0
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, providerURL+"?key="+url.QueryEscape(idempotencyKey), nil)
	if err != nil {
		return 0, err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := ck.Do(ctx, run, "card", func(ctx context.Context) (int, error) {
		status, err := chargeCard(ctx, request.Detail, run.IdempotencyKey())
		return status, ck.Permanent(err)
	})
	payment := "charge:card"
	switch {
	case errors.Is(err, context.DeadlineExceeded): // The outcome is unknown, so the provider's webhook decides.
		if err = run.ReportProgress(ctx, "awaiting confirmation"); err == nil {
			_, err = CardConfirmation.Wait(ctx, run, "confirmation")
		}
	case err != nil: // The card was not charged.
		payment, err = ChargeAccount.RunChild(ctx, run, "account", Request{Booking: request.Booking})
	}
	return commitEffect(request, "booked with "+payment), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
	} else {
		ChargeAccount.HandleTx(k, newEffectHandler("charge:account"))
	}
}
