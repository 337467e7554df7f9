package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
)

var reserve = callkernel.NewMethod[string, struct{}]("booking", "reserve")

func reserveSlot(ctx context.Context, tx *callkernel.Tx, slot string) error {
	err := insertEffect(ctx, tx, slot)
	if err != nil && strings.Contains(err.Error(), "UNIQUE constraint failed") {
		return callkernel.Permanent(callkernel.NewError("slot_taken", "another booking has the slot"))
	}
	return err
}

// raceForSlot lets an Update and a call reserve one slot in the same batch. The sleeps stand for a busy writer, and for the
// handler's own work. The context of the Update ends after its function has returned nil.
func raceForSlot(ctx context.Context, parameters url.Values) (any, error) {
	k, err := node.GetKernel(ctx)
	if err != nil {
		return nil, err
	}
	slot, updateResult := parameters.Get("slot"), make(chan error, 1)
	time.AfterFunc(30*time.Millisecond, func() {
		ctx, cancel := context.WithTimeout(ctx, 250*time.Millisecond)
		defer cancel()
		updateResult <- k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return reserveSlot(ctx, tx, slot) })
	})
	var id callkernel.CallID
	if err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		time.Sleep(100 * time.Millisecond)
		id, err = reserve.Call(ctx, tx, slot)
		return err
	}); err != nil {
		return nil, err
	}
	_, err = reserve.Wait(ctx, k, id)
	return map[string]any{"call_code": callkernel.GetCode(err), "update_error": fmt.Sprint(<-updateResult)}, nil
}

func declareService(int) serviceDeclaration {
	conflictAction := "ROLLBACK"
	if os.Getenv("CONTROL") == "1" {
		conflictAction = "ABORT"
	}
	return serviceDeclaration{
		migrateTables: func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS effects (key TEXT UNIQUE ON CONFLICT "+conflictAction+")")
				return err
			})
		},
		registerHandlers: func(k *callkernel.Kernel) {
			reserve.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, slot string) (struct{}, error) {
				time.Sleep(300 * time.Millisecond)
				return struct{}{}, reserveSlot(ctx, tx, slot)
			})
		},
		operations: map[string]operation{"race_for_slot": raceForSlot},
	}
}
