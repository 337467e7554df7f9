package integration_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gulmarfreight/callkernel"
)

// waitForShardState waits until instance owns ownedShards, and its Stats.ShardHandoff contains handoffText.
func (s *ledgerService) waitForShardState(instance, ownedShards, handoffText string) {
	s.t.Helper()
	s.waitUntil(instance+" owns ["+ownedShards+"] and reports ["+handoffText+"]", func() bool {
		var stats callkernel.Stats
		s.useKernel(instance, func(k *callkernel.Kernel) (err error) {
			stats, err = k.GetStats(s.ctx)
			return err
		})
		return stats.OwnedShards == ownedShards && strings.Contains(stats.ShardHandoff, handoffText)
	})
}

// failSetup keeps the node at index from starting any instance until allowSetup is called.
func (s *ledgerService) failSetup(index int) (allowSetup func()) {
	var isAllowed atomic.Bool
	s.configs[index].Setup = func(ctx context.Context, k *callkernel.Kernel) error {
		if !isAllowed.Load() {
			return context.Canceled
		}
		return setUpLedger(ctx, k)
	}
	return func() { isAllowed.Store(true) }
}

func TestFirstClaimSucceedsOnAnotherNode(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.assignMovedKey(s.directory, 0)
	s.failSetup(0)
	s.startNodes(0, 1, 2)
	s.waitForShardState("ledger-0", "0,3-1023", "")
}

func TestFirstClaimOfMovedShardsWaitsForOwnNode(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, callkernel.Service{})
	s.assignMovedKey(s.directory, 0)
	s.startNodes(0, 1, 2)
	s.waitForShardState("ledger-0", "0,3-1023", "")
	allowSetup := s.failSetup(3)
	s.assignShards(s.directory, "0", "1", "2", "3-1023")
	s.startNodes(3)
	s.waitForShardState("ledger-3", "", "shards 3-1023 wait until node ledger-3")
	allowSetup()
	s.shutDownNodes(s.ctx, 3)
	s.startNodes(3)
	s.waitForShardState("ledger-3", "3-1023", "")
}
