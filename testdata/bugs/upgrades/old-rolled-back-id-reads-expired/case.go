// Command program prints the error code of GetStatus for its first rolled-back call, once the next call has expired.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

var charge = callkernel.NewMethod[string, string]("payments", "charge")

// addCallPair makes one call in a nested transaction that it rolls back, and one that stays.
func addCallPair(ctx context.Context, tx *callkernel.Tx) (rolledBackID, committedID callkernel.CallID) {
	nested, err := tx.DB().BeginTx(ctx, nil)
	exitOnError(err)
	rolledBackID, err = charge.Call(ctx, tx, "order")
	exitOnError(errors.Join(err, nested.Rollback()))
	committedID, err = charge.Call(ctx, tx, "order")
	exitOnError(err)
	return rolledBackID, committedID
}

func main() {
	ctx, isControl := context.Background(), os.Getenv("CONTROL") == "1"
	directory, err := callkernel.LoadDirectory("directory.yaml")
	exitOnError(err)
	k, err := callkernel.Open(ctx, callkernel.Config{Instance: "payments-1", Path: "payments-1.db", Directory: directory, Insecure: true, Development: true, Retention: time.Second})
	exitOnError(err)
	charge.HandleTx(k, func(context.Context, *callkernel.Tx, string) (string, error) { return "charged", nil })
	exitOnError(k.Start(ctx))
	var rolledBackID, committedID callkernel.CallID
	exitOnError(k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		addCallPair(ctx, tx)
		rolledBackID, committedID = addCallPair(ctx, tx)
		return nil
	}))
	updateCount := 102
	if isControl {
		updateCount = 2
	}
	for range updateCount {
		exitOnError(k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			for range 1000 {
				addCallPair(ctx, tx)
			}
			return nil
		}))
	}
	for !errors.Is(err, callkernel.ErrExpired) {
		time.Sleep(200 * time.Millisecond)
		_, err = k.GetStatus(ctx, committedID)
	}
	_, err = k.GetStatus(ctx, rolledBackID)
	fmt.Println(callkernel.GetCode(err))
}
