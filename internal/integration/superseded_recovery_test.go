package integration_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// A retirement while the nodes were only stopped leaves such a lock. So does a successor that is stopped, of which no peer tells here.
func TestInstanceThatItsLockHasFencedIsRecoveredOnlyWithForce(t *testing.T) {
	runOnLayouts(t, func(t *testing.T, s *ledgerService, all []int) {
		s.startNodes(all...)
		lock, err := directory.ParseLock("lock", s.initLedger(0))
		require.NoError(t, err)
		s.waitForKernels()
		instance := lock.ScheduleOwner
		s.backUpRow(instance)

		s.abortNodes(all...)
		require.NoError(t, s.directory.SetLock(lock.WithGeneration(instance, 1).Marshal()))
		s.startNodes(all...)
		s.waitForReplicaProblem(instance, "has given the instance generation 1", 1)
		for _, isForced := range []bool{false, true} {
			s.waitUntil("the leader recovers or refuses", func() bool {
				return slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool {
					_, err = node.RecoverInstance(s.ctx, instance, callkernel.RecoverOptions{Timeout: time.Second, Force: isForced})
					return err == nil || errors.Is(err, callkernel.ErrUnaccounted) || errors.Is(err, base.ErrDatabaseReplaced)
				})
			})
			require.Equal(t, !isForced, errors.Is(err, base.ErrDatabaseReplaced), "Force: %t, error: %v", isForced, err)
		}
		require.Equal(t, 1, s.countBackedUpRows(instance))
		require.Regexp(t, "^0002", s.getIncarnation(instance), "the first 16 bits are the generation")
	})
}
