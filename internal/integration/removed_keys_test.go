package integration_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// newRemovalService returns a service of one instance with a short AckDelay, for which a drain waits after a call of the instance to itself.
func newRemovalService(t *testing.T) *ledgerService {
	s := newLedgerService(t, 1, callkernel.Service{Replicas: 1})
	s.publishNodes(0)
	environment := system.GetEnvironment(s.ctx)
	environment.AdjustLimits = func(limits *base.Limits) { limits.AckDelay = 100 * time.Millisecond }
	s.ctx = base.WithEnvironment(s.ctx, environment)
	return s
}

func TestDrainIsRefusedWhileIdempotencyKeyIsStored(t *testing.T) {
	t.Parallel()
	s := newRemovalService(t)
	s.startNodes(0)
	firstID, k := s.submitEntry(0, submittedKey), s.nodes[0].ListKernels()[0]
	require.ErrorIs(t, k.Drain(s.ctx), callkernel.ErrDraining)
	require.ErrorContains(t, k.DrainAndAbandonFailedCalls(s.ctx), "idempotency keys")
	s.submitEntry(0, "order-2") // The instance still accepts keys.
	require.Equal(t, firstID, s.submitEntry(0, submittedKey))
	require.ErrorIs(t, k.Drain(s.ctx), callkernel.ErrDraining)
	require.NoError(t, k.DrainAndAbandonKeys(s.ctx))
}

func TestDrainSucceedsAfterIdempotencyKeysHaveExpired(t *testing.T) {
	t.Parallel()
	s := newRemovalService(t)
	s.configs[0].Retention, s.configs[0].IdempotencyKeyRetention = time.Second, time.Second
	s.startNodes(0)
	s.waitUntil("the owner has a key", func() bool { return s.submitWithShortTimeout(0, submittedKey) == nil })
	s.waitUntil("the drain succeeds", func() bool { return s.nodes[0].ListKernels()[0].Drain(s.ctx) == nil })
}

func TestDrainAbandonsExpiredKeyWithItsFailedCall(t *testing.T) {
	t.Parallel()
	s, k, _ := startDrainBehindFailedCall(t)
	require.NoError(t, k.DrainAndAbandonFailedCalls(s.ctx))
}

func TestDrainKeepsExpiredKeyOfRedrivenCall(t *testing.T) {
	t.Parallel()
	s, k, failedID := startDrainBehindFailedCall(t)
	require.NoError(t, k.CancelDrain(s.ctx))
	require.NoError(t, k.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.Redrive(ctx, failedID, callkernel.RedriveOptions{})
		return err
	}))
	require.ErrorIs(t, k.DrainAndAbandonFailedCalls(s.ctx), base.ErrStoredKeys)
}

// startDrainBehindFailedCall returns once only a failed call, whose key has expired, keeps the drain of k from completing.
func startDrainBehindFailedCall(t *testing.T) (s *ledgerService, k *callkernel.Kernel, failedID callkernel.CallID) {
	t.Helper()
	s = newRemovalService(t)
	s.configs[0].Retention, s.configs[0].IdempotencyKeyRetention = time.Second, time.Second
	s.configs[0].Setup = func(_ context.Context, k *callkernel.Kernel) error {
		recordEntry.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) {
			return 0, callkernel.Permanent(errors.New("declined"))
		})
		return nil
	}
	s.startNodes(0)
	s.waitUntil("the owner has a key", func() bool { return s.submitWithShortTimeout(0, submittedKey) == nil })
	s.waitUntil("the call has failed", func() bool {
		for found, err := range s.nodes[0].ListKernels()[0].FindCalls(s.ctx, callkernel.CallFilter{Redrivable: true}) {
			failedID = found.CallID
			return err == nil
		}
		return false
	})
	k = s.nodes[0].ListKernels()[0]
	s.waitUntil("the drain names the failed call", func() bool { return errors.Is(k.Drain(s.ctx), base.ErrFailedCalls) })
	return s, k, failedID
}

// startCallOfDrainedInstance returns the id of a finished call of ledger-2, which is drained and stopped, and a function that unlists it.
func startCallOfDrainedInstance(t *testing.T) (s *ledgerService, id callkernel.CallID, unlist func()) {
	s, _ = formShardedLedger(t, 3, callkernel.Service{Replicas: 1})
	s.waitForOpenGate()
	k := s.nodes[2].ListKernels()[0]
	require.NoError(t, k.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = recordEntry.Call(ctx, tx, 1, callkernel.WithRoutingKey(submittedKey))
		return err
	}))
	_, err := recordEntry.WaitAt(s.ctx, s.nodes[0], id)
	require.NoError(t, err)
	require.NoError(t, k.Drain(s.ctx))
	lock, err := k.RemoveInstance(s.ctx)
	require.NoError(t, err)
	s.shutDownNodes(s.ctx, 2)
	return s, id, func() {
		require.NoError(t, s.directory.SetLock(lock))
		s.assignShards(s.directory, "0-1", "2-1023")
	}
}

func TestWaitAndCancelEndWithRemovalOfInstance(t *testing.T) {
	t.Parallel()
	s, id, unlist := startCallOfDrainedInstance(t)
	node, waitResult, cancelResult := s.nodes[0], make(chan error, 1), make(chan error, 1)
	go func() {
		_, err := recordEntry.WaitAt(s.ctx, node, id)
		waitResult <- err
	}()
	go func() {
		_, err := node.Cancel(s.ctx, id)
		cancelResult <- err
	}()
	s.requireFor(500*time.Millisecond, "both wait for the listed instance", func() bool { return len(waitResult)+len(cancelResult) == 0 })
	unlist()
	require.ErrorIs(t, <-waitResult, callkernel.ErrCommitUnknown)
	require.ErrorIs(t, <-cancelResult, callkernel.ErrCommitUnknown)
}

func TestCallOfRemovedInstanceIsUnknownAtNodeThatHasReadIt(t *testing.T) {
	t.Parallel()
	s, id, unlist := startCallOfDrainedInstance(t)
	unlist()
	s.waitUntil("the call is unknown", func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		_, err := s.nodes[0].GetStatus(ctx, id)
		return errors.Is(err, callkernel.ErrUnknownCall)
	})
}
