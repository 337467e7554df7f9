package integration_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// submittedKey is in none of the shards 0, 1 and 2.
const submittedKey = "order-1"

// assignSubmittedKey lists three instances with one shard each in directory, and gives all other shards to the one at ownerIndex.
func (s *ledgerService) assignSubmittedKey(directory *callkernel.Directory, ownerIndex int) {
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

func TestDrainedInstanceStoresNoNewIdempotencyKey(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.assignSubmittedKey(s.directory, 0)
	s.startNodes(0, 1, 2)
	s.useKernel("ledger-0", func(k *callkernel.Kernel) error { return k.ForceDrain(s.ctx) })
	require.ErrorIs(t, s.submitWithShortTimeout(1, submittedKey), context.DeadlineExceeded)
	s.useKernel("ledger-0", func(k *callkernel.Kernel) error { return k.CancelDrain(s.ctx) })
	s.submitEntry(1, submittedKey)
}

func TestInstanceGetsItsShardsOnAnotherNode(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.assignSubmittedKey(s.directory, 0)
	s.configs[0].Setup = failSetup
	s.startNodes(0, 1, 2)
	s.submitEntry(1, submittedKey)
}
