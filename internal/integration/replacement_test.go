package integration_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// recreateService loses all disks and locks of a new service, and runs init again. It returns the lock of each creation.
func (s *ledgerService) recreateService(all []int) (original, recreated []byte) {
	s.t.Helper()
	s.startNodes(all...)
	original = s.initLedger(0)
	s.waitForKernels()
	s.useNewDirectory()
	s.replaceDisks(all...)
	recreated, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{})
	require.NoError(s.t, err)
	return original, recreated
}

func TestReplacementFencesRecreatedServiceThatHasNotRun(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		original, recreated := s.recreateService(all)
		replacement, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{Replace: getLockID(t, original), Lock: original})
		require.NoError(t, err)
		require.Equal(t, getLockID(t, recreated), getLockID(t, replacement))
		require.NoError(t, s.directory.SetLock(replacement))
		s.recoverInstances()

		repeated, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{Replace: getLockID(t, original), Lock: replacement})
		require.NoError(t, err)
		lock, err := directory.ParseLock("lock", repeated)
		require.NoError(t, err)
		generation, err := strconv.ParseUint(s.getIncarnation(lock.ScheduleOwner)[:4], 16, 16)
		require.NoError(t, err)
		require.LessOrEqual(t, uint64(lock.Generations[lock.ScheduleOwner]), generation, "a repetition fences the instance")
	})
}

func TestReplacementFencesRecreatedServiceAndKeepsItsRows(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		original, recreated := s.recreateService(all)
		require.NoError(t, s.directory.SetLock(recreated))
		s.waitForKernels()
		lock, err := directory.ParseLock("lock", recreated)
		require.NoError(t, err)
		instance := lock.ScheduleOwner
		s.backUpRow(instance)
		_, shopDirectory := s.startShop(original)

		replacement, err := s.nodes[0].InitService(s.ctx, callkernel.InitOptions{Replace: getLockID(t, original)})
		require.NoError(t, err)
		require.NoError(t, s.directory.SetLock(replacement))
		require.NoError(t, shopDirectory.SetLock(replacement))
		s.waitForReplicaProblem(instance, `"init --replace" has given the instance generation 1`, 1)
		s.waitUntil("no instance runs", func() bool { return s.countKernels() == 0 })
		s.waitUntil("the leader recovers with Force", func() bool {
			return slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool {
				_, err := node.RecoverInstance(s.ctx, instance, callkernel.RecoverOptions{Timeout: time.Second, Force: true})
				return err == nil || errors.Is(err, callkernel.ErrUnaccounted)
			})
		})
		require.Equal(t, 1, s.countBackedUpRows(instance))
	})
}

func TestNoReplicaIsCreatedBeforeEveryNodeHasSavedTheID(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{})
	s.setDevelopment(false)
	s.publishNodes(0, 1, 2)
	s.startNodes(0, 1)
	var hasSpace atomic.Bool
	fullDisk := base.Environment{FileHooks: base.FileHooks{BeforeWrite: func(path string, _ int64, _ int) error {
		if strings.HasPrefix(filepath.Base(path), "membership") && !hasSpace.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}}
	var err error
	s.nodes[2], err = callkernel.OpenNode(base.WithEnvironment(s.ctx, fullDisk), s.configs[2])
	require.NoError(t, err)
	initCtx, interruptInit := context.WithCancel(s.ctx)
	defer interruptInit()
	initErrors := make(chan error, 1)
	go func() {
		_, err := s.nodes[0].InitService(initCtx, callkernel.InitOptions{})
		initErrors <- err
	}()
	s.waitUntil("the node has the id in memory", func() bool { return s.nodes[2].GetStats().Membership.Deployment != "" })
	s.requireFor(time.Second, "no group is created", func() bool { return s.countReplicas(hasReplicaData) == 0 })
	hasSpace.Store(true)
	assert.NoError(t, <-initErrors)
}

func TestDrainedInstanceIsNotRemovedBeforeFormat8(t *testing.T) {
	t.Parallel()
	s := newLedgerService(t, 3, callkernel.Service{Replicas: 1})
	s.setDevelopment(false)
	s.configs[0].KeepOldFormats = true
	s.assignShards(s.directory, "0-1", "2-1023", "")
	s.startNodes(0, 1, 2)
	s.initLedger(0)
	s.waitForKernels()
	k := s.nodes[2].ListKernels()[0]
	require.NoError(t, k.Drain(s.ctx))
	_, err := k.RemoveInstance(s.ctx)
	require.ErrorContains(t, err, "only database format 8 makes a drain final")

	s.shutDownNodes(s.ctx, 0)
	s.configs[0].KeepOldFormats = false
	s.startNodes(0)
	s.useKernel("ledger-2", func(k *callkernel.Kernel) error {
		_, err := k.RemoveInstance(s.ctx)
		return err
	})
	require.ErrorContains(t, k.CancelDrain(s.ctx), "complete and final")
}
