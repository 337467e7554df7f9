package integration_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// replaceDiskWithFile leaves a stopped node with content as its only file, that of instance.
func (s *ledgerService) replaceDiskWithFile(index int, instance string, content []byte) {
	s.abortNodes(index)
	s.deleteDisk(index)
	s.writeDatabaseFile(index, instance, content)
}

func (s *ledgerService) writeDatabaseFile(index int, instance string, content []byte) {
	path := s.getDatabasePath(index, instance)
	require.NoError(s.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(s.t, os.WriteFile(path, content, 0o600))
}

func TestOfflineRecoveryRefusesInstanceThatOtherNodesRun(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.startWithInit(0, 1, 2)
	s.replaceDiskWithFile(0, "ledger-0", s.backUpRow("ledger-0"))
	_, err := callkernel.Recover(s.ctx, callkernel.Config{
		Instance: "ledger-0", Path: s.getDatabasePath(0, "ledger-0"), Directory: s.directory, Insecure: true, Logger: s.configs[0].Logger,
	}, callkernel.RecoverOptions{Timeout: time.Minute})
	require.ErrorContains(t, err, "other nodes have a replica of instance ledger-0")
	require.Equal(t, 1, s.countBackedUpRows("ledger-0"))
}

func TestOfflineRecoveryOfBackupNeedsForceWhileNodesAreUnresponsive(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.startWithInit(0, 1, 2)
	s.replaceDiskWithFile(0, "ledger-0", s.backUpRow("ledger-0"))
	s.abortNodes(1, 2)
	recoverFile := func(isForced bool) error {
		_, err := callkernel.Recover(s.ctx, callkernel.Config{
			Instance: "ledger-0", Path: s.getDatabasePath(0, "ledger-0"), Directory: s.directory, Insecure: true, Logger: s.configs[0].Logger,
		}, callkernel.RecoverOptions{Timeout: 100 * time.Millisecond, Force: isForced})
		return err
	}
	require.ErrorContains(t, recoverFile(false), "have not answered: ledger-1, ledger-2")
	require.NoError(t, recoverFile(true))
	require.NoError(t, recoverFile(false), "a repetition needs no Force")
}

// restoreOnOtherNodes stops and unlists those three of six nodes that hold ledger.0, and recovers its backup on the others.
func (s *ledgerService) restoreOnOtherNodes() (holders, others []int) {
	backup := s.backUpRow("ledger.0")
	holders = slices.DeleteFunc(makeIndexes(6), func(index int) bool {
		return !slices.ContainsFunc(s.nodes[index].GetStats().Replicas, hasReplicaData)
	})
	others = slices.DeleteFunc(makeIndexes(6), func(index int) bool { return slices.Contains(holders, index) })
	s.abortNodes(holders...)
	s.publishNodes(others...)
	s.restoreFile(others[0], "ledger.0", backup)
	s.recoverInstance("ledger.0")
	s.waitForCopies(3)
	return holders, others
}

func TestRecoveryRefusesGroupThatRestoreHasReplaced(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, callkernel.Service{Instances: 1})
	s.formService(makeIndexes(6)...)
	holders, _ := s.restoreOnOtherNodes()

	for _, index := range holders { // Like a fence, this keeps the old group from running.
		s.configs[index].Setup = failSetup
	}
	s.publishNodes(makeIndexes(6)...)
	s.startNodes(holders...)
	s.waitUntil("the leader of the old group refuses", func() bool {
		return slices.ContainsFunc(holders, func(index int) bool {
			_, err := s.nodes[index].RecoverInstance(s.ctx, "ledger.0", callkernel.RecoverOptions{})
			return strings.Contains(fmt.Sprint(err), "another node runs it")
		})
	})
}

func TestRecoveryOfRetiredGroupNeedsForceWhileItsSuccessorIsUnresponsive(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, callkernel.Service{Instances: 1})
	s.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
	s.formService(makeIndexes(6)...)
	shop, err := callkernel.Open(s.ctx, callkernel.Config{
		Instance: "shop-1", Path: filepath.Join(t.TempDir(), "shop-1.db"), Directory: s.directory, Insecure: true, Logger: s.configs[0].Logger,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, shop.Shutdown(s.ctx)) }()
	kerneltest.InitService(s.ctx, t, shop, s.directory)
	require.NoError(t, shop.Start(s.ctx))
	s.waitUntil("shop-1 has met ledger.0", func() bool { return !shop.IsUnconfirmed() })
	holders, others := s.restoreOnOtherNodes()
	s.waitUntil("shop-1 has met the successor", func() bool {
		stats, err := shop.GetStats(s.ctx)
		return err == nil && slices.ContainsFunc(stats.Peers, func(peer callkernel.PeerStats) bool { return peer.IsSuccessor })
	})

	s.abortNodes(others...)
	s.publishNodes(makeIndexes(6)...)
	s.startNodes(holders...)
	for _, isForced := range []bool{false, true} {
		s.waitUntil("the leader of the old group answers", func() bool {
			return slices.ContainsFunc(holders, func(index int) bool {
				_, err = s.nodes[index].RecoverInstance(s.ctx, "ledger.0", callkernel.RecoverOptions{Timeout: kerneltest.Timeout, Force: isForced})
				return err == nil || strings.Contains(err.Error(), "replaced by incarnation")
			})
		})
		require.Equal(t, isForced, err == nil, "error: %v", err)
	}
}

func failSetup(context.Context, *callkernel.Kernel) error { return errors.New("the setup fails") }

func TestRestartDuringRestoreKeepsEveryBackup(t *testing.T) {
	t.Parallel()
	const instanceCount = 16
	s := newLedgerService(t, 3, callkernel.Service{Instances: instanceCount})
	s.formService(0, 1, 2)
	backups := map[string][]byte{}
	for index := range instanceCount {
		instance := fmt.Sprint("ledger.", index)
		backups[instance] = s.backUpRow(instance)
	}
	s.abortNodes(0, 1, 2)
	for index := range 3 {
		s.deleteDisk(index)
	}
	for instance, content := range backups {
		s.writeDatabaseFile(0, instance, content)
	}
	s.startNodes(0, 1)
	s.startNodeWithFullDisk(2) // No group gets all its voters.
	s.waitUntil("two nodes have every file", func() bool { return s.countReplicas(hasReplicaData) == 2*instanceCount })
	s.abortNodes(0, 1, 2)
	for _, index := range []int{1, 2} { // They keep only their record, as if no copy had begun.
		paths, err := filepath.Glob(filepath.Join(filepath.Dir(s.getDatabasePath(index, "ledger.0")), "l*"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}

	s.startNodes(1, 2)
	// With slow syncs, the restoring node answers the others long before it leads again.
	slowDisk := base.Environment{FileHooks: base.FileHooks{BeforeSync: func(path string) error {
		if strings.HasPrefix(filepath.Base(path), "log-") {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	}}}
	var err error
	s.nodes[0], err = callkernel.OpenNode(base.WithEnvironment(s.ctx, slowDisk), s.configs[0])
	require.NoError(t, err)
	for instance := range backups {
		s.waitForReplicaProblem(instance, "it is a backup", 1)
	}
	s.waitUntil("every group has its voters", func() bool {
		return s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.HasData && replica.Copies == 3 }) == 3*instanceCount
	})
	require.Zero(t, s.countKernels(), "only an empty database runs without a recovery")
}

func TestBackupOfOtherInstanceFailsOpenNode(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Instances: 2})
	s.formService(0, 1, 2)
	s.replaceDiskWithFile(0, "ledger.0", s.backUpRow("ledger.1"))
	_, err := callkernel.OpenNode(s.ctx, s.configs[0])
	require.Equal(t, callkernel.CodeWrongDatabase, callkernel.GetCode(err))
	require.ErrorContains(t, err, s.getDatabasePath(0, "ledger.0"))
}

func TestReplacedGroupAdvisesEmptyingNoNodeOfItsSuccessor(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 6, callkernel.Service{Instances: 1})
	s.formService(makeIndexes(6)...)
	holders, _ := s.restoreOnOtherNodes()
	for _, index := range holders { // Like a fence, this keeps the old group from running.
		s.configs[index].Setup = failSetup
	}
	s.publishNodes(makeIndexes(6)...)
	s.startNodes(holders...)
	s.waitUntil("a replica of the old group names its own node", func() bool {
		return slices.ContainsFunc(holders, func(index int) bool {
			return slices.ContainsFunc(s.nodes[index].GetStats().Replicas, func(replica callkernel.ReplicaStats) bool {
				require.NotContains(t, replica.Problem, "Give that node")
				return strings.Contains(replica.Problem, "restart node "+s.configs[index].Name+" with an empty disk")
			})
		})
	})
}
