package main

import (
	"context"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

func init() {
	registerHandlers = func(k *ck.Kernel) {
		methods[*serviceName+".charge"].HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			return insertEffect(ctx, tx, "charge", request)
		}, ck.WithRateLimit(300, time.Second))
	}
}
