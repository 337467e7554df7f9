package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	Hold    = newMethod("payments", "hold")
	Release = newMethod("payments", "release")
)

// handleBooking reads the number of its hold by the id that a Do has saved. It fails while the flag "docks-down" is set.
func handleBooking(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
	hold, err := Hold.CallChild(ctx, run, "hold", request)
	if err != nil {
		return nil, err
	}
	holdID, err := ck.Do(ctx, run, "register", func(context.Context) (ck.CallID, error) { return hold.ID(), nil })
	if err != nil {
		return nil, err
	}
	if _, err := hold.Wait(ctx); err != nil {
		return nil, err
	}
	if os.Getenv("CONTROL") == "1" {
		holdID = hold.ID()
	}
	holdNumber, err := Hold.WaitAt(ctx, node, holdID)
	if err != nil {
		return nil, err
	}
	if isFlagSet("docks-down") {
		return nil, ck.Permanent(errors.New("the dock system is down"))
	}
	return commitEffect(request, "booked with "+holdNumber), nil
}

func registerHandlers(k *ck.Kernel) {
	if *service == "payments" {
		Hold.HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			var rowCount int
			err := tx.QueryRowContext(ctx, "SELECT count(*) FROM effects").Scan(&rowCount)
			holdNumber := fmt.Sprint("hold-", rowCount)
			return holdNumber, errors.Join(err, insertEffect(ctx, tx, request.Booking, holdNumber))
		})
		Release.HandleTx(k, newEffectHandler("release "))
		return
	}
	Book.Handle(k, handleBooking)
	Hold.OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
		_, err := Release.Call(ctx, tx, Request{child.Request.Booking, child.Response})
		return err
	})
}
