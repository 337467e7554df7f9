package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

func TestSubmitWaitsForFullLeaderOnlyIfOthersHaveSpace(t *testing.T) {
	for _, fullCount := range []int{1, 3} {
		runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
			preferred := f.findPreferredMachine()
			machines := append([]*machine{preferred}, f.listOtherMachines(preferred)...)
			for _, m := range machines[:fullCount] {
				m.Disk.FreeBytes = 0
				defer func() { m.Disk.FreeBytes = disk.Unlimited }()
			}
			f.Sleep(time.Second)
			err := f.runOnNode(machines[1], func(ctx context.Context, node *callkernel.Node) (err error) {
				for key := 0; key < 500 && err == nil; key++ {
					_, err = bookTruck.Submit(ctx, node, fmt.Sprint(key), truckBooking{key}, callkernel.WithAnyInstance())
				}
				return err
			})
			if isRefused := errors.Is(err, callkernel.ErrDiskFull); isRefused != (fullCount == 3) || err != nil && !isRefused {
				return fmt.Errorf("with %d full disks, Submit returned: %w", fullCount, err)
			}
			return nil
		})
	}
}

func TestNodeIsNotSlowAfterItsDiskWasRepeatedlyFull(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		for range 3 {
			preferred.Disk.FreeBytes = disk.NoOverwrites
			f.callAllInstancesFor(3 * time.Second)
			preferred.Disk.FreeBytes = disk.Unlimited
			f.callAllInstancesFor(3 * time.Second)
		}
		if stats := preferred.Process.Node.GetStats(); stats.Health.Interruptions != 0 || stats.Problem != "" {
			return fmt.Errorf("the node with free space has the health %+v and the problem %q", stats.Health, stats.Problem)
		}
		return f.waitUntilRunningOn(preferred, 20*time.Second)
	})
}
