package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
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
		leaderDisk := old.process.Instance.Disk
		normalLatency := leaderDisk.SyncLatency
		leaderDisk.SyncLatency = world.Latency{Typical: 20 * time.Second}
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
		leaderDisk.SyncLatency = normalLatency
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

// No running node remembers the higher version, so only the database can refuse the lower one.
func TestStoredSchemaVersionOutlastsARollbackOfAllNodes(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 1}, 3, func(f *fleet) error {
		for _, version := range []int{1, 0, 1} {
			for _, m := range f.machines {
				m.schemaVersion = version
				m.Kill()
			}
			f.Sleep(20 * time.Second)
			if isRunning := f.findActivation("trucks.0") != nil; isRunning != (version == 1) {
				return fmt.Errorf("the instance runs with schema version %d: %t", version, isRunning)
			}
		}
		return nil
	})
}

func TestForcedInstanceResumesOrAwaitsRecovery(t *testing.T) {
	for _, hasLostCall := range []bool{false, true} {
		runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 1}, 3, func(f *fleet) error {
			survivor := f.machines[0]
			if err := f.callInstance("trucks.0", time.Second); err != nil {
				return err
			}
			f.Sleep(5 * time.Second)
			endOutage := survivor.BeginOutage()
			survivor.Kill()
			if hasLostCall {
				if err := f.callInstance("trucks.0", 2*time.Second); err != nil {
					return err
				}
				f.Sleep(5 * time.Second)
			}
			for _, m := range f.machines[1:] {
				m.Kill()
				m.Disk.RestoreSnapshot(disk.Snapshot{})
			}
			endOutage()
			f.Sleep(20 * time.Second)
			if f.findActivation("trucks.0") != nil {
				return errors.New("the instance runs without a majority")
			}
			if err := f.runOnNode(survivor, func(ctx context.Context, node *callkernel.Node) error {
				return node.ForceInstance(ctx, "trucks.0")
			}); err != nil {
				return err
			}
			f.Sleep(20 * time.Second)
			if isRunning := f.findActivation("trucks.0") != nil; isRunning == hasLostCall {
				return fmt.Errorf("the forced instance runs: %t; a call is lost: %t", isRunning, hasLostCall)
			}
			for _, m := range f.machines {
				if err := f.runOnNode(m, recoverIfLeader); err != nil {
					return err
				}
			}
			return f.callInstance("trucks.0", 20*time.Second)
		})
	}
}

// recoverIfLeader recovers trucks.0 if node leads it and runs no instance.
func recoverIfLeader(ctx context.Context, node *callkernel.Node) (err error) {
	if stats := node.GetStats(); len(node.ListKernels()) == 0 && stats.Replicas[0].Leader == stats.Node {
		_, err = node.RecoverInstance(ctx, "trucks.0", callkernel.RecoverOptions{})
	}
	return err
}

func (f *fleet) runOnNode(m *machine, operation func(context.Context, *callkernel.Node) error) (err error) {
	process, done := m.Process, f.Controller().NewSignal()
	process.Go(func() {
		err = operation(process.Context(), process.Node)
		done.Notify()
	})
	waitErr := base.WaitWithTimeout(f.Controller().Context(), f.Controller(), done, 5*time.Minute)
	return errors.Join(waitErr, err)
}

func TestForceDuringElectionIsRefused(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 1}, 3, func(f *fleet) error {
		f.Sleep(5 * time.Second)
		index := slices.IndexFunc(f.machines, func(m *machine) bool { return m.Process == f.findActivation("trucks.0").process })
		leader, survivor := f.machines[index], f.machines[(index+1)%len(f.machines)]
		for _, m := range f.machines {
			m.Disk.SyncLatency.Typical = 100 * time.Millisecond // Lengthens the election.
		}
		defer leader.BeginOutage()()
		leader.Kill()
		f.Sleep(20 * time.Millisecond)
		err := f.runOnNode(survivor, func(ctx context.Context, node *callkernel.Node) error { return node.ForceInstance(ctx, "trucks.0") })
		if !errors.Is(err, callkernel.ErrInvalidArgument) {
			return fmt.Errorf("ForceInstance during an election returned %w, expected ErrInvalidArgument", err)
		}
		return f.callInstance("trucks.0", 5*time.Second)
	})
}
