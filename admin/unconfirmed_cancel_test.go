package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestCancelLabelsUnconfirmedCallAndDoesNotWaitForCallee(t *testing.T) {
	var id callkernel.CallID
	kerneltest.RunWithUnconfirmedCall(t, func(t *testing.T, node *callkernel.Node) {
		var err error
		id, err = kerneltest.BlockingCharge.Submit(t.Context(), node, "blocked", true)
		require.NoError(t, err)
	}, func(t *testing.T, p *kerneltest.ReplicatedPair) {
		var results []adminapi.CancelResult
		kerneltest.WaitUntil(t, "the cancel is committed", func() bool {
			var err error
			results, err = controller{kernel: p.WaitForCaller(t)}.CancelCalls(t.Context(), adminapi.CancelRequest{CallIDs: []base.CallID{id}})
			return err == nil
		})
		require.Equal(t, adminapi.CancelRequested, results[0].Outcome)
		require.True(t, results[0].Unconfirmed)
	})
}
