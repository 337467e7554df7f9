package main

import (
	"context"
	"errors"
	"strconv"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Charge  = newMethod("payments", "charge")
	NewCard = ck.NewSignal[string]("new-card")

	ErrDeclined = ck.NewError("declined", "the card was declined")
)

// handleBooking asks the customer for another card after each decline.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	for index := 0; ; index++ {
		_, err := Charge.RunChild(ctx, run, "charge-"+strconv.Itoa(index), request)
		if !errors.Is(err, ErrDeclined) {
			return nil, err
		}
		if request.Detail, err = NewCard.Wait(ctx, run, "new-card-"+strconv.Itoa(index)); err != nil {
			return nil, err
		}
		if isFlagSet("extra-step") {
			if _, err := ck.Do(ctx, run, "note-"+strconv.Itoa(index), func(context.Context) (bool, error) { return true, nil }); err != nil {
				return nil, err
			}
		}
	}
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.Handle(k, handleBooking)
		return
	}
	Charge.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
		switch {
		case !isFlagSet("outage"):
			return newEffectHandler("charge:")(ctx, tx, request)
		case request.Detail == "old-card":
			return "", ck.Permanent(ErrDeclined)
		default:
			return "", ck.Permanent(errors.New("the provider is unavailable"))
		}
	})
}
