package integration_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// formShardedLedger creates ledger-0 to ledger-2, of which the last has no shards, and returns its lock. Further nodes stay unlisted.
func formShardedLedger(t *testing.T, nodeCount int, settings callkernel.Service) (s *ledgerService, lock []byte) {
	s = newLedgerService(t, nodeCount, settings)
	s.setDevelopment(false)
	s.assignShards(s.directory, "0-1", "2-1023", "")
	s.startNodes(0, 1, 2)
	lock = s.initLedger(0)
	s.waitUntil("every instance runs", func() bool { return s.countKernels() == 3 })
	return s, lock
}

func TestNodeRefusesDirectoryThatContradictsItsLock(t *testing.T) {
	t.Parallel()
	s, lock := formShardedLedger(t, 3, callkernel.Service{Replicas: 1})
	firstID := s.submitEntry(0, submittedKey)
	entries, services := s.directory.ListInstances(), s.directory.ListServices()
	for expectedText, change := range map[string]func([]callkernel.Instance, *callkernel.Service) []callkernel.Instance{
		`set "shards" to "2-1023" on ledger-1 and "" on ledger-2`: func(entries []callkernel.Instance, _ *callkernel.Service) []callkernel.Instance {
			entries[1].Shards, entries[2].Shards = "", "2-1023"
			return entries
		},
		`omits instance "ledger-1"; list it again: instance "ledger-1" owns shards`: func(
			entries []callkernel.Instance, _ *callkernel.Service,
		) []callkernel.Instance {
			entries[0].Shards = "0-1023"
			return []callkernel.Instance{entries[0], entries[2]}
		},
		`run "callkernel drain ledger-2"`: func(entries []callkernel.Instance, _ *callkernel.Service) []callkernel.Instance { return entries[:2] },
		`set "instances: 3" and "keyed: true"`: func(entries []callkernel.Instance, service *callkernel.Service) []callkernel.Instance {
			entries[0].Shards, entries[1].Shards, service.Instances, service.Keyed = "", "", 8, true
			return entries
		},
	} {
		service := services[0]
		changed := change(s.directory.ListInstances(), &service)
		require.ErrorContains(t, s.directory.ReplaceWithServices([]callkernel.Service{service}, changed...), expectedText)
		require.Equal(t, entries, s.directory.ListInstances())

		s.shutDownNodes(s.ctx, 0)
		for _, hasLockFile := range []bool{false, true} {
			config := s.configs[0]
			config.Directory = new(callkernel.Directory)
			require.NoError(t, config.Directory.ReplaceWithServices([]callkernel.Service{service}, changed...))
			if hasLockFile {
				require.NoError(t, config.Directory.SetLock(lock))
			}
			_, err := callkernel.OpenNode(s.ctx, config)
			require.ErrorContains(t, err, expectedText)
		}
		s.startNodes(0)
	}
	require.Equal(t, firstID, s.submitEntry(0, submittedKey))
}

func TestCallerRoutesByLockIfItsDirectoryChangesInstanceCount(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, listedLedger)
	s.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
	s.formService(0, 1, 2)
	shop, shopDirectory := s.startShop(s.directory.GetLock("ledger"))
	s.settings.Instances *= 2
	s.listNodesIn(shopDirectory, 0, 1, 2)
	for _, key := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		require.NoError(t, s.submitFromShop(shop, key)(time.Minute))
	}
}

func TestDevelopmentCallerKeepsInstanceCountOfServiceThatItHasMet(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, listedLedger)
	s.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1, 2)
	config := s.configs[0]
	config.Name, config.Service, config.ListenAddress, config.DataDirectory = "shop-1", "shop", "", t.TempDir()
	config.Directory, config.Setup = s.copyDirectory(), func(context.Context, *callkernel.Kernel) error { return nil }
	runShop := func(keys ...string) (problem string) {
		shop, err := callkernel.OpenNode(s.ctx, config)
		require.NoError(t, err)
		defer func() { require.NoError(t, shop.Shutdown(context.Background())) }()
		for _, key := range keys {
			require.NoError(t, s.submitFromShop(shop, key)(time.Minute))
		}
		return shop.GetStats().Problem
	}
	runShop("first")

	s.settings.Instances *= 2
	s.listNodesIn(config.Directory, 0, 1, 2)
	require.Contains(t, runShop("a", "b", "c", "d", "e", "f", "g", "h"), "The directory changes the instances of service ledger")
}

func TestNodeOfDrainedInstanceTakesOverAnotherOne(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.setDevelopment(false)
	s.assignShards(s.directory, "0-1", "2-1023", "")
	setUp := s.configs[1].Setup
	s.configs[1].Setup = func(ctx context.Context, k *callkernel.Kernel) error {
		if k.Instance().Name == "ledger-0" {
			return errors.New("this node cannot run ledger-0")
		}
		return setUp(ctx, k)
	}
	s.startNodes(0, 1, 2)
	s.initLedger(0)
	s.waitForOpenGate()
	var lock []byte
	s.useKernel("ledger-2", func(k *callkernel.Kernel) (err error) {
		if err = k.Drain(s.ctx); err == nil {
			lock, err = k.RemoveInstance(s.ctx)
		}
		return err
	})
	require.NoError(t, s.directory.SetLock(lock))
	s.abortNodes(0)
	s.backUpRow("ledger-0")
}

func TestDrainedNameIsFinal(t *testing.T) {
	t.Parallel()
	s, _ := formShardedLedger(t, 3, callkernel.Service{Replicas: 1})
	k := s.nodes[2].ListKernels()[0]
	s.waitForOpenGate()
	require.NoError(t, k.Drain(s.ctx))
	lock, err := k.RemoveInstance(s.ctx)
	require.NoError(t, err)
	require.ErrorContains(t, k.CancelDrain(s.ctx), "complete and final")
	_, err = recordEntry.CallAndWait(s.ctx, k, 1, callkernel.WithRoutingKey(submittedKey))
	require.ErrorContains(t, err, "complete and final")
	require.NoError(t, s.directory.SetLock(lock))
	s.shutDownNodes(s.ctx, 0, 2)
	s.startNodes(0) // The directory still lists the drained instance.
	s.deleteDisk(2)
	_, err = callkernel.OpenNode(s.ctx, s.configs[2])
	require.ErrorContains(t, err, "a drained name is final")

	entries := s.directory.ListInstances()
	require.NoError(t, s.directory.Replace(entries[:2]...))
	require.ErrorContains(t, s.directory.Replace(entries...), "a drained name is final")
	s.submitEntry(0, submittedKey)
}

func TestOnlyInstanceKeepsItsShardsWhenServiceGrows(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 2, callkernel.Service{Replicas: 1})
	s.setDevelopment(false)
	s.publishNodes(1)
	s.startNodes(1)
	s.initLedger(1)
	firstID := s.submitEntry(1, submittedKey)
	s.publishNodes(0, 1)
	s.startNodes(0)
	s.initLedger(1)
	s.waitForKernels()
	require.Equal(t, firstID, s.submitEntry(0, submittedKey))
	require.ErrorContains(t, s.directory.Replace(callkernel.AssignShards(s.directory.ListInstances()...)...), "a shard never changes its instance")
}

func TestListedServiceSeparatesItsNodesAndScalesByMovingInstances(t *testing.T) {
	t.Parallel()
	for name, replicaCount := range map[string]int{"single copies": 1, "replicas": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, lock := formShardedLedger(t, 6, callkernel.Service{Replicas: replicaCount})
			s.waitForCopiesOf(3, replicaCount)
			firstID := s.submitEntry(0, submittedKey)
			s.backUpRow("ledger-1")

			s.settings.Instances, s.settings.Keyed = 3, true
			separated := new(callkernel.Directory)
			s.listNodesIn(separated, 0, 1, 2)
			require.NoError(t, separated.SetLock(lock))
			require.ErrorContains(t, s.directory.ReplaceWithServices(separated.ListServices(), separated.ListInstances()...), "restart it")
			s.directory = separated
			for index := range s.configs {
				s.configs[index].Directory = separated
			}
			for index := range 3 {
				require.NoError(t, s.nodes[index].ShutdownForRestart(s.ctx))
				s.startNodes(index)
				require.Equal(t, firstID, s.submitEntry(index, submittedKey))
			}

			s.publishNodes(0, 1, 2, 3, 4, 5)
			s.startNodes(3, 4, 5)
			for _, node := range s.nodes {
				s.waitUntil("the node is ready", func() bool { return node.CheckReady() == nil })
			}
			s.publishNodes(3, 4, 5)
			for index := range 3 {
				require.NoError(t, s.shutDownNodes(s.ctx, index)[0])
				s.deleteDisk(index)
			}
			s.waitForCopiesOf(3, replicaCount)
			require.Equal(t, firstID, s.submitEntry(4, submittedKey))
			require.Equal(t, 1, s.countBackedUpRows("ledger-1"))
			require.Equal(t, lock, s.initLedger(3))
		})
	}
}

func (s *ledgerService) waitForCopiesOf(instanceCount, copyCount int) {
	s.t.Helper()
	s.waitUntil("every instance has its copies", func() bool {
		return s.countKernels() == instanceCount && s.countReplicas(hasReplicaData) == instanceCount*copyCount
	})
}
