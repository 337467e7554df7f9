package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	ChargeAccount = newMethod("payments", "charge-account")
	Approval      = ck.NewSignal[string]("approval")
)

// APIError is a concrete type whose exported fields hold its state.
type APIError struct {
	StatusCode int
	Body       string
}

func (e *APIError) Error() string {
	return fmt.Sprintf("the provider returned status %d", e.StatusCode)
}

// handleBooking takes the number of lines in the provider's error page from Request.Detail.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	_, err := ck.Do(ctx, run, "charge-card", func(context.Context) (bool, error) {
		lineCount, _ := strconv.Atoi(request.Detail)
		return false, ck.Permanent(&APIError{502, strings.Repeat("<div><p>Bad gateway</p></div>\n", lineCount)})
	})
	if apiErr, ok := errors.AsType[*APIError](err); ok && apiErr.StatusCode == 502 {
		_, err = ChargeAccount.RunChild(ctx, run, "account", request)
	}
	if err != nil {
		return nil, err
	}
	if err := run.ReportProgress(ctx, "charged"); err != nil {
		return nil, err
	}
	_, err = Approval.Wait(ctx, run, "approval")
	return commitEffect(request, "booked"), err
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	ChargeAccount.HandleTx(k, newEffectHandler("charge:account"))
}
