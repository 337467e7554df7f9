package main

import (
	"context"
	"fmt"

	ck "github.com/gulmarfreight/callkernel"
)

func init() {
	caseOperations["call_many"] = commitCalls
	caseOperations["call_in_kernel"] = callInKernel
}

// commitCalls commits c.Count calls in PostgreSQL.
func commitCalls(ctx context.Context, c command) (any, error) {
	for index := range c.Count {
		if _, err := commitCall(ctx, command{Method: c.Method, Key: fmt.Sprint(c.Key, index), DelayMs: c.DelayMs}); err != nil {
			return nil, err
		}
	}
	return true, nil
}

// callInKernel makes a call that needs PostgreSQL on neither side.
func callInKernel(ctx context.Context, c command) (any, error) {
	return charge.CallAndWait(ctx, node.ListKernels()[0], c.Key, ck.WithRoutingKey(c.Key))
}
