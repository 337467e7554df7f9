package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// Only its own node can run the instance of a kernel from Open, so that node must get a vote without the third one.
func TestForcedInstanceReachesItsNodeWhileThirdIsDown(t *testing.T) {
	assert.Empty(t, runReplicatedScript(func(r *replicatedService) error {
		owner, survivor, stopped := r.members[0], r.members[1], r.members[2]
		r.Sleep(5 * time.Second)
		defer stopped.BeginOutage()()
		stopped.Kill()
		owner.Kill()
		owner.Disk.RestoreSnapshot(disk.Snapshot{})
		r.Sleep(10 * time.Second)
		require.NoError(t, survivor.Process.Kernel.ForceInstance(survivor.Process.Context(), owner.Name))
		return r.WaitUntil(5*time.Second, func() error {
			if owner.Process.Kernel == nil {
				return errors.New("the kernel is not open")
			}
			stats, err := owner.Process.Kernel.GetStats(owner.Process.Context())
			if err == nil && stats.Mode != callkernel.ModeQuarantined {
				return fmt.Errorf("the kernel is in mode %s, expected %s", stats.Mode, callkernel.ModeQuarantined)
			}
			return err
		})
	}))
}
