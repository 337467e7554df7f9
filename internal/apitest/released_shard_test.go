package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestDrainedInstanceAnswersNoQuery(t *testing.T) {
	ctx, caller, callee := startPair(t, func(k *callkernel.Kernel) {
		echoText.Handle(k, func(_ context.Context, _ *callkernel.Tx, text string) (string, error) { return text, nil })
	})
	_, err := echoText.Run(ctx, caller.Kernel, "key", "text")
	require.NoError(t, err)
	require.Equal(t, "0-1023", callee.GetStats().OwnedShards, "a query needs the claim, as a call does")

	require.NoError(t, callee.Kernel.Drain(ctx))
	queryCtx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	_, err = echoText.Run(queryCtx, caller.Kernel, "key", "text")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, callee.Kernel.CancelDrain(ctx))
	_, err = echoText.Run(ctx, caller.Kernel, "key", "text")
	require.NoError(t, err)
}
