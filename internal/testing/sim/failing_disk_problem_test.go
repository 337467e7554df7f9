package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

func TestFollowerReportsItsFailingLogAsProblemOfItsNode(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		follower := f.listOtherMachines(f.findPreferredMachine())[0]
		follower.Disk.FreeBytes = disk.NoOverwrites
		f.callAllInstancesFor(3 * time.Second)
		assert.Contains(t, follower.Process.Node.GetStats().Problem, "The replication log cannot be written")
		follower.Disk.FreeBytes = disk.Unlimited
		return nil
	})
}
