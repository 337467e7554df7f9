package integration_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func getLockedGeneration(t *testing.T, content []byte, instance string) uint16 {
	t.Helper()
	lock, err := directory.ParseLock("lock", content)
	require.NoError(t, err)
	return lock.Generations[instance]
}

func (s *ledgerService) getIncarnation(instance string) (incarnation string) {
	s.useKernel(instance, func(k *callkernel.Kernel) error {
		stats, err := k.GetStats(s.ctx)
		incarnation = stats.Incarnation
		return err
	})
	return incarnation
}

func (s *ledgerService) waitForOpenGate() {
	s.waitUntil("every node has database format 8", func() bool {
		return !slices.ContainsFunc(s.listStats(), func(stats callkernel.NodeStats) bool { return stats.Membership.DatabaseFormat < record.Format8 })
	})
}

func TestRetiredInstanceGetsOneEmptySuccessor(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		s.initLedger(0)
		s.waitForKernels()
		instance, node := fmt.Sprint("ledger-", len(all)-1), len(all)-1
		if s.settings.Instances > 0 {
			instance = "ledger.0"
		}
		for expectedGeneration := range uint16(2) {
			s.backUpRow(instance)
			lost := s.getIncarnation(instance)
			s.waitUntil("a replica prevents a successor", func() bool {
				_, err := s.nodes[node].CreateSuccessor(s.ctx, instance, callkernel.SuccessorOptions{Incarnations: []string{lost}})
				return callkernel.GetCode(err) == callkernel.CodeInvalidArgument
			})
			s.replaceDisks(all...)
			s.requireFor(time.Second, "nothing starts empty", func() bool { return s.countReplicas(hasReplicaData) == 0 })

			lock, err := s.nodes[node].CreateSuccessor(s.ctx, instance, callkernel.SuccessorOptions{Incarnations: []string{lost}})
			require.NoError(t, err)
			require.Equal(t, expectedGeneration+1, getLockedGeneration(t, lock, instance))
			require.Zero(t, s.countBackedUpRows(instance))
			require.Equal(t, 1, s.countKernels())
		}
	})
}

func TestSuccessorHasItsPausesOnlyFromItsCreation(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		s.initLedger(0)
		s.waitForKernels()
		instance, node := fmt.Sprint("ledger-", len(all)-1), len(all)-1
		if s.settings.Instances > 0 {
			instance = "ledger.0"
		}
		options := callkernel.SuccessorOptions{Incarnations: []string{s.getIncarnation(instance)}, Pauses: []callkernel.Pause{{Method: "other.book"}}}
		s.replaceDisks(all...)
		_, err := s.nodes[node].CreateSuccessor(s.ctx, instance, options)
		require.ErrorContains(t, err, `method "other.book" is not ledger.NAME`)
		options.Pauses = []callkernel.Pause{
			{Method: "ledger.book", Reason: "an audit", Operator: "ada", PausedAt: time.Unix(1e9, 0)}, {PausedAt: time.Unix(2e9, 0)},
		}
		_, err = s.nodes[node].CreateSuccessor(s.ctx, instance, options)
		require.NoError(t, err)
		requirePauses := func(expected []callkernel.Pause) {
			var stats callkernel.Stats
			s.useKernel(instance, func(k *callkernel.Kernel) (err error) {
				stats, err = k.GetStats(s.ctx)
				return err
			})
			require.True(t, slices.EqualFunc(expected, stats.Pauses, func(a, b callkernel.Pause) bool {
				return a.Method == b.Method && a.DescribeOrigin() == b.DescribeOrigin()
			}), "%+v", stats.Pauses)
		}
		requirePauses(options.Pauses)
		s.useKernel(instance, func(k *callkernel.Kernel) error {
			_, err := k.Resume(s.ctx, "")
			return err
		})
		s.abortNodes(all...)
		s.startNodes(all...)
		requirePauses(options.Pauses[:1])
	})
}

func TestSuccessorReplacesGroupThatHasOnlyItsLogs(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		s.initLedger(0)
		s.waitForKernels()
		s.waitForOpenGate()
		instance, node := fmt.Sprint("ledger-", len(all)-1), len(all)-1
		if s.settings.Instances > 0 {
			instance = "ledger.0"
		}
		s.backUpRow(instance)
		lost := s.getIncarnation(instance)
		s.waitUntil("every replica has applied the row", func() bool {
			return s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.AppliedIndex < replica.LastIndex }) == 0
		})
		s.abortNodes(all...)
		for _, index := range all {
			paths, err := filepath.Glob(s.getDatabasePath(index, instance) + "-*")
			require.NoError(t, err)
			for _, path := range append(paths, s.getDatabasePath(index, instance)) {
				require.NoError(t, os.RemoveAll(path))
			}
		}
		if s.settings.Replicas == 1 { // Its log may have the only copy of the latest commits, and waits for the file.
			s.startNodes(all...)
			_, err := s.nodes[node].CreateSuccessor(s.ctx, instance, callkernel.SuccessorOptions{Incarnations: []string{lost}})
			require.ErrorContains(t, err, "a node has a replica")
			return
		}
		damagedPath, damagedContent := s.getDatabasePath(0, instance), bytes.Repeat([]byte{1}, 8192)
		require.NoError(t, os.WriteFile(damagedPath, damagedContent, 0o600))
		s.startNodes(all...)
		s.waitUntil("the nodes have noticed the loss, and create a successor", func() bool {
			_, err := s.nodes[node].CreateSuccessor(s.ctx, instance, callkernel.SuccessorOptions{Incarnations: []string{lost}})
			return err == nil
		})
		require.Zero(t, s.countBackedUpRows(instance))
		s.waitForKernels()
		kept, err := os.ReadFile(damagedPath + ".unused")
		require.NoError(t, err)
		require.Equal(t, damagedContent, kept)
	})
}

// The retirement is in neither database, and the retired node has the lock from before it.
func TestLockKeepsRestoredPeerFromAcceptingRetiredDatabase(t *testing.T) {
	t.Parallel()
	s, earlierLock := formShardedLedger(t, 3, callkernel.Service{Replicas: 1})
	s.submitEntry(0, submittedKey)
	s.waitForOpenGate()
	s.shutDownNodes(s.ctx, 0, 1, 2)
	lock, err := directory.ParseLock("lock", earlierLock)
	require.NoError(t, err)
	s.configs[1].Directory = s.copyDirectory(earlierLock)
	s.configs[0].Directory = s.copyDirectory(lock.WithGeneration("ledger-1", 1).Marshal())
	s.startNodes(0, 1)
	s.useKernel("ledger-0", func(k *callkernel.Kernel) error {
		return k.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := recordEntry.Call(ctx, tx, 5, callkernel.WithRoutingKey(submittedKey))
			return err
		})
	})
	s.waitForReplicaProblem("ledger-1", "has retired its incarnation", 1)
}

func TestRecoveryRaisesGenerationWithoutNewLock(t *testing.T) {
	t.Parallel()
	s, earlierLock := formShardedLedger(t, 3, callkernel.Service{Replicas: 1})
	s.submitEntry(0, submittedKey)
	s.waitForOpenGate()
	backup := s.backUpRow("ledger-1")
	s.shutDownNodes(s.ctx, 1)
	originalDisk := t.TempDir()
	require.NoError(t, os.Rename(s.configs[1].DataDirectory, originalDisk+"/data"))
	s.writeDatabaseFile(1, "ledger-1", backup)
	_, err := callkernel.Recover(s.ctx, callkernel.Config{
		Instance: "ledger-1", Path: s.getDatabasePath(1, "ledger-1"), Directory: s.directory, Insecure: true, Logger: s.configs[1].Logger,
	}, callkernel.RecoverOptions{Timeout: time.Minute, Force: true})
	require.NoError(t, err)
	s.startNodes(1)
	require.Equal(t, 1, s.countBackedUpRows("ledger-1"))

	s.waitUntil("another node has the generation", func() bool {
		lock, err := s.nodes[2].InitService(s.ctx, callkernel.InitOptions{})
		return err == nil && getLockedGeneration(t, lock, "ledger-1") == 1
	})
	s.shutDownNodes(s.ctx, 0, 1, 2)
	s.useNewDirectory(earlierLock)
	s.startNodes(2)
	lock, err := s.nodes[2].InitService(s.ctx, callkernel.InitOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 1, getLockedGeneration(t, lock, "ledger-1"), "an earlier lock has lowered the generation")

	s.deleteDisk(1)
	require.NoError(t, os.Rename(originalDisk+"/data", s.configs[1].DataDirectory))
	s.configs[1].Directory = s.copyDirectory(lock)
	s.abortNodes(2)
	s.startNodes(1)
	s.waitForReplicaProblem("ledger-1", "has given the instance generation 1", 1)
}

func TestRecoveryThatReachesNoPeerNeedsForce(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 1, callkernel.Service{Replicas: 1})
	s.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
	s.publishNodes(0)
	s.startNodes(0)
	s.replaceDiskWithFile(0, "ledger-0", s.backUpRow("ledger-0"))
	config := callkernel.Config{
		Instance: "ledger-0", Path: s.getDatabasePath(0, "ledger-0"), Directory: s.directory, Insecure: true, Logger: s.configs[0].Logger,
	}
	_, err := callkernel.Recover(s.ctx, config, callkernel.RecoverOptions{Timeout: 100 * time.Millisecond})
	require.ErrorIs(t, err, base.ErrNoPeerAnswered)
	report, err := callkernel.Recover(s.ctx, config, callkernel.RecoverOptions{Timeout: 100 * time.Millisecond, Force: true})
	require.NoError(t, err)
	require.Len(t, report.UnreachablePeers, 1)
}
