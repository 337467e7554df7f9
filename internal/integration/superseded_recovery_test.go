package integration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// A retirement while the nodes were only stopped leaves such a lock.
func TestInstanceThatItsLockHasFencedIsRecovered(t *testing.T) {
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
		s.recoverInstance(instance)
		require.Equal(t, 1, s.countBackedUpRows(instance))
		require.Regexp(t, "^0002", s.getIncarnation(instance), "the first 16 bits are the generation")
	})
}
