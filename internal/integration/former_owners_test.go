package integration_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// submitMovedKey routes its call to shard 0, so that no drain waits for it.
func (s *ledgerService) submitMovedKey() callkernel.CallID {
	s.t.Helper()
	keyNumber := 0
	for callkernel.GetShard(strconv.Itoa(keyNumber)) != 0 {
		keyNumber++
	}
	id, err := recordEntry.Submit(s.ctx, s.nodes[0], movedKey, 1, callkernel.WithRoutingKey(strconv.Itoa(keyNumber)))
	require.NoError(s.t, err)
	_, err = recordEntry.WaitAt(s.ctx, s.nodes[0], id)
	if callkernel.GetCode(err) != callkernel.CodeUnknownCall { // A short Retention can expire first.
		require.NoError(s.t, err)
	}
	return id
}

// startSingleCopies starts three instances, and returns the id of the call that ledger-2 has made for movedKey.
func startSingleCopies(t *testing.T) (*ledgerService, callkernel.CallID) {
	s := newLedgerService(t, 3, callkernel.Service{Replicas: 1})
	s.assignMovedKey(s.directory, 2)
	s.startNodes(0, 1, 2)
	s.waitForShardState("ledger-0", "0", "")
	s.waitForShardState("ledger-1", "1", "")
	return s, s.submitMovedKey()
}

func (s *ledgerService) drainThirdInstance() {
	s.useKernel("ledger-2", func(k *callkernel.Kernel) error { return k.DrainAndAbandonKeys(s.ctx) })
}

func (s *ledgerService) waitForFormerOwners(instance string, expected ...string) {
	s.t.Helper()
	s.waitUntil(instance+" has the expected former owners", func() bool {
		var stats callkernel.Stats
		s.useKernel(instance, func(k *callkernel.Kernel) (err error) {
			stats, err = k.GetStats(s.ctx)
			return err
		})
		return slices.Equal(stats.FormerOwners, expected)
	})
}

func TestSubmitStopsWaitingForRemovedInstance(t *testing.T) {
	t.Parallel()
	for name, isFormerOwner := range map[string]bool{"owner": false, "former owner": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := startSingleCopies(t)
			s.drainThirdInstance()
			if isFormerOwner {
				s.assignShards(s.directory, "0", "1-1023", "")
				s.waitForFormerOwners("ledger-1", "ledger-2")
			}
			s.shutDownNodes(s.ctx, 2)
			result := make(chan error, 1)
			go func(node *callkernel.Node) {
				_, err := recordEntry.Submit(s.ctx, node, "order-2", 1, callkernel.WithRoutingKey("order-2"))
				result <- err
			}(s.nodes[0])
			require.ErrorIs(t, s.submitWithShortTimeout(0, "order-2"), context.DeadlineExceeded)
			s.assignShards(s.directory, "0", "1-1023")
			require.NoError(t, <-result)
		})
	}
}

func TestWaitAndCancelEndWithRemovalOfInstance(t *testing.T) {
	t.Parallel()
	s, id := startSingleCopies(t)
	s.drainThirdInstance()
	s.shutDownNodes(s.ctx, 2)
	node, waitResult, cancelResult := s.nodes[0], make(chan error, 1), make(chan error, 1)
	go func() {
		_, err := recordEntry.WaitAt(s.ctx, node, id)
		waitResult <- err
	}()
	go func() {
		_, err := node.Cancel(s.ctx, id)
		cancelResult <- err
	}()
	require.ErrorIs(t, s.submitWithShortTimeout(0, "order-2"), context.DeadlineExceeded)
	s.assignShards(s.directory, "0", "1-1023")
	require.ErrorIs(t, <-waitResult, callkernel.ErrCommitUnknown)
	require.ErrorIs(t, <-cancelResult, callkernel.ErrCommitUnknown)
}

func TestClaimStoresUnreachableDrainedInstanceAsFormerOwner(t *testing.T) {
	t.Parallel()
	s, firstID := startSingleCopies(t)
	s.drainThirdInstance()
	s.shutDownNodes(s.ctx, 2)
	s.assignShards(s.directory, "0", "1-1023", "")
	s.waitForShardState("ledger-1", "1-1023", "")
	s.startNodes(2)
	require.Equal(t, firstID, s.submitMovedKey())
}

func TestStatsReportFormerOwnerThatWasRemovedWithoutDrain(t *testing.T) {
	t.Parallel()
	s, _ := startSingleCopies(t)
	s.assignShards(s.directory, "0", "1-1023", "")
	s.waitForShardState("ledger-1", "1-1023", "")
	s.assignShards(s.directory, "0", "1-1023")
	s.waitForShardState("ledger-1", "1-1023", "former owner ledger-2")
}

func TestRecoveredInstanceReportsKeysOfItsBackup(t *testing.T) {
	t.Parallel()
	s, firstID := startSingleCopies(t)
	backup := s.backUpRow("ledger-2")
	s.assignMovedKey(s.directory, 1)
	s.waitForShardState("ledger-1", "1,3-1023", "")
	s.replaceDiskWithFile(2, "ledger-2", backup)
	_, err := callkernel.Recover(s.ctx, callkernel.Config{
		Instance: "ledger-2", Path: s.getDatabasePath(2, "ledger-2"), Directory: s.directory, Insecure: true, Logger: s.configs[2].Logger,
	}, callkernel.RecoverOptions{Timeout: time.Minute})
	require.NoError(t, err)
	s.startNodes(2)
	s.assignMovedKey(s.directory, 0)
	require.Equal(t, firstID, s.submitMovedKey())
}

func TestKeyQueryKeepsDrainOfItsSender(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Replicas: 1})
	for index := range s.configs {
		s.configs[index].Retention, s.configs[index].IdempotencyKeyRetention = 2*time.Second, 2*time.Second
	}
	s.assignMovedKey(s.directory, 0)
	s.startNodes(0, 1, 2)
	s.submitMovedKey()
	s.assignMovedKey(s.directory, 2)
	s.waitForShardState("ledger-2", "2-1023", "")
	s.drainThirdInstance()
	s.waitForFormerOwners("ledger-2") // Only the answer to a key query removes ledger-0.
	s.shutDownNodes(s.ctx, 2)
	s.assignShards(s.directory, "0,2-1023", "1")
	s.waitForShardState("ledger-0", "0,2-1023", "")
}
