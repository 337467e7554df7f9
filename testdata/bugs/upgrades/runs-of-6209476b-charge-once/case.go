package main

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	PayByTransfer = newMethod("payments", "pay-by-transfer")
	ChargeAccount = newMethod("payments", "charge-account")
	// BookWithLimit is Book with MaxAttempts.
	BookWithLimit = newMethod("booking", "book-with-limit")
)

// requestPayment represents a provider that deduplicates its requests by key, and whose responses are lost during the outage.
func requestPayment(run *ck.Run, request Request, provider string) error {
	if err := os.WriteFile("payments/"+request.Booking+"."+provider+"."+run.IdempotencyKey(), nil, 0o600); err != nil || !isFlagSet("outage") {
		return err
	}
	return errors.New("the provider has not responded")
}

func payInStep(ctx context.Context, run *ck.Run, request Request, provider string) error {
	_, err := ck.Do(ctx, run, provider, func(context.Context) (bool, error) {
		if provider == "card" && isFlagSet("outage") {
			return false, ck.Permanent(errors.New("the card provider is unavailable"))
		}
		return true, requestPayment(run, request, provider)
	})
	return err
}

// runBooking pays by card, or by the fallback that request.Detail selects. The shape "predates" has its own steps.
func runBooking(ctx context.Context, run *ck.Run, request Request) (err error) {
	if request.Detail == "predates" {
		isOld := true
		if isFlagSet("split-payment") && release == "3" {
			isOld, err = run.Predates(ctx, "split-payment")
		}
		if err == nil && !isOld {
			return payInStep(ctx, run, request, "deposit")
		}
		return errors.Join(err, payInStep(ctx, run, request, "transfer"))
	}
	if err = payInStep(ctx, run, request, "card"); err == nil || ctx.Err() != nil {
		return err
	}
	if strings.HasPrefix(request.Detail, "child") {
		_, err = PayByTransfer.RunChild(ctx, run, "fallback", request, ck.WithTimeout(3*time.Second))
		return err
	}
	return payInStep(ctx, run, request, "transfer")
}

func payByTransfer(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	switch request.Detail {
	case "child-without-steps":
		return nil, requestPayment(run, request, "transfer")
	case "child-with-call":
		_, err := ChargeAccount.SubmitAndWait(ctx, node, run.IdempotencyKey(), request)
		if err == nil && isFlagSet("outage") {
			err = ck.Permanent(errors.New("the receipt was refused"))
		}
		return nil, err
	}
	return nil, payInStep(ctx, run, request, "transfer")
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		PayByTransfer.Handle(k, payByTransfer)
		ChargeAccount.HandleTx(k, func(_ context.Context, _ *ck.Tx, request Request) (string, error) {
			return "", os.WriteFile("payments/"+request.Booking+".transfer.account", nil, 0o600)
		})
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (_ ck.CommitFunc[string], err error) {
		if request.Detail == "max-attempts" {
			_, err = BookWithLimit.RunChild(ctx, run, "book", request)
			return nil, err
		}
		return nil, runBooking(ctx, run, request)
	}, ck.WithRetryPolicy(ck.RetryPolicy{MaxBackoff: time.Second}))
	BookWithLimit.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		return nil, runBooking(ctx, run, request)
	}, ck.WithRetryPolicy(ck.RetryPolicy{MaxAttempts: 2}))
}
