package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

// Request.Detail is "ERROR-SHAPE". ERROR is "plain" or "permanent", and SHAPE selects the code after the error of the card.
var (
	Card = newMethod("payments", "card")
	Hold = newMethod("payments", "hold")
)

// applyEffect appends name to the ledger of an outside system, unless the flag "outage-NAME" is set. A repeated request has no effect.
func applyEffect(request Request, name string) error {
	if err := errors.New("503 Service Unavailable"); isFlagSet("outage-" + name) {
		if strings.HasPrefix(request.Detail, "permanent") {
			return ck.Permanent(err)
		}
		return err
	}
	return os.WriteFile("effect-"+request.Booking+"."+name, nil, 0o600)
}

func bookTruck(ctx context.Context, run *ck.Run, request Request) (err error) {
	runStep := func(name string) error {
		_, err := ck.Do(ctx, run, name, func(context.Context) (bool, error) { return true, applyEffect(request, name) })
		return err
	}
	_, shape, _ := strings.Cut(request.Detail, "-")
	if shape == "alert" && isFlagSet("declared") {
		run.DeclareAddedStep("card")
	}
	if shape == "hold" {
		if _, err = Hold.RunChild(ctx, run, "hold", request); err == nil {
			err = runStep("confirmation")
		}
	}
	if err == nil && shape == "child" {
		_, err = Card.RunChild(ctx, run, "card", request)
	} else if err == nil {
		err = runStep("card")
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	switch shape {
	case "alert":
		return errors.Join(err, runStep("alert"))
	case "wrapped", "child":
		return fmt.Errorf("the booking is incomplete: %w", errors.Join(err, runStep("account")))
	case "handled":
		if err := runStep("account"); err != nil {
			return err
		}
		return runStep("dock")
	}
	return err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			return nil, bookTruck(ctx, run, request)
		}, ck.WithRetryPolicy(ck.RetryPolicy{MaxAttempts: 1_000_000, MaxBackoff: 500 * time.Millisecond}))
		Hold.OnCompensate(k, func(context.Context, *ck.Tx, ck.Result[Request, string]) error { return nil })
		return
	}
	Hold.HandleTx(k, newEffectHandler("hold"))
	Card.HandleTx(k, func(_ context.Context, _ *ck.Tx, request Request) (string, error) {
		return "", applyEffect(request, "card")
	})
}
