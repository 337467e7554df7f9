package integration_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func (s *ledgerService) getDatabasePath(index int, instance string) string {
	config := s.configs[index]
	if instance == config.Name {
		return filepath.Join(config.DataDirectory, instance+".db")
	}
	return filepath.Join(config.DataDirectory, config.Name+".db.replicas", instance+".db")
}

// useKernel repeats operation until it succeeds on a kernel of instance.
func (s *ledgerService) useKernel(instance string, operation func(*callkernel.Kernel) error) {
	s.t.Helper()
	s.waitUntil("an operation succeeds on "+instance, func() bool {
		return slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool {
			return node != nil && slices.ContainsFunc(node.ListKernels(), func(k *callkernel.Kernel) bool {
				return k.Instance().Name == instance && operation(k) == nil
			})
		})
	})
}

// backUpRow commits a row with the amount 77 on instance, and returns the content of a backup that has it.
func (s *ledgerService) backUpRow(instance string) []byte {
	path := filepath.Join(s.t.TempDir(), "backup.db")
	s.useKernel(instance, func(k *callkernel.Kernel) error {
		if err := k.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, `REPLACE INTO entries (rowid, amount) VALUES (77, 77)`)
			return err
		}); err != nil {
			return err
		}
		reader, err := database.OpenReader(k.Config().Path)
		require.NoError(s.t, err)
		defer func() { require.NoError(s.t, reader.Close()) }()
		return reader.Backup(s.ctx, path, store.MarkAsCopy)
	})
	content, err := os.ReadFile(path)
	require.NoError(s.t, err)
	return content
}

func (s *ledgerService) countBackedUpRows(instance string) (rowCount int) {
	s.useKernel(instance, func(k *callkernel.Kernel) error {
		return k.View(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return tx.QueryRowContext(ctx, `SELECT count(*) FROM entries WHERE amount = 77`).Scan(&rowCount)
		})
	})
	return rowCount
}

func (s *ledgerService) replaceDisks(indexes ...int) {
	s.abortNodes(indexes...)
	for _, index := range indexes {
		s.deleteDisk(index)
	}
	s.startNodes(indexes...)
}

// restoreFile restarts a node with content as its file of instance.
func (s *ledgerService) restoreFile(index int, instance string, content []byte) {
	s.abortNodes(index)
	path := s.getDatabasePath(index, instance)
	for _, suffix := range []string{"-wal", "-shm"} {
		require.NoError(s.t, os.RemoveAll(path+suffix))
	}
	require.NoError(s.t, os.WriteFile(path, content, 0o600))
	s.startNodes(index)
}

func (s *ledgerService) recoverInstance(instance string) callkernel.RecoveryReport {
	s.t.Helper()
	return s.recoverInstanceWithin(instance, time.Second)
}

// recoverInstanceWithin waits at most peerTimeout for the peers.
func (s *ledgerService) recoverInstanceWithin(instance string, peerTimeout time.Duration) (report callkernel.RecoveryReport) {
	s.t.Helper()
	s.waitUntil(instance+" is recovered", func() bool {
		return slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool {
			if node == nil {
				return false
			}
			var err error
			report, err = node.RecoverInstance(s.ctx, instance, callkernel.RecoverOptions{Timeout: peerTimeout})
			return err == nil || callkernel.GetCode(err) == callkernel.CodeUnaccounted
		})
	})
	return report
}

func (s *ledgerService) waitForReplicaProblem(instance, text string, replicaCount int) {
	s.t.Helper()
	s.waitUntil("replicas report "+text, func() bool {
		return s.countReplicas(func(replica callkernel.ReplicaStats) bool {
			return replica.Instance == instance && strings.Contains(replica.Problem, text)
		}) >= replicaCount
	})
}

func TestBackupReplacesEmptyDatabaseOfRestartedNodes(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1, 2)
	shop, err := callkernel.Open(s.ctx, callkernel.Config{
		Instance: "shop-1", Path: filepath.Join(t.TempDir(), "shop-1.db"), Directory: s.directory, Insecure: true, Development: true,
		Logger: s.configs[0].Logger,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, shop.Shutdown(s.ctx)) }()
	require.NoError(t, shop.Start(s.ctx))
	s.waitUntil("shop-1 knows ledger-0", func() bool {
		stats, err := shop.GetStats(s.ctx)
		require.NoError(t, err)
		return slices.ContainsFunc(stats.Peers, func(peer callkernel.PeerStats) bool { return peer.Instance == "ledger-0" && peer.Connected })
	})
	backup := s.backUpRow("ledger-0")
	s.replaceDisks(0, 1, 2)
	s.waitForReplicaProblem("ledger-0", "knows the instance by incarnation", 1)

	s.restoreFile(0, "ledger-0", backup)
	s.waitForReplicaProblem("ledger-0", "it is a backup", 1)
	s.recoverInstance("ledger-0")
	require.Equal(t, 1, s.countBackedUpRows("ledger-0"))
}

// loseDisksOneAfterAnother returns a service whose nodes know the group of ledger.0 but have no data, and a backup of that instance.
func loseDisksOneAfterAnother(t *testing.T) (*ledgerService, []byte) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Instances: 1})
	s.formService(0, 1, 2)
	backup := s.backUpRow("ledger.0")
	s.replaceDisks(1, 2)
	s.waitForReplicaProblem("ledger.0", "The data on ledger-1 and ledger-2 is lost", 3)
	s.replaceDisks(0)
	s.waitForReplicaProblem("ledger.0", "No replica is left", 3)
	return s, backup
}

func TestBackupContinuesKnownGroupWithoutData(t *testing.T) {
	s, backup := loseDisksOneAfterAnother(t)
	s.restoreFile(1, "ledger.0", backup)
	first := s.recoverInstance("ledger.0")
	require.Equal(t, 1, s.countBackedUpRows("ledger.0"))
	s.waitForCopies(3)
	require.Equal(t, first.Incarnation, s.recoverInstance("ledger.0").Incarnation, "the recovery can be repeated while the instance runs")
}

func TestRestoreThatLacksANodeSaysSo(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Instances: 1})
	s.formService(0, 1, 2)
	backup := s.backUpRow("ledger.0")
	s.abortNodes(1, 2)
	s.deleteDisk(1)
	s.deleteDisk(2)
	s.replaceDiskWithFile(0, "ledger.0", backup)
	s.startNodes(0, 1)
	for index := range 2 {
		s.waitForProblem(index, "The restored files of ledger.0 are used once every node in the directory or DNS responds, and at least 3 do")
	}
	s.startNodes(2)
	s.recoverInstance("ledger.0")
	require.Equal(t, 1, s.countBackedUpRows("ledger.0"))
}

func TestForceRestoresBackupWhileMemberIsUnresponsive(t *testing.T) {
	s, backup := loseDisksOneAfterAnother(t)
	s.abortNodes(2)
	s.restoreFile(1, "ledger.0", backup)
	s.waitForReplicaProblem("ledger.0", "Start ledger-2 if possible", 2)
	s.requireFor(time.Second, "ledger-2 may have data", func() bool { return s.countReplicas(hasReplicaData) == 0 })
	require.NoError(t, s.nodes[1].ForceInstance(s.ctx, "ledger.0"))
	s.recoverInstance("ledger.0")
	require.Equal(t, 1, s.countBackedUpRows("ledger.0"))
}

// No other service can tell the empty nodes that the instance has existed.
func TestBackupThatRunningInstanceDisplacesIsKeptAndReported(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Instances: 1})
	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1, 2)
	s.waitForCopies(3)
	backup := s.backUpRow("ledger.0")
	s.replaceDisks(0, 1, 2) // Development creates the service again.
	s.waitForCopies(3)
	s.restoreFile(0, "ledger.0", backup)
	s.waitUntil("the node reports the backup, and has a new replica", func() bool {
		return strings.Contains(s.nodes[0].GetStats().Problem, "backup of instance ledger.0 is not in use") && s.nodes[0].CheckReady() == nil
	})

	s.abortNodes(0, 1, 2) // The steps are those of that problem.
	kept, err := os.ReadFile(s.getDatabasePath(0, "ledger.0") + ".unused")
	require.NoError(t, err)
	for index := range 3 {
		paths, err := filepath.Glob(s.getDatabasePath(index, "ledger.0") + "*")
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	s.restoreFile(0, "ledger.0", kept)
	s.startNodes(1, 2)
	s.recoverInstance("ledger.0")
	require.Equal(t, 1, s.countBackedUpRows("ledger.0"))
}

func TestNodeWithoutReplicaSetsUnusedBackupsAside(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, callkernel.Service{Instances: 1})
	s.formService(0, 1, 2, 3)
	backup := s.backUpRow("ledger.0")
	spare := slices.IndexFunc(s.nodes, func(node *callkernel.Node) bool {
		return !slices.ContainsFunc(node.GetStats().Replicas, hasReplicaData)
	})
	path := s.getDatabasePath(spare, "ledger.0")
	for range 2 {
		s.restoreFile(spare, "ledger.0", backup)
		s.waitUntil("the node reports the backup", func() bool { return strings.Contains(s.nodes[spare].GetStats().Problem, "is not in use") })
	}
	require.FileExists(t, path+".unused")
	require.FileExists(t, path+".unused.1")
}

func TestLaterOfTwoBackupsRestoresInstance(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Instances: 1})
	s.formService(0, 1, 2)
	earlier := s.backUpRow("ledger.0")
	s.useKernel("ledger.0", func(k *callkernel.Kernel) error {
		return k.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, `REPLACE INTO entries (rowid, amount) VALUES (78, 77)`)
			return err
		})
	})
	later := s.backUpRow("ledger.0")
	s.abortNodes(0, 1, 2)
	for index, content := range [][]byte{nil, earlier, later} {
		s.replaceDiskWithFile(index, "ledger.0", content)
	}
	s.startNodes(0, 1, 2)
	s.recoverInstance("ledger.0")
	require.Equal(t, 2, s.countBackedUpRows("ledger.0"))
}
