package main

import (
	"context"

	ck "github.com/gulmarfreight/callkernel"
)

func init() { registerHandlers, declaresResultHooks = registerChargingHandlers, false }

// registerChargingHandlers registers "charge", "flow", "hold", whose OnResult hook calls payments.charge, and "refund", which first executes
// Request.Padding as SQL. A "flow" without steps calls payments.charge with CallAndWait and the run's idempotency key.
func registerChargingHandlers(k *ck.Kernel) {
	charge := methods["payments.charge"]
	for _, name := range []string{"charge", "hold", "refund"} {
		methods[*serviceName+"."+name].HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			if name == "refund" {
				if _, err := tx.ExecContext(ctx, request.Padding); err != nil {
					return "", ck.Permanent(err)
				}
			}
			return insertEffect(ctx, tx, name, request)
		})
	}
	methods["booking.hold"].OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) (err error) {
		if result.State == ck.StateDone {
			_, err = charge.Call(ctx, tx, Request{Token: result.Request.Token}, buildRoutingOption(result.Request))
		}
		return err
	})
	methods[*serviceName+".flow"].Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		err := executeSteps(ctx, run, request.Steps, nil)
		if len(request.Steps) == 0 {
			_, err = charge.CallAndWait(ctx, k, Request{Token: request.Token}, buildRoutingOption(request), ck.WithIdempotencyKey(run.IdempotencyKey()))
		}
		if err != nil {
			return nil, err
		}
		return func(ctx context.Context, tx *ck.Tx) (string, error) { return insertEffect(ctx, tx, "flow", request) }, nil
	})
}
