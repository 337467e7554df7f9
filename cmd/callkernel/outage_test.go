package main

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestStatusReportsChildThatKeepsFailingUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	book, dock := callkernel.NewMethod[string, string]("booking", "book-dock"), callkernel.NewMethod[string, string]("booking", "dock")
	var isRepaired atomic.Bool
	d := newDeployment(t, "booking-1")
	d.Nodes[0].Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		book.Handle(k, func(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
			_, err := dock.RunChild(ctx, run, "dock", request)
			return nil, err
		})
		dock.HandleTx(k, func(context.Context, *callkernel.Tx, string) (string, error) {
			if isRepaired.Load() {
				return "", nil
			}
			return "", errors.New("the dock is closed")
		}, callkernel.WithRetryPolicy(callkernel.RetryPolicy{InitialBackoff: time.Millisecond, MaxBackoff: 10 * time.Millisecond}))
	}
	d.Start()
	id := kerneltest.Call(d.Nodes[0], book, "b1")
	d.waitForOutput("because its error is not Permanent: handler_failed: the dock is closed", "calls", "show", id.String())
	d.waitForOutput("suspended runs: 1", "status") // During a slow commit, it reports only that the instance waits.
	d.runCLI(exitUnhealthy, "status")
	require.Contains(t, d.runCLI(0, "calls", "list", "--problem", "suspended").stdout, "booking.dock")

	isRepaired.Store(true)
	d.Nodes[0].WaitForState(id, callkernel.StateDone)
	d.waitForOutput("1 healthy, 0 with problems", "status")
}
