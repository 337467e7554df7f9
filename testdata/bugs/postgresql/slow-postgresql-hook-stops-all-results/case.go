package main

import (
	"context"
	"database/sql"
	"os"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelpg"
)

func init() {
	setUpBooking = func(ctx context.Context, k *ck.Kernel) error {
		pg, err := store.Attach(ctx, k)
		if err == nil {
			callkernelpg.Relay(pg, reserve, nil)
			callkernelpg.Relay(pg, charge, sleepInHook)
		}
		return err
	}
}

// sleepInHook takes a number of seconds as the request.
func sleepInHook(ctx context.Context, tx *sql.Tx, result callkernelpg.Result[string, string]) error {
	if err := os.WriteFile("hook-started", nil, 0o600); err != nil {
		return err
	}
	_, err := tx.ExecContext(ctx, "SELECT pg_sleep($1::text::float)", result.Request)
	return err
}
