package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestDiagnosisNamesCompensationOfAnotherInstance(t *testing.T) {
	t.Parallel()
	d, hold := startDNSNodes(t), callkernel.NewMethod[string, string]("payments", "hold")
	var submitter atomic.Pointer[callkernel.Node]
	var attemptCount atomic.Int64
	for index, node := range d.nodes {
		config := node.Config()
		config.Setup = func(_ context.Context, k *callkernel.Kernel) error {
			chargeMethod.Handle(k, handleCharge)
			hold.Handle(k, func(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
				attemptCount.Add(1)
				return handleCharge(ctx, run, request)
			})
			hold.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, request string) (callkernel.TxFunc, error) {
				for number := 0; ; number++ {
					if key := fmt.Sprint(request, number); getKeyOwner(key) != k.Instance().Name {
						_, err := chargeMethod.Submit(ctx, submitter.Load(), key, "decline")
						return nil, err
					}
				}
			})
			return nil
		}
		d.stopAtOnce(index)
		d.startNode(index, config)
	}
	submitter.Store(d.nodes[0])
	d.runCLI(0, "init", "payments")
	d.waitForStatus(0, hasCopies(3))

	cancelledID, err := hold.Submit(t.Context(), d.nodes[0], "cancelled", "block")
	require.NoError(t, err)
	kerneltest.WaitUntil(t, "the run has started", func() bool { return attemptCount.Load() > 0 })
	_, err = d.nodes[0].Cancel(t.Context(), cancelledID)
	require.NoError(t, err)
	failedID, err := hold.Submit(t.Context(), d.nodes[0], "failed", "decline")
	require.NoError(t, err)
	for _, id := range []callkernel.CallID{cancelledID, failedID} {
		d.waitForOutput("of payments.hold has ended as failed", "calls", "show", id.String())
	}
}

// getKeyOwner returns the instance of startDNSNodes that owns key.
func getKeyOwner(key string) string {
	service := directory.Service{Name: "payments", Instances: 4}
	return service.GetOwner(directory.GetShard(key))
}
