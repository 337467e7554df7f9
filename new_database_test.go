package callkernel_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestEmptyDatabaseServesNoClientWhilePeerIsSilent(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	id := completeCall(t, caller, charge, 1)
	caller.Stop()
	callee.Stop()
	caller.Config.Path += ".empty"
	caller.Start()
	k := caller.Kernel
	insertRow := func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "update", 1) }
	for name, operation := range map[string]func(context.Context) error{
		"Update": func(ctx context.Context) error { return k.Update(ctx, insertRow) },
		"View": func(ctx context.Context) error {
			return k.View(ctx, func(context.Context, *callkernel.Tx) error { return nil })
		},
		"GetStatus": func(ctx context.Context) error {
			_, err := k.GetStatus(ctx, id)
			return err
		},
	} {
		shortCtx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		require.ErrorIs(t, operation(shortCtx), context.DeadlineExceeded, name)
		cancel()
	}

	callee.Start()
	err := k.Update(ctx, insertRow)
	require.ErrorIs(t, err, callkernel.ErrFenced)
	require.ErrorContains(t, err, "Start the instance with its disks, or restore a backup")
	require.ErrorIs(t, k.Shutdown(ctx), callkernel.ErrFenced)
	caller.Kernel = nil
}
