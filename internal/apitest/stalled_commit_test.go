package apitest_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// stallingService has one instance, whose leader blocks in its commits once stallCommits has been called.
type stallingService struct {
	*forwardingService

	leader    int
	isStalled [3]atomic.Bool
	blocker   *latch
	// openID is a call that stays open.
	openID callkernel.CallID
}

func startStallingService(t *testing.T) *stallingService {
	s := &stallingService{forwardingService: newForwardingService(t, 1), blocker: newLatch()}
	for index := range s.environments {
		s.environments[index].ReachCommitPoint = func(point base.CommitPoint) {
			if point == base.BeforeCommit && s.isStalled[index].Load() {
				_ = s.blocker.blockAttempt(context.Background(), nil, 0) // The context cannot end.
			}
		}
	}
	s.startNodes(allNodes, func(k *callkernel.Kernel) {
		echoText.Handle(k, func(_ context.Context, _ *callkernel.Tx, text string) (string, error) { return text, nil })
	})
	t.Cleanup(s.blocker.release)
	s.leader, _ = s.waitForLeader()
	var err error
	s.openID, err = refund.Submit(s.ctx, s.nodes[s.leader], "open", 1, callkernel.WithDelay(10*kerneltest.Timeout))
	require.NoError(t, err)
	return s
}

func (s *stallingService) stallCommits() { s.isStalled[s.leader].Store(true) }

// failOver returns once another node has committed. The leader's log is not stalled, so a partition causes the failover.
func (s *stallingService) failOver() {
	s.networks[s.leader].holdFrames(allFrames)
	_, err := charge.Submit(s.ctx, s.nodes[(s.leader+1)%len(s.nodes)], "other", 2)
	require.NoError(s.t, err)
	s.networks[s.leader].releaseFrames()
}

var localRequests = map[string]func(context.Context, *stallingService) error{
	"Submit": func(ctx context.Context, s *stallingService) error {
		_, err := charge.Submit(ctx, s.nodes[s.leader], "key", 1)
		return err
	},
	"Cancel": func(ctx context.Context, s *stallingService) error {
		_, err := s.nodes[s.leader].Cancel(ctx, s.openID)
		return err
	},
	"Signal.Submit": func(ctx context.Context, s *stallingService) error {
		return callkernel.NewSignal[int]("approval").Submit(ctx, s.nodes[s.leader], s.openID, "key", 1)
	},
}

func TestRequestInStalledCommitEndsWithItsContext(t *testing.T) {
	t.Parallel()
	for name, sendRequest := range localRequests {
		t.Run(name, func(t *testing.T) {
			s := startStallingService(t)
			ctx, cancel := context.WithCancel(s.ctx)
			defer cancel()
			s.stallCommits()
			result := runInBackground(func() error { return sendRequest(ctx, s) })
			receiveValue(t, s.blocker.arrivals)
			cancel()
			require.ErrorIs(t, receiveValue(t, result), context.Canceled)
		})
	}
}

func TestRequestInStalledCommitContinuesAtNextLeader(t *testing.T) {
	t.Parallel()
	for name, sendRequest := range localRequests {
		t.Run(name, func(t *testing.T) {
			s := startStallingService(t)
			s.stallCommits()
			result := runInBackground(func() error { return sendRequest(s.ctx, s) })
			receiveValue(t, s.blocker.arrivals)
			s.failOver()
			require.NoError(t, receiveValue(t, result))
		})
	}
}

func TestQueryLeavesDeposedLeaderInStalledCommit(t *testing.T) {
	s := startStallingService(t)
	s.stallCommits()
	runInBackground(func() error { return localRequests["Submit"](s.ctx, s) })
	receiveValue(t, s.blocker.arrivals)
	s.failOver()
	for _, node := range s.nodes {
		response, err := echoText.RunAt(s.ctx, node, "key", "text")
		require.NoError(t, err)
		require.Equal(t, "text", response)
	}
}

func TestUpdateInStalledCommitEndsWithItsContext(t *testing.T) {
	s := startStallingService(t)
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	result := runInBackground(func() error {
		return s.nodes[s.leader].ListKernels()[0].Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			s.stallCommits()
			_, err := tx.ExecContext(ctx, `INSERT INTO charges VALUES (1)`)
			return err
		})
	})
	receiveValue(t, s.blocker.arrivals)
	cancel()
	require.ErrorIs(t, receiveValue(t, result), callkernel.ErrCommitUnknown)
}
