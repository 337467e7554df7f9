package apitest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestFirstQueryDoesNotWaitForWriter(t *testing.T) {
	s, blocker := newNodeService(t, 1, callkernel.Service{Instances: 1, Keyed: true}), newLatch()
	defer blocker.release()
	s.configs[0].Setup = extendSetup([]registration{func(k *callkernel.Kernel) {
		echoText.Handle(k, func(_ context.Context, _ *callkernel.Tx, text string) (string, error) { return text, nil })
	}})
	node := s.startNode(0)
	s.waitUntil("the node runs its instance", func() bool { return len(node.ListKernels()) == 1 })
	kernel := node.ListKernels()[0]
	require.NoError(t, kernel.WaitActive(s.ctx))
	runInBackground(func() error {
		return kernel.Migrate(s.ctx, func(ctx context.Context, _ *callkernel.Tx) error {
			return blocker.blockAttempt(context.WithoutCancel(ctx), nil, 0)
		})
	})
	receiveValue(t, blocker.arrivals)
	_, err := echoText.RunAt(s.ctx, node, "key", "text")
	require.NoError(t, err)
}
