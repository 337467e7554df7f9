package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestWaitsLeaveLeaderWithBlockedWriter(t *testing.T) {
	s := newForwardingService(t, 1)
	s.startNodes(allNodes)
	leader, follower := s.waitForLeader()
	node := s.nodes[leader]
	id, err := refund.Submit(s.ctx, node, "key", 1)
	require.NoError(t, err)
	startWait := func(ctx context.Context) <-chan error {
		return runInBackground(func() error {
			_, err := refund.WaitAt(ctx, node, id)
			return err
		})
	}
	blocker := newLatch()
	defer blocker.release()
	runInBackground(func() error {
		return node.ListKernels()[0].Update(s.ctx, func(ctx context.Context, _ *callkernel.Tx) error {
			return blocker.blockAttempt(context.WithoutCancel(ctx), nil, 0)
		})
	})
	receiveValue(t, blocker.arrivals)
	longWait := startWait(s.ctx)
	queuedSubmit := runInBackground(func() error {
		_, err := charge.Submit(s.ctx, node, "queued", 1)
		return err
	})
	shortCtx, cancel := context.WithTimeout(s.ctx, 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, receiveValue(t, startWait(shortCtx)), context.DeadlineExceeded)

	// A partition causes the failover sooner than the blocked writer would.
	s.networks[leader].holdFrames(allFrames)
	_, err = s.nodes[follower].Cancel(s.ctx, id)
	require.NoError(t, err)
	s.networks[leader].releaseFrames()
	require.ErrorIs(t, receiveValue(t, longWait), callkernel.ErrCancelled)
	require.NoError(t, receiveValue(t, queuedSubmit))
}
