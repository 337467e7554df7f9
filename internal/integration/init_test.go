package integration_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// ledgerLayouts has each kind of service with its number of nodes.
var ledgerLayouts = map[string]struct {
	settings  callkernel.Service
	nodeCount int
}{
	"one node":       {callkernel.Service{Replicas: 1}, 1},
	"single copies":  {callkernel.Service{Replicas: 1}, 5},
	"listed":         {callkernel.Service{}, 3},
	"instance count": {listedLedger, 3},
	"DNS":            {discoveredLedger, 3},
}

// runOnLayouts runs test on a new, published and stopped service of each kind.
func runOnLayouts(t *testing.T, test func(t *testing.T, s *ledgerService, all []int)) {
	t.Parallel()
	for name, layout := range ledgerLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newLedgerService(t, layout.nodeCount, layout.settings)
			s.setDevelopment(false)
			s.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
			s.publishNodes(makeIndexes(layout.nodeCount)...)
			test(t, s, makeIndexes(layout.nodeCount))
		})
	}
}

func (s *ledgerService) countInstances() int {
	if s.settings.Instances > 0 {
		return s.settings.Instances
	}
	return len(s.nodes)
}

func (s *ledgerService) waitForKernels() {
	s.t.Helper()
	s.waitUntil("every instance runs", func() bool { return s.countKernels() == s.countInstances() })
}

func (s *ledgerService) waitForProblem(index int, expected string) {
	s.t.Helper()
	s.waitUntil("the node reports: "+expected, func() bool { return strings.Contains(s.nodes[index].GetStats().Problem, expected) })
}

// useNewDirectory gives the nodes that start from now on a directory with the same entries and only locks.
func (s *ledgerService) useNewDirectory(locks ...[]byte) {
	s.t.Helper()
	s.directory = s.copyDirectory(locks...)
	for index := range s.configs {
		s.configs[index].Directory = s.directory
	}
}

func (s *ledgerService) copyDirectory(locks ...[]byte) *callkernel.Directory {
	s.t.Helper()
	copied, err := callkernel.NewDirectoryWithServices(s.directory.ListServices(), s.directory.ListInstances()...)
	require.NoError(s.t, err)
	for _, lock := range locks {
		require.NoError(s.t, copied.SetLock(lock))
	}
	return copied
}

// startShop starts the single copy "shop-1" with a directory of its own that has locks, and gives both services the lock of the shop.
func (s *ledgerService) startShop(locks ...[]byte) (*callkernel.Node, *callkernel.Directory) {
	s.t.Helper()
	config := s.configs[0]
	config.Name, config.Service, config.ListenAddress, config.DataDirectory = "shop-1", "shop", "", s.t.TempDir()
	config.Directory, config.Setup = s.copyDirectory(locks...), func(context.Context, *callkernel.Kernel) error { return nil }
	shop, err := callkernel.OpenNode(s.ctx, config)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { assert.NoError(s.t, shop.Shutdown(context.Background())) })
	kerneltest.InitService(s.ctx, s.t, shop, config.Directory, s.directory)
	return shop, config.Directory
}

// submitFromShop makes a call from shop, and returns a function that waits for its result for up to timeout.
func (s *ledgerService) submitFromShop(shop *callkernel.Node, key string) (wait func(timeout time.Duration) error) {
	s.t.Helper()
	var options []callkernel.CallOption
	if s.settings.Keyed {
		options = append(options, callkernel.WithRoutingKey(key))
	}
	id, err := recordEntry.Submit(s.ctx, shop, key, 100, options...)
	require.NoError(s.t, err)
	return func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(s.ctx, timeout)
		defer cancel()
		_, err := recordEntry.WaitAt(ctx, shop, id)
		return err
	}
}

func getLockID(t *testing.T, content []byte) string {
	t.Helper()
	lock, err := directory.ParseLock("lock", content)
	require.NoError(t, err)
	return lock.ID.String()
}

func changeLockID(t *testing.T, content []byte) []byte {
	t.Helper()
	lock, err := directory.ParseLock("lock", content)
	require.NoError(t, err)
	lock.ID += 2
	return lock.Marshal()
}

func TestNothingRunsBeforeInitAndItsLock(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		areAllReady := func() bool {
			return !slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool { return node.CheckReady() != nil })
		}
		s.waitUntil("the new nodes are ready", areAllReady)
		s.requireFor(time.Second, "no group is created", func() bool { return s.countReplicas(hasReplicaData) == 0 })
		s.waitForProblem(0, `run "callkernel init ledger"`)

		lock, err := s.nodes[len(all)-1].InitService(s.ctx, callkernel.InitOptions{})
		require.NoError(t, err)
		s.requireFor(time.Second, "no node runs an instance", func() bool {
			for _, node := range s.nodes {
				require.NoError(t, node.CheckReady())
			}
			return s.countKernels() == 0
		})
		s.waitForProblem(0, "has no lock of service ledger")
		repeated, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{})
		require.NoError(t, err)
		require.Equal(t, string(lock), string(repeated))

		require.NoError(t, s.directory.SetLock(lock))
		s.waitForKernels()
		s.waitUntil("the nodes are ready", areAllReady)
	})
}

func TestConcurrentInitsDrawOneID(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		locks := make([][]byte, len(all))
		var group sync.WaitGroup
		for _, index := range all {
			group.Go(func() {
				var err error
				locks[index], err = s.nodes[index].InitService(s.ctx, callkernel.InitOptions{})
				assert.NoError(t, err)
			})
		}
		group.Wait()
		for _, lock := range locks {
			require.Equal(t, string(locks[0]), string(lock))
		}
	})
}

func TestServiceWithLockNeverStartsEmpty(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		lock := s.initLedger(0)
		s.waitForKernels()
		_, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{Replace: getLockID(t, lock)})
		require.ErrorContains(t, err, "is not replaced, because these nodes hold replicas")

		s.replaceDisks(all...)
		require.Equal(t, string(lock), string(s.initLedger(0)), "a repeated init only reports the lock")
		s.requireFor(2*time.Second, "no group is created", func() bool { return s.countReplicas(hasReplicaData) == 0 })
		require.ErrorIs(t, s.nodes[0].CheckReady(), callkernel.ErrNotReady)

		replacement, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{Replace: getLockID(t, lock)})
		require.NoError(t, err)
		require.NotEqual(t, getLockID(t, lock), getLockID(t, replacement))
		require.NoError(t, s.directory.SetLock(replacement))
		s.recoverInstances()

		require.NoError(t, s.directory.SetLock(lock))
		s.requireFor(time.Second, "a reverted lock changes nothing", func() bool { return s.countKernels() > 0 })
	})
}

// recoverInstances requires that every instance is fenced, and recovers it. An empty database does not know its predecessor, so a peer that
// the report lists as unreachable fences it again. Only that fence gets another recovery.
func (s *ledgerService) recoverInstances() {
	s.t.Helper()
	reports := map[string]*callkernel.RecoveryReport{}
	needsRecovery := func(replica callkernel.ReplicaStats) bool {
		isObjector := func(peer callkernel.UnreachablePeer) bool {
			return strings.Contains(replica.Problem, "peer "+peer.Instance+" knows")
		}
		report := reports[replica.Instance]
		return strings.Contains(replica.Problem, "callkernel recover") && (report == nil || slices.ContainsFunc(report.UnreachablePeers, isObjector))
	}
	s.waitUntil("every instance is fenced and recovered", func() bool {
		for _, node := range s.nodes {
			for _, k := range node.ListKernels() {
				require.NotNil(s.t, reports[k.Instance().Name], k.Instance().Name)
			}
			for _, replica := range node.GetStats().Replicas {
				if !needsRecovery(replica) {
					continue
				}
				report, err := node.RecoverInstance(s.ctx, replica.Instance, callkernel.RecoverOptions{Timeout: 100 * time.Millisecond})
				if err == nil || errors.Is(err, callkernel.ErrUnaccounted) {
					reports[replica.Instance] = &report
				}
			}
		}
		return s.countKernels() == s.countInstances()
	})
}

func TestEmptyFileRestoresAFencedInstanceUnderTheSameLock(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		s.initLedger(0)
		s.waitForKernels()
		var paths []string
		for _, node := range s.nodes {
			for _, k := range node.ListKernels() {
				name, index := k.Instance().Name, 0
				if s.settings.Instances == 0 {
					index = slices.IndexFunc(s.configs, func(config callkernel.NodeConfig) bool { return config.Name == name })
				} else {
					name = filepath.Join("ledger-0.db.replicas", name)
				}
				paths = append(paths, filepath.Join(s.configs[index].DataDirectory, name+".db"))
			}
		}
		s.abortNodes(all...)
		for _, index := range all {
			s.deleteDisk(index)
		}
		for _, path := range paths {
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		}
		s.startNodes(all...)
		s.recoverInstances()
	})
}

func TestNodesKeepTheirLockAndStopUnderAForeignOne(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		lock := s.initLedger(0)
		s.waitForKernels()
		s.abortNodes(all...)
		s.useNewDirectory()
		s.startNodes(all...)
		s.waitForKernels()

		require.NoError(t, s.directory.SetLock(changeLockID(t, lock)))
		s.waitUntil("no instance runs", func() bool { return s.countKernels() == 0 })
		s.abortNodes(all...)
		s.startNodes(all...)
		s.requireFor(time.Second, "no instance runs", func() bool { return s.countKernels() == 0 })
		s.waitForProblem(0, "the disk has id "+getLockID(t, lock))
		require.ErrorIs(t, s.nodes[0].CheckReady(), callkernel.ErrNotReady)

		require.NoError(t, s.directory.SetLock(lock))
		s.waitForKernels()
	})
}

func TestDiskWithDataAndNoIDAdoptsTheLock(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		lock := s.initLedger(0)
		s.waitForKernels()
		s.abortNodes(all...)
		for _, config := range s.configs {
			for _, name := range []string{"membership", "locks"} {
				require.NoError(t, os.RemoveAll(filepath.Join(config.DataDirectory, config.Name+".db.replicas", name)))
			}
		}
		s.useNewDirectory()
		s.startNodes(all...)
		s.requireFor(time.Second, "the nodes draw no id, and are not ready", func() bool {
			return s.countKernels() == 0 && s.nodes[0].GetStats().Membership.Deployment == "" && s.nodes[0].CheckReady() != nil
		})
		require.NoError(t, s.directory.SetLock(lock))
		s.waitForKernels()
		require.Equal(t, getLockID(t, lock), s.nodes[0].GetStats().Membership.Deployment)
	})
}

func TestCallerNeedsTheLockOfItsCallee(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		lock := s.initLedger(0)
		shop, shopDirectory := s.startShop()
		waitForResult := s.submitFromShop(shop, "key")
		require.ErrorIs(t, waitForResult(time.Second), context.DeadlineExceeded)
		s.waitUntil("the caller names the lock", func() bool { return strings.Contains(shop.GetStats().Problem, "no lock of ledger") })

		require.NoError(t, shopDirectory.SetLock(changeLockID(t, lock)))
		require.ErrorIs(t, waitForResult(2*time.Second), context.DeadlineExceeded)
		require.NoError(t, shopDirectory.SetLock(lock))
		require.NoError(t, waitForResult(kerneltest.Timeout))

		require.NoError(t, shopDirectory.SetLock(changeLockID(t, lock)))
		s.waitUntil("the caller ignores the file", func() bool { return strings.Contains(shop.GetStats().Problem, "does not replace the accepted id") })
		require.NoError(t, s.submitFromShop(shop, "second key")(kerneltest.Timeout))
	})
}

func TestInitRefusesAServiceThatAPeerStores(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		lock := s.initLedger(0)
		shop, shopDirectory := s.startShop(lock)
		require.NoError(t, s.submitFromShop(shop, "key")(kerneltest.Timeout))

		s.useNewDirectory(shopDirectory.GetLock("shop"))
		s.replaceDisks(all...)
		_, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{})
		require.ErrorIs(t, err, callkernel.ErrWrongDatabase)
		require.ErrorContains(t, err, "node shop-1 knows service ledger by id "+getLockID(t, lock))
		require.Zero(t, s.countReplicas(hasReplicaData))

		replacement, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{Replace: getLockID(t, lock)})
		require.NoError(t, err)
		require.NoError(t, s.directory.SetLock(replacement))
		require.NoError(t, shopDirectory.SetLock(replacement))
		s.recoverInstances()
		require.NoError(t, s.submitFromShop(shop, "second key")(kerneltest.Timeout))
	})
}

func TestPeerThatMissedTheRecoveryOfAnEmptyDatabaseFencesItAgain(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 1, callkernel.Service{Replicas: 1})
	s.setDevelopment(false)
	s.otherEntries = []callkernel.Instance{{Name: "shop-1", Service: "shop", Address: kerneltest.ReserveAddress(t)}}
	s.publishNodes(0)
	s.startNodes(0)
	lock := s.initLedger(0)
	shop, shopDirectory := s.startShop(lock)
	require.NoError(t, s.submitFromShop(shop, "key")(kerneltest.Timeout))

	s.replaceDisks(0)
	replacement, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{Replace: getLockID(t, lock)})
	require.NoError(t, err)
	require.NoError(t, s.directory.SetLock(replacement))
	report := s.recoverInstance("ledger-0") // The shop refuses the new id.
	require.Len(t, report.UnreachablePeers, 1)

	require.NoError(t, shopDirectory.SetLock(replacement))
	waitForResult := s.submitFromShop(shop, "second key")
	s.waitForReplicaProblem("ledger-0", "peer shop-1 knows", 1)
	require.Empty(t, s.recoverInstanceWithin("ledger-0", kerneltest.Timeout).UnreachablePeers)
	require.NoError(t, waitForResult(kerneltest.Timeout))
}

func TestRecoveredInstanceAdvisesNoRecoveryDuringItsSetup(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 1, callkernel.Service{Replicas: 1})
	s.startWithInit(0)
	s.waitForKernels()
	s.replaceDiskWithFile(0, "ledger-0", nil)
	setupStarted := make(chan struct{})
	s.configs[0].Setup = func(ctx context.Context, _ *callkernel.Kernel) error {
		close(setupStarted)
		<-ctx.Done()
		return ctx.Err()
	}
	s.startNodes(0)
	s.waitForReplicaProblem("ledger-0", "callkernel recover", 1)
	s.recoverInstance("ledger-0")
	<-setupStarted
	require.NotContains(t, s.nodes[0].GetStats().Replicas[0].Problem, "callkernel recover")
}

func TestInitAddsAListedInstance(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, callkernel.Service{})
	s.setDevelopment(false)
	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1, 2)
	first := s.initLedger(0)
	s.publishNodes(0, 1, 2, 3)
	s.startNodes(3)
	s.waitForProblem(3, "lacks instance ledger-3")
	second := s.initLedger(1)
	require.Equal(t, getLockID(t, first), getLockID(t, second))
	s.waitForKernels()
}

func TestRepeatedInitReplacesAFormationThatLostAFounder(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 4, discoveredLedger)
	s.setDevelopment(false)
	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1)
	s.startNodeWithFullDisk(2)
	initCtx, interruptInit := context.WithCancel(s.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		_, err := s.nodes[0].InitService(initCtx, callkernel.InitOptions{})
		assert.ErrorIs(t, err, context.Canceled)
	})
	s.waitUntil("some groups exist", func() bool { return s.countReplicas(hasReplicaData) > 0 })
	interruptInit()
	group.Wait()
	firstID := s.nodes[0].GetStats().Membership.Deployment

	s.abortNodes(2)
	s.publishNodes(0, 1, 3)
	s.startNodes(3)
	require.NotEqual(t, firstID, getLockID(t, s.initLedger(0)))
	s.waitForCopies(3)
	s.recordEntries(1)
}

func TestDevelopmentNeedsNoInitAndRefusesDrawnIDs(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.setDevelopment(true)
		s.startNodes(all...)
		s.waitForKernels()
		lock, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{})
		require.NoError(t, err)
		require.Nil(t, lock)

		s.setDevelopment(false)
		shop, _ := s.startShop()
		require.ErrorIs(t, s.submitFromShop(shop, "key")(time.Second), context.DeadlineExceeded)
		s.abortNodes(all...)
		_, err = callkernel.OpenNode(s.ctx, s.configs[0])
		require.ErrorContains(t, err, "was created with Development")

		s.replaceDisks(all...)
		s.initLedger(0)
		s.waitForKernels()
		s.abortNodes(all...)
		s.setDevelopment(true)
		emptyConfig := s.configs[0]
		emptyConfig.DataDirectory = t.TempDir()
		_, err = callkernel.OpenNode(s.ctx, emptyConfig)
		require.ErrorContains(t, err, "the directory has the lock of service ledger")
		s.useNewDirectory()
		_, err = callkernel.OpenNode(s.ctx, s.configs[0])
		require.ErrorContains(t, err, "belongs to service ledger with id")
	})
}

func TestRepeatedReplacementReachesNodeThatHasAdoptedTheOldID(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Replicas: 1})
	s.setDevelopment(false)
	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1, 2)
	oldID := getLockID(t, s.initLedger(0))
	s.replaceDisks(0, 1, 2)
	s.abortNodes(2)
	fullDisk := base.Environment{FileHooks: base.FileHooks{BeforeWrite: func(path string, _ int64, _ int) error {
		if strings.HasSuffix(path, ".db") {
			return syscall.ENOSPC
		}
		return nil
	}}}
	var err error
	s.nodes[2], err = callkernel.OpenNode(base.WithEnvironment(s.ctx, fullDisk), s.configs[2])
	require.NoError(t, err)
	initCtx, interruptInit := context.WithCancel(s.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		_, err := s.nodes[0].InitService(initCtx, callkernel.InitOptions{Replace: oldID})
		assert.ErrorIs(t, err, context.Canceled)
	})
	s.waitUntil("two instances exist", func() bool { return s.countReplicas(hasReplicaData) == 2 })
	interruptInit()
	group.Wait()

	s.replaceDisks(2)
	s.waitUntil("the node has the old id", func() bool { return s.nodes[2].GetStats().Membership.Deployment == oldID })
	replacement, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{Replace: oldID})
	require.NoError(t, err)
	require.NoError(t, s.directory.SetLock(replacement))
	s.recoverInstances()
}

func TestInitNamesUnresponsiveNodeOfAddedInstance(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 2, callkernel.Service{Replicas: 1})
	s.setDevelopment(false)
	s.publishNodes(0)
	s.startNodes(0)
	s.initLedger(0)
	s.publishNodes(0, 1)
	ctx, cancel := context.WithTimeout(s.ctx, 300*time.Millisecond)
	defer cancel()
	_, err := s.nodes[0].InitService(ctx, callkernel.InitOptions{})
	require.ErrorContains(t, err, "have not answered with the same id and settings: ledger-1")
}
