package main

import (
	"context"
	"errors"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold    = newMethod("payments", "hold")
	Release = newMethod("payments", "release")
)

func handleBooking(ctx context.Context, run *ck.Run, request Request) (_ ck.CommitFunc[string], joined error) {
	if _, err := Hold.RunChild(ctx, run, "hold", request); err != nil {
		return nil, err
	}
	for _, name := range []string{"card", "voucher", "fee"} {
		_, err := ck.Do(ctx, run, name, func(context.Context) (bool, error) {
			if isFlagSet("outage-" + name) {
				return false, ck.Permanent(errors.New("the provider is down"))
			}
			return true, nil
		})
		joined = errors.Join(joined, err)
	}
	if joined != nil { // Like a request to an outside system, this is invisible to the run.
		_, _ = Release.SubmitAndWait(context.Background(), node, run.Info().CallID.String(), request)
	}
	return commitEffect(request, "booked"), joined
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Hold.HandleTx(k, newEffectHandler("hold"))
		Release.HandleTx(k, newEffectHandler("release"))
		return
	}
	Book.Handle(k, handleBooking)
	Hold.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, hold ck.Result[Request, string]) error {
		_, err := Release.Call(ctx, tx, hold.Request)
		return err
	})
}
