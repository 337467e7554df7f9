package main

import (
	"context"

	ck "github.com/gulmarfreight/callkernel"
)

func init() { registerHandlers = registerHandlersWithAbortHook }

// registerHandlersWithAbortHook adds an OnAbort hook to "flow", which commits the effect "abort".
func registerHandlersWithAbortHook(k *ck.Kernel) {
	registerDefaultHandlers(k)
	methods[*serviceName+".flow"].OnAbort(k, func(_ context.Context, _ *ck.AbortedRun, request Request) (ck.TxFunc, error) {
		return func(ctx context.Context, tx *ck.Tx) error {
			_, err := insertEffect(ctx, tx, "abort", request)
			return err
		}, nil
	})
}
