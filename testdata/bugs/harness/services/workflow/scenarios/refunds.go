package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge      = newMethod("payments", "charge")
	Refund      = newMethod("payments", "refund")
	Void        = newMethod("payments", "void")
	RefundTimer = ck.NewTimer[Request]("refund")
	Approval    = ck.NewSignal[string]("approval")
)

func init() {
	configureNode = func(config *ck.NodeConfig) {
		config.FailureRetentionBytes, _ = strconv.ParseInt(os.Getenv("FAILURE_RETENTION_BYTES"), 10, 64)
		config.Retention, _ = time.ParseDuration(os.Getenv("RETENTION"))
	}
	handleRoute("/book-and-cancel", bookAndCancel)
}

// bookAndCancel makes count bookings, and cancels each once it is charged.
func bookAndCancel(ctx context.Context, query url.Values, _ ck.CallID) (any, error) {
	count, _ := strconv.Atoi(query.Get("count"))
	ids, errs := make([]ck.CallID, count), make([]error, count)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() {
			booking := fmt.Sprint(query.Get("prefix"), index)
			if ids[index], errs[index] = Book.Submit(ctx, node, booking, Request{booking, query.Get("detail")}); errs[index] != nil {
				return
			}
			for status, err := range node.WatchStatus(ctx, ids[index]) {
				if errs[index] = err; err == nil && status.Progress == "charged" {
					_, errs[index] = node.Cancel(ctx, ids[index])
					return
				}
			}
		})
	}
	group.Wait()
	return ids, errors.Join(errs...)
}

func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	if _, err := Charge.RunChild(ctx, run, "charge", request); err != nil {
		return nil, err
	}
	if err := run.ReportProgress(ctx, "charged"); err != nil {
		return nil, err
	}
	_, err := Approval.Wait(ctx, run, "approval")
	return commitEffect(request, "booked"), err
}

// compensateCharge makes the refund in the way that Request.Detail selects.
func compensateCharge(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) (err error) {
	switch request := child.Request; request.Detail {
	case "timer":
		_, err = RefundTimer.Set(ctx, tx, 100*time.Millisecond, request)
	case "next-day":
		_, err = Refund.Call(ctx, tx, request, ck.WithDelay(24*time.Hour))
	case "void-first":
		_, err = Void.Call(ctx, tx, request)
	case "keyed":
		_, err = Refund.Call(ctx, tx, request, ck.WithIdempotencyKey(request.Booking))
	default:
		_, err = Refund.Call(ctx, tx, request)
	}
	return err
}

func handleRefund(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
	if strings.HasPrefix(request.Booking, "refused") && !isFlagSet("provider-repaired") {
		return "", ck.Permanent(errors.New("the provider refuses the refund"))
	}
	return "", insertEffect(ctx, tx, request.Booking, "refund")
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Charge.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			return "", insertEffect(ctx, tx, request.Booking, "charge")
		})
		Refund.HandleTx(k, handleRefund)
		Void.HandleTx(k, func(context.Context, *ck.Tx, Request) (string, error) { return "already captured", nil })
		return
	}
	Book.Handle(k, handleBooking)
	Charge.OnCompensate(k, compensateCharge)
	RefundTimer.OnFire(k, func(ctx context.Context, tx *ck.Tx, _ ck.TimerID, request Request) error {
		_, err := Refund.Call(ctx, tx, request)
		return err
	})
	Void.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) error {
		_, err := Refund.Call(ctx, tx, result.Request)
		return err
	})
}
