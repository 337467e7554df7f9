package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold    = newMethod("payments", "hold")
	Release = newMethod("payments", "release")
	Charge  = newMethod("payments", "charge")
	Insure  = newMethod("payments", "insure")
	Invoice = newMethod("payments", "invoice")
	Alert   = newMethod("payments", "alert")
	Pay     = newMethod("booking", "pay")
	Approve = newMethod("payments", "approve")
	// PayByCard has an empty OnAbort hook, which declares its Do repeatable.
	PayByCard = newMethod("booking", "pay-by-card")
	Approval  = ck.NewSignal[string]("approval")

	errOutage = ck.NewError("provider_down", "the provider is down")
)

func init() {
	configureNode = func(config *ck.NodeConfig) { config.Retention, _ = time.ParseDuration(os.Getenv("RETENTION")) }
}

// payDeposit holds space, and then makes two independent calls. It returns the errors of both.
func payDeposit(ctx context.Context, run *ck.Run, request Request) error {
	if _, err := Hold.RunChild(ctx, run, "hold", request); err != nil {
		return err
	}
	_, insureErr := Insure.RunChild(ctx, run, "insure", request)
	_, chargeErr := Charge.RunChild(ctx, run, "charge", request)
	return errors.Join(insureErr, chargeErr)
}

// payWithDeclaredAlert declares its alert, as docs/redrive.md advises. The error of the step "card" is retried.
func payWithDeclaredAlert(ctx context.Context, run *ck.Run, request Request) error {
	run.DeclareRemovedStep("alert")
	if _, err := Hold.RunChild(ctx, run, "hold", request); err != nil {
		return err
	}
	_, err := ck.Do(ctx, run, "card", func(context.Context) (bool, error) {
		if isFlagSet("outage-card") {
			return false, errOutage
		}
		if isFlagSet("permanent-outage-card") {
			return false, ck.Permanent(errOutage)
		}
		return true, nil
	})
	if err != nil {
		_, _ = Alert.RunChild(ctx, run, "alert", request)
	}
	return err
}

func sendApproval(ctx context.Context, run *ck.Run, id ck.CallID, stepName string) error {
	_, err := ck.Do(ctx, run, stepName, func(ctx context.Context) (bool, error) {
		return true, Approval.Submit(ctx, node, id, run.IdempotencyKey(), "approved")
	})
	return err
}

func runBooking(ctx context.Context, run *ck.Run, request Request) error {
	switch request.Detail {
	case "pay-or-invoice": // An outage fails the booking, for a later re-drive. Any other error selects the invoice.
		_, err := Pay.RunChild(ctx, run, "pay", request)
		if err != nil && ctx.Err() == nil && !errors.Is(err, errOutage) {
			_, err = Invoice.RunChild(ctx, run, "invoice", request)
		}
		return err
	case "alert", "fallback":
		if _, err := Hold.RunChild(ctx, run, "hold", request); err != nil {
			return err
		}
		_, err := Charge.RunChild(ctx, run, "charge", request)
		if err != nil && request.Detail == "alert" {
			_, _ = Alert.RunChild(ctx, run, "alert", request)
		} else if err != nil {
			if _, invoiceErr := Invoice.RunChild(ctx, run, "invoice", request); invoiceErr != nil {
				return errors.Join(err, invoiceErr)
			}
			if !isFlagSet("dock-closed") {
				return nil
			}
			return fmt.Errorf("the dock is closed; card: %w", err)
		}
		return err
	case "wait-for-approval":
		for _, method := range []*ck.Method[Request, string]{Charge, Hold, Insure} { // No effect stands after the compensated hold.
			if _, err := method.RunChild(ctx, run, method.String(), request); err != nil {
				return err
			}
		}
		_, err := Approval.Wait(ctx, run, "approval")
		return err
	case "signal-child":
		child, err := Pay.CallChild(ctx, run, "pay", request)
		if err == nil {
			err = sendApproval(ctx, run, child.ID(), "send-approval")
		}
		if err == nil {
			_, err = child.Wait(ctx)
		}
		return err
	case "signal-compensated-child":
		childName, doName := "approve", "send-approval"
		if isFlagSet("renamed-child") {
			run.DeclareRenamedStep(childName, "approve-2")
			childName = "approve-2"
		}
		if isFlagSet("renamed-do") {
			run.DeclareRenamedStep(doName, "send-approval-2")
			doName = "send-approval-2"
		}
		child, err := Approve.CallChild(ctx, run, childName, request)
		if err == nil {
			err = sendApproval(ctx, run, child.ID(), doName)
		}
		if err == nil {
			_, err = child.Wait(ctx)
		}
		if err == nil {
			_, err = Charge.RunChild(ctx, run, "charge", request)
		}
		return err
	case "timed-child":
		_, err := PayByCard.RunChild(ctx, run, "pay", request, ck.WithTimeout(2*time.Second))
		return err
	case "concurrent":
		if _, err := Hold.RunChild(ctx, run, "hold", request); err != nil {
			return err
		}
		insurance, err := Insure.CallChild(ctx, run, "insure", request)
		if err != nil {
			return err
		}
		if _, err = Pay.RunChild(ctx, run, "pay", request); err != nil {
			return err
		}
		_, err = insurance.Wait(ctx)
		return err
	case "sleep":
		return run.Sleep(ctx, "sleep", time.Hour)
	}
	return payDeposit(ctx, run, request)
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		for name, method := range map[string]*ck.Method[Request, string]{
			"hold": Hold, "release": Release, "charge": Charge, "insure": Insure, "invoice": Invoice, "alert": Alert,
		} {
			method.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
				if isFlagSet("outage-" + name) {
					return "", ck.Permanent(errOutage)
				}
				if isFlagSet("retry-" + name) {
					return "", errOutage
				}
				return name, insertEffect(ctx, tx, request.Booking, name)
			})
		}
		Approve.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
			_, err := Approval.Wait(ctx, run, "approval")
			return commitEffect(request, "approve"), err
		})
		return
	}
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		return commitEffect(request, "booked"), runBooking(ctx, run, request)
	})
	PayByCard.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		return commitEffect(request, "paid"), payWithDeclaredAlert(ctx, run, request)
	})
	PayByCard.OnAbort(k, func(context.Context, *ck.AbortedRun, Request) (ck.TxFunc, error) { return nil, nil })
	Pay.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if request.Detail == "concurrent" {
			_, err := Charge.RunChild(ctx, run, "charge", request)
			if err == nil {
				_, err = Invoice.RunChild(ctx, run, "invoice", request)
			}
			return commitEffect(request, "paid"), err
		}
		err := payDeposit(ctx, run, request)
		if err == nil && request.Detail == "signal-child" {
			_, err = Approval.Wait(ctx, run, "approval")
		}
		return commitEffect(request, "paid"), err
	})
	releaseHold := func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
		_, err := Release.Call(ctx, tx, child.Request)
		return err
	}
	Hold.OnCompensate(k, releaseHold)
	Approve.OnCompensate(k, releaseHold)
}
