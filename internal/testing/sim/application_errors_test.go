package sim

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestApplicationErrorWithCodeOfDamageReturnsAtOnce(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		ownErr := callkernel.NewError(callkernel.CodeCorrupt, "the document is damaged")
		require.NoError(t, s.runOnLeader(func(ctx context.Context, _ *callkernel.Node, k *callkernel.Kernel) error {
			fail := func(context.Context, *callkernel.Tx) error { return ownErr }
			require.ErrorIs(t, k.View(ctx, fail), ownErr)
			require.ErrorIs(t, k.Update(ctx, fail), ownErr)
			return ctx.Err()
		}))
	})
}
