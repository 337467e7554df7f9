package integration_test

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestShutdownNamesCallsThatOutlastItsContext(t *testing.T) {
	t.Parallel()
	var log bytes.Buffer
	node, block := kerneltest.NewCluster(t, "booking-1").Nodes[0], callkernel.NewMethod[int, int]("booking", "block")
	node.Config.Logger, node.Config.ShutdownGracePeriod = slog.New(slog.NewTextHandler(&log, nil)), time.Hour
	node.Register = func(k *callkernel.Kernel) {
		block.Handle(k, func(context.Context, *callkernel.Run, int) (callkernel.CommitFunc[int], error) {
			<-t.Context().Done()
			return nil, t.Context().Err()
		})
	}
	node.Start()
	ids := []callkernel.CallID{kerneltest.Call(node, block, 1), kerneltest.Call(node, block, 2)}
	for _, id := range ids {
		node.WaitForState(id, callkernel.StateRunning)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.NoError(t, node.Kernel.Shutdown(ctx))
	for _, id := range ids {
		require.Regexp(t, `level=WARN msg="handlers have not returned at shutdown".* of booking.block, call `+id.String(), log.String())
	}
}
