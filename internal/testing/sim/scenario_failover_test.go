package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

func TestFailoverSeedsPassAndRepeat(t *testing.T) {
	seedCount := uint64(12)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		result := failoverScenario.RunSeed(seed, nil)
		require.Empty(t, result.Failure)
		require.Equal(t, result, failoverScenario.RunSeed(seed, nil))
	}
}

// runFleetScript runs script on a started fleet, and then requires that to settle.
func runFleetScript(t *testing.T, trucks callkernel.Service, nodeCount int, script func(*fleet) error) {
	t.Helper()
	scenario := Scenario{Name: t.Name(), run: func(s *simulation) error {
		f, err := newFleet(s, trucks, nodeCount)
		if err == nil {
			err = f.startFleet()
		}
		if err == nil {
			err = script(f)
		}
		if err != nil {
			return err
		}
		return f.waitUntilSettled(f.checkIdle)
	}}
	require.Empty(t, scenario.runOnce(1, nil).Failure)
}

func TestReplicasThatHaveLeftDNSFindEachOtherAfterRestart(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 1, DNS: "trucks:7000"}, 3, func(f *fleet) error {
		f.machines[1].isInDNS, f.machines[2].isInDNS = false, false
		for _, m := range f.machines {
			m.Kill()
		}
		return nil
	})
}

func TestLargeListedServiceFailsOverAndForwardsRequests(t *testing.T) {
	const nodeCount = 40
	runFleetScript(t, callkernel.Service{Name: "trucks"}, nodeCount, func(f *fleet) error {
		defer f.machines[7].BeginOutage()()
		f.machines[7].Kill()
		if err := f.callInstance(f.machines[7].Name, time.Second); err != nil {
			return err
		}
		process := f.machines[0].Process
		for key := range 5 {
			if err := f.submitBooking(process.Context(), process.Node, key); err != nil {
				return err
			}
		}
		return nil
	})
}

// A stalled commit reaches its majority. The next batch has an Update and a Hello with the successor's position.
func TestDeposedLeaderAcknowledgesNoUpdateThatAFenceRollsBack(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 1}, 3, func(f *fleet) error {
		if err := f.callInstance("trucks.0", time.Second); err != nil {
			return err
		}
		old := f.findActivation("trucks.0")
		disk := old.process.Instance.Disk
		normalLatency := disk.SyncLatency
		disk.SyncLatency = world.Latency{Typical: 20 * time.Second}
		var results []error
		for range 2 {
			old.process.Go(func() {
				err := old.kernel.Update(old.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS notes (text TEXT); INSERT INTO notes VALUES ('')`)
					return err
				})
				results = append(results, err)
			})
			f.Sleep(100 * time.Millisecond)
		}
		disk.SyncLatency = normalLatency
		// The caller's dial stays unanswered, so it repeats its Hello there after it has met the successor.
		f.caller.Kill()
		f.Sleep(3 * time.Second)
		if err := f.callInstance("trucks.0", 3*time.Second); err != nil {
			return err
		}
		f.Sleep(time.Minute)
		if len(results) != 2 || results[0] != nil || !errors.Is(results[1], callkernel.ErrMoved) {
			return fmt.Errorf("the Updates returned %v, expected nil and ErrMoved", results)
		}
		return nil
	})
}
