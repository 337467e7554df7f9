package integration_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// movedKey is in none of the shards 0, 1 and 2.
const movedKey = "order-1"

// assignMovedKey lists three instances with one shard each in directory, and gives all other shards to the one at ownerIndex.
func (s *ledgerService) assignMovedKey(directory *callkernel.Directory, ownerIndex int) {
	shardsByIndex := []string{"0", "1", "2"}
	shardsByIndex[ownerIndex] += ",3-1023"
	s.assignShards(directory, shardsByIndex...)
}

func (s *ledgerService) assignShards(directory *callkernel.Directory, shardsByIndex ...string) {
	var entries []callkernel.Instance
	for index, shards := range shardsByIndex {
		config := s.configs[index]
		entries = append(entries, callkernel.Instance{Name: config.Name, Service: "ledger", Address: config.ListenAddress, Shards: shards})
	}
	require.NoError(s.t, directory.ReplaceWithServices([]callkernel.Service{s.settings}, entries...))
}

// submitEntry returns the id of a finished call with key.
func (s *ledgerService) submitEntry(nodeIndex int, key string) callkernel.CallID {
	s.t.Helper()
	id, err := recordEntry.Submit(s.ctx, s.nodes[nodeIndex], key, 1, callkernel.WithRoutingKey(key))
	require.NoError(s.t, err)
	_, err = recordEntry.WaitAt(s.ctx, s.nodes[nodeIndex], id)
	require.NoError(s.t, err)
	return id
}

func (s *ledgerService) submitWithShortTimeout(nodeIndex int, key string) error {
	ctx, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
	defer cancel()
	_, err := recordEntry.Submit(ctx, s.nodes[nodeIndex], key, 1, callkernel.WithRoutingKey(key))
	return err
}

func TestIdempotencyKeySurvivesMovesOfItsShard(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.assignMovedKey(s.directory, 0)
	s.startNodes(0, 1, 2)
	firstID := s.submitEntry(0, movedKey)
	for _, ownerIndex := range []int{1, 2, 0, 1} {
		s.assignMovedKey(s.directory, ownerIndex)
		for nodeIndex := range s.nodes {
			require.Equal(t, firstID, s.submitEntry(nodeIndex, movedKey), "ownerIndex=%d, nodeIndex=%d", ownerIndex, nodeIndex)
		}
	}
	_, err := recordEntry.Submit(s.ctx, s.nodes[2], movedKey, 2, callkernel.WithRoutingKey(movedKey))
	require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
	require.NotEqual(t, firstID.Epoch, s.submitEntry(0, "order-2").Epoch, "the new owner makes the call of a new key")
}

func TestIdempotencyKeySurvivesDivisionOfOnlyInstance(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Replicas: 1})
	s.publishNodes(0)
	s.startNodes(0)
	firstID, err := recordEntry.Submit(s.ctx, s.nodes[0], movedKey, 1, callkernel.WithRoutingKey(movedKey), callkernel.WithDelay(time.Hour))
	require.NoError(t, err)
	s.assignMovedKey(s.directory, 1)
	s.startNodes(1, 2)
	repeatedID, err := recordEntry.Submit(s.ctx, s.nodes[1], movedKey, 1, callkernel.WithRoutingKey(movedKey), callkernel.WithDelay(time.Hour))
	require.NoError(t, err)
	require.Equal(t, firstID, repeatedID)
}

func TestFormerOwnerStoresNoNewIdempotencyKey(t *testing.T) {
	t.Parallel()
	s, earlierDirectory := newLedgerService(t, 3, callkernel.Service{Replicas: 1}), new(callkernel.Directory)
	s.configs[2].Directory = earlierDirectory
	s.assignMovedKey(s.directory, 0)
	s.assignMovedKey(earlierDirectory, 0)
	s.startNodes(0, 1, 2)
	s.submitEntry(2, "order-2")
	s.assignMovedKey(s.directory, 1)
	firstID := s.submitEntry(1, movedKey)
	require.ErrorIs(t, s.submitWithShortTimeout(2, movedKey), context.DeadlineExceeded)
	s.assignMovedKey(earlierDirectory, 1)
	require.Equal(t, firstID, s.submitEntry(2, movedKey))
}

func TestSubmitWaitsForFormerOwnerAfterRestart(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Replicas: 1})
	s.assignMovedKey(s.directory, 0)
	s.startNodes(0, 1, 2)
	firstID := s.submitEntry(0, movedKey)
	s.assignMovedKey(s.directory, 1)
	s.submitEntry(1, "order-2")
	s.shutDownNodes(s.ctx, 0, 1)
	s.startNodes(1)
	s.submitEntry(1, "order-2")
	require.ErrorIs(t, s.submitWithShortTimeout(1, movedKey), context.DeadlineExceeded)
	s.startNodes(0)
	require.Equal(t, firstID, s.submitEntry(1, movedKey))
}

func TestFormerOwnerIsNotNeededAfterItsKeysHaveExpired(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Replicas: 1})
	for index := range s.configs {
		s.configs[index].Retention, s.configs[index].IdempotencyKeyRetention = 2*time.Second, 2*time.Second
	}
	s.assignMovedKey(s.directory, 0)
	s.startNodes(0, 1, 2)
	s.waitUntil("the first owner has a key", func() bool { return s.submitWithShortTimeout(0, movedKey) == nil })
	s.assignMovedKey(s.directory, 1)
	s.waitUntil("the second owner has a key", func() bool { return s.submitWithShortTimeout(1, "order-2") == nil })
	s.waitUntil("the second owner has forgotten the first", func() bool {
		stats, err := s.nodes[1].ListKernels()[0].GetStats(s.ctx)
		return err == nil && len(stats.FormerOwners) == 0
	})
	s.shutDownNodes(s.ctx, 0)
	_, err := recordEntry.Submit(s.ctx, s.nodes[1], "order-3", 1, callkernel.WithRoutingKey(movedKey))
	require.NoError(t, err)
}

func TestDrainedInstanceStoresNoNewIdempotencyKey(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.assignMovedKey(s.directory, 0)
	s.startNodes(0, 1, 2)
	s.waitForShardState("ledger-0", "0,3-1023", "")
	s.useKernel("ledger-0", func(k *callkernel.Kernel) error { return k.Drain(s.ctx) })
	require.ErrorIs(t, s.submitWithShortTimeout(1, movedKey), context.DeadlineExceeded)
	s.assignShards(s.directory, "", "0-1,3-1023", "2")
	s.submitEntry(1, movedKey)
}
