package apitest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRolledBackIDStaysUnknownAfterRetention(t *testing.T) {
	ctx, nodes := newCluster(t, "payments-1")
	node := nodes[0]
	node.Config.Retention = time.Second
	startNode(node, handleCharge)
	var rolledBackID callkernel.CallID
	require.ErrorIs(t, node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		rolledBackID, err = charge.Call(ctx, tx, 1)
		return errors.Join(err, errTransient)
	}), errTransient)
	committedID := kerneltest.Call(node, charge, 2)
	kerneltest.WaitUntil(t, "GC has passed both ids", func() bool {
		_, err := node.Kernel.GetStatus(ctx, committedID)
		return errors.Is(err, callkernel.ErrExpired)
	})
	node.Restart()
	_, err := node.Kernel.GetStatus(ctx, rolledBackID)
	require.ErrorIs(t, err, callkernel.ErrUnknownCall)
}
