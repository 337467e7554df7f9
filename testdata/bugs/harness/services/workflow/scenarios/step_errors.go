package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

// Request.Detail selects the variant of each handler.
var (
	Deposit = newMethod("payments", "deposit")
	Refund  = newMethod("payments", "refund")
	Hold    = newMethod("payments", "hold")
	Release = newMethod("payments", "release")
	Charge  = newMethod("payments", "charge")
	Account = newMethod("payments", "charge-account")
	Notify  = newMethod("payments", "notify")
	Reserve = newMethod("booking", "reserve")

	errIncomplete = errors.New("the operation is incomplete")
	fastRetries   = ck.WithRetryPolicy(ck.RetryPolicy{MaxBackoff: 300 * time.Millisecond})
)

// appendToLedger records an effect in an outside system.
func appendToLedger(request Request, effect string) error {
	file, err := os.OpenFile("ledger-"+request.Booking, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = fmt.Fprintln(file, effect)
	return err
}

// runProviderStep runs the step name against an outside system, which is unreachable while the flag "outage-NAME" is set.
func runProviderStep(ctx context.Context, run *ck.Run, request Request, name string) error {
	_, err := ck.Do(ctx, run, name, func(context.Context) (bool, error) {
		if isFlagSet("outage-" + name) {
			return false, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
		}
		return true, appendToLedger(request, name)
	})
	return err
}

func isNetworkError(err error) bool {
	var networkErr net.Error
	return errors.As(err, &networkErr)
}

type handlers struct{ k *ck.Kernel }

func (h handlers) recordFailure(ctx context.Context, request Request) {
	_ = h.k.Update(ctx, func(ctx context.Context, tx *ck.Tx) error { return insertEffect(ctx, tx, "audit", request.Booking) })
}

func (h handlers) refundDeposit(ctx context.Context, run *ck.Run, request Request) error {
	switch request.Detail {
	case "refund-logged-key", "refund-audit-row", "refund-constant":
		if err := runProviderStep(ctx, run, request, "card"); err != nil {
			if request.Detail == "refund-logged-key" {
				log.Printf("refund %s failed: %v", run.IdempotencyKey(), err)
			} else if request.Detail == "refund-audit-row" {
				h.recordFailure(ctx, request)
			}
			return errIncomplete
		}
		return nil
	case "refund-loop", "refund-loop-key":
		var err error
		for range 3 {
			if request.Detail == "refund-loop-key" {
				log.Print("refunding with key ", run.IdempotencyKey())
			}
			if err = runProviderStep(ctx, run, request, "card"); !isNetworkError(err) {
				break
			}
		}
		return err
	}
	var errs []error
	for _, part := range []string{"card", "voucher", "fee"} {
		err := runProviderStep(ctx, run, request, part)
		if request.Detail == "refund-classified" && err != nil && !isNetworkError(err) {
			return ck.Permanent(err)
		}
		errs = append(errs, err)
	}
	err := errors.Join(errs...)
	switch {
	case err == nil:
	case request.Detail == "refund-joined-sentinel":
		return errors.Join(errIncomplete, err)
	case request.Detail == "refund-formatted-sentinel":
		return fmt.Errorf("%w for booking %s: %w", errIncomplete, request.Booking, err)
	case request.Detail == "refund-adjacent-sentinel":
		return fmt.Errorf("%w: %w", errIncomplete, err)
	}
	return err
}

// reserveTruck is the handler of Reserve, which has an OnAbort hook.
func (h handlers) reserveTruck(ctx context.Context, run *ck.Run, request Request) error {
	if err := runProviderStep(ctx, run, request, "reserve"); err != nil {
		return err
	}
	_, err := Charge.RunChild(ctx, run, "charge", Request{Booking: request.Booking})
	if err == nil || ctx.Err() != nil {
		return err
	}
	// The error of a child is Permanent, so this run fails.
	if strings.Contains(request.Detail, "release") {
		_ = appendToLedger(request, "release")
	}
	if strings.Contains(request.Detail, "alert") {
		_ = runProviderStep(ctx, run, request, "alert")
	}
	if strings.Contains(request.Detail, "row") {
		h.recordFailure(ctx, request)
	}
	if strings.Contains(request.Detail, "notify") {
		_, _ = Notify.RunChild(ctx, run, "notify", Request{Booking: request.Booking})
	}
	return fmt.Errorf("charge: %w", err)
}

func (h handlers) payWithFallback(ctx context.Context, run *ck.Run, request Request) error {
	_, err := ck.Do(ctx, run, "card", func(ctx context.Context) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		if isFlagSet("outage-card") {
			if request.Detail == "fallback-refused" {
				return false, ck.Permanent(syscall.ECONNREFUSED)
			}
			<-ctx.Done()
			return false, ck.Permanent(ctx.Err())
		}
		return true, appendToLedger(request, "card")
	})
	if err == nil {
		return nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := Account.SubmitAndWait(waitCtx, node, run.IdempotencyKey(), Request{Booking: request.Booking}); err != nil {
		return fmt.Errorf("charge the account: %w", err)
	}
	return nil
}

// alertByCall returns a constant error after a call outside steps.
func alertByCall(ctx context.Context, run *ck.Run, request Request) error {
	cardErr := runProviderStep(ctx, run, request, "card")
	if cardErr == nil {
		return nil
	}
	_, _ = Notify.Submit(ctx, node, run.IdempotencyKey(), Request{Booking: request.Booking})
	return errIncomplete
}

// collectDependentErrors has a last step that fails while the first one does.
func collectDependentErrors(ctx context.Context, run *ck.Run, request Request) error {
	cardErr := runProviderStep(ctx, run, request, "card")
	voucherErr := runProviderStep(ctx, run, request, "voucher")
	_, receiptErr := ck.Do(ctx, run, "receipt", func(context.Context) (bool, error) {
		if cardErr != nil {
			return false, errIncomplete
		}
		return true, nil
	})
	return errors.Join(cardErr, voucherErr, receiptErr)
}

func (h handlers) bookTruck(ctx context.Context, run *ck.Run, request Request) error {
	plain := Request{Booking: request.Booking}
	switch kind, _, _ := strings.Cut(request.Detail, "-"); kind {
	case "refund":
		if _, err := Deposit.RunChild(ctx, run, "deposit", request); err != nil {
			return err
		}
		if err := run.ReportProgress(ctx, "paid"); err != nil {
			return err
		}
		return run.Sleep(ctx, "departure", time.Hour)
	case "abort":
		_, err := Reserve.RunChild(ctx, run, "reserve", request)
		return err
	case "alert":
		return alertByCall(ctx, run, request)
	case "dependent":
		return collectDependentErrors(ctx, run, request)
	case "fallback":
		return h.payWithFallback(ctx, run, request)
	}
	if _, err := Hold.RunChild(ctx, run, "hold", plain); err != nil {
		return err
	}
	var err error
	if strings.Contains(request.Detail, "child") {
		_, err = Charge.RunChild(ctx, run, "charge", plain)
	} else {
		err = runProviderStep(ctx, run, request, "card")
	}
	if err == nil {
		return nil
	}
	if strings.Contains(request.Detail, "release") {
		_ = appendToLedger(request, "release")
	}
	if strings.Contains(request.Detail, "classified") && !isNetworkError(err) {
		return ck.Permanent(err)
	}
	if strings.Contains(request.Detail, "row") {
		h.recordFailure(ctx, request)
	}
	if strings.Contains(request.Detail, "notify") {
		_, _ = Notify.RunChild(ctx, run, "notify", plain)
	}
	switch {
	case strings.Contains(request.Detail, "constant"):
		return errIncomplete
	case strings.Contains(request.Detail, "sentinel"):
		return errors.Join(errIncomplete, err)
	case strings.Contains(request.Detail, "quoted"):
		return fmt.Errorf("%w: %v", errIncomplete, err)
	}
	return fmt.Errorf("charge: %w", err)
}

func registerLongHandler(k *ck.Kernel, method *ck.Method[Request, string], effect string, handler func(context.Context, *ck.Run, Request) error) {
	method.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		err := errIncomplete // A step that is retried does not return.
		defer func() {
			if err != nil {
				_ = os.WriteFile("error-"+effect+"-"+request.Booking, fmt.Appendf(nil, "attempt %d: %v", run.Info().Attempt, err), 0o600)
			}
		}()
		err = handler(ctx, run, request)
		return commitEffect(request, effect), err
	}, fastRetries)
}

func registerHandlers(k *ck.Kernel) {
	h := handlers{k}
	if *service == "booking" {
		registerLongHandler(k, Book, "booked", h.bookTruck)
		registerLongHandler(k, Reserve, "reserved", h.reserveTruck)
		Reserve.OnAbort(k, func(_ context.Context, _ *ck.AbortedRun, request Request) (ck.TxFunc, error) {
			return nil, appendToLedger(request, "release")
		})
		for method, compensation := range map[*ck.Method[Request, string]]*ck.Method[Request, string]{Deposit: Refund, Hold: Release} {
			method.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
				_, err := compensation.Call(ctx, tx, child.Request)
				return err
			})
		}
		return
	}
	registerLongHandler(k, Refund, "refunded", h.refundDeposit)
	registerLongHandler(k, Account, "account", func(ctx context.Context, run *ck.Run, _ Request) error {
		return run.Sleep(ctx, "clearing", 6*time.Second)
	})
	Deposit.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		return "", insertEffect(ctx, tx, request.Booking, "deposit")
	})
	Hold.HandleTx(k, func(_ context.Context, _ *ck.Tx, request Request) (string, error) {
		return "", appendToLedger(request, "reserve")
	})
	Release.HandleTx(k, newEffectHandler("release"))
	Notify.HandleTx(k, newEffectHandler("notify"))
	Charge.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		if isFlagSet("outage-card") {
			return "", errors.New("the card network is unavailable")
		}
		return "", insertEffect(ctx, tx, request.Booking, "charge")
	}, ck.WithRetryPolicy(ck.RetryPolicy{MaxAttempts: 2}))
}
