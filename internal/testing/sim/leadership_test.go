package sim

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const soleInstance = "trucks.0"

var (
	listedTrucks     = callkernel.Service{Name: "trucks", Instances: 1}
	discoveredTrucks = callkernel.Service{Name: "trucks", Instances: 1, DNS: "trucks:7000"}
)

// findPreferredMachine returns the node that runs soleInstance once the first moves have ended.
func (f *fleet) findPreferredMachine() *machine {
	f.Sleep(5 * time.Second)
	return f.findRunningMachine()
}

func (f *fleet) findRunningMachine() *machine {
	running := f.findActivation(soleInstance)
	if running == nil {
		return nil
	}
	return f.machines[slices.IndexFunc(f.machines, func(m *machine) bool { return m.Instance == running.process.Instance })]
}

func (f *fleet) listOtherMachines(excluded *machine) []*machine {
	return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m == excluded })
}

// checkServiceFor calls soleInstance for duration. Each call must be done within timeout, and at most maxMoves kernels may start.
func (f *fleet) checkServiceFor(duration, timeout time.Duration, maxMoves uint64) error {
	startCount := f.Counters["kernel_started"]
	for end := f.Elapsed() + duration; f.Elapsed() < end; f.Sleep(100 * time.Millisecond) {
		if err := f.callInstance(soleInstance, timeout); err != nil {
			return fmt.Errorf("at %s: %w: %s", f.Elapsed(), err, describeReplicas(f.Instances, soleInstance))
		}
	}
	if moveCount := f.Counters["kernel_started"] - startCount; moveCount > maxMoves {
		return fmt.Errorf("the instance moved %d times, expected at most %d", moveCount, maxMoves)
	}
	return nil
}

func (f *fleet) waitUntilRunningOn(expected *machine, timeout time.Duration) error {
	return f.WaitUntil(timeout, func() error {
		if f.findRunningMachine() != expected {
			return fmt.Errorf("%s does not run the instance: %s", expected.Name, describeReplicas(f.Instances, soleInstance))
		}
		return nil
	})
}

// checkProblem requires that m reports each of the expected texts for itself or for soleInstance.
func checkProblem(m *machine, expected ...string) error {
	stats := m.Process.Node.GetStats()
	problems := stats.Problem
	for _, replica := range stats.Replicas {
		problems += replica.Problem
	}
	if slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(problems, text) }) {
		return fmt.Errorf("%s reports %q, expected %q", m.Name, problems, expected)
	}
	return nil
}

// startBackup takes the lock with which "callkernel backup" keeps m from applying commits to soleInstance.
func (f *fleet) startBackup(m *machine) (endBackup func(), err error) {
	process := f.NewProcess("backup", &m.Clock)
	_, err = m.Disk.NewFileSystem(process).LockFile(path.Join(cluster.DataDirectory, m.Name+".db.replicas", soleInstance+".db-apply-lock"))
	return process.Kill, err
}

func TestInstanceAvoidsPreferredNodeDuringItsBackup(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		preferred.Kill()
		f.Sleep(time.Second)
		endBackup, err := f.startBackup(preferred)
		if err = errors.Join(err, f.checkServiceFor(30*time.Second, time.Second, 2)); err != nil {
			return err
		}
		endBackup()
		return f.waitUntilRunningOn(preferred, 5*time.Second)
	})
}

func TestInstanceAvoidsPreferredNodeDuringLongView(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred, old := f.findPreferredMachine(), f.findActivation(soleInstance)
		old.process.Go(func() {
			_ = old.kernel.View(old.ctx, func(ctx context.Context, tx *callkernel.Tx) error { // The instance moves meanwhile.
				err := tx.QueryRowContext(ctx, `SELECT count(*) FROM bookings`).Scan(new(int))
				return errors.Join(err, f.SleepContext(old.process.Context(), 30*time.Second))
			})
		})
		if err := f.callInstance(soleInstance, time.Second); err != nil {
			return err
		}
		repair := cutLinks(preferred.Instance, netfault.AllPeers)
		f.Sleep(3 * time.Second)
		repair()
		return errors.Join(f.checkServiceFor(25*time.Second, 2*time.Second, 2), f.waitUntilRunningOn(preferred, 15*time.Second))
	})
}

func TestOnlyLeaderThatCannotRunNamesTheReader(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		for _, m := range f.listOtherMachines(preferred) {
			endBackup, err := f.startBackup(m)
			if err != nil {
				return err
			}
			defer endBackup()
		}
		if err := f.callInstance(soleInstance, time.Second); err != nil {
			return err
		}
		defer preferred.BeginOutage()()
		preferred.Kill()
		f.Sleep(3 * time.Second)
		others := f.listOtherMachines(preferred)
		if err := checkProblem(others[0], "a backup, a View"); err == nil {
			return nil
		}
		return checkProblem(others[1], "a backup, a View")
	})
}

// The former leader's kernel is still inside a sync when the next leader shuts down.
func TestHandoverSkipsNodeWhoseKernelHasNotClosed(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred, old := f.findPreferredMachine(), f.findActivation(soleInstance)
		old.process.Go(func() {
			_ = old.kernel.Update(old.ctx, func(context.Context, *callkernel.Tx) error { // The instance moves meanwhile.
				return f.SleepContext(old.process.Context(), 9*time.Second)
			})
		})
		repair := cutLinks(preferred.Instance, netfault.AllPeers)
		f.Sleep(2 * time.Second)
		repair()
		f.Sleep(3 * time.Second)
		next := f.findRunningMachine()
		if next == nil || next == preferred {
			return fmt.Errorf("no other node runs the instance: %s", describeReplicas(f.Instances, soleInstance))
		}
		next.Restart()
		defer next.BeginOutage()()
		return f.callInstance(soleInstance, 250*time.Millisecond)
	})
}

func TestLeaderGivesUpInstanceWhoseWriterIsBlocked(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		f.findPreferredMachine()
		old := f.findActivation(soleInstance)
		var result error
		old.process.Go(func() {
			result = old.kernel.Update(old.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.ExecContext(ctx, `CREATE TABLE abandoned (id INTEGER)`)
				return errors.Join(err, f.SleepContext(old.process.Context(), 2*time.Minute))
			})
		})
		f.Sleep(time.Millisecond)
		if err := errors.Join(f.callInstance(soleInstance, 32*time.Second), f.checkServiceFor(100*time.Second, time.Second, 0)); err != nil {
			return err
		}
		if !errors.Is(result, callkernel.ErrMoved) {
			return fmt.Errorf("the blocked Update did not return ErrMoved: %w", result)
		}
		return nil
	})
}

func TestNodeClosesOnceBlockedKernelHasOutlastedShutdown(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred, old := f.findPreferredMachine(), f.findActivation(soleInstance)
		process := old.process
		process.Go(func() {
			_ = old.kernel.Update(old.ctx, func(context.Context, *callkernel.Tx) error { return f.SleepContext(process.Context(), 5*time.Second) })
		})
		f.Sleep(time.Millisecond)
		if err := f.runOnNode(preferred, func(ctx context.Context, node *callkernel.Node) error {
			ctx, cancel := process.WithTimeout(ctx, time.Second)
			defer cancel()
			return node.Shutdown(ctx)
		}); !errors.Is(err, callkernel.ErrUnresponsive) {
			return fmt.Errorf("expected ErrUnresponsive from Shutdown: %w", err)
		}
		f.Sleep(10 * time.Second)
		if process.Node.Err() == nil {
			return errors.New("the node is still open")
		}
		preferred.Kill()
		return nil
	})
}

func TestInstanceReturnsToNodeWhoseLinkHasJustBeenRepaired(t *testing.T) {
	runFleetScript(t, listedTrucks, 2, func(f *fleet) error {
		f.findPreferredMachine()
		for range 2 {
			repair := cutLinks(f.findRunningMachine().Instance, f.caller.Name)
			err := f.checkServiceFor(4*time.Second, 2*time.Second, 1)
			if repair(); err != nil {
				return err
			}
			f.Sleep(3 * time.Second)
		}
		return nil
	})
}

func TestLeaderGivesUpInstanceWhoseSetupHangs(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		preferred.beforeSetup = func(ctx context.Context, _ *callkernel.Kernel) error { return f.SleepContext(ctx, time.Hour) }
		preferred.Kill()
		f.Sleep(8 * time.Second)
		if err := checkProblem(preferred, "NodeConfig.Setup has not returned"); err != nil {
			return err
		}
		err := errors.Join(f.callInstance(soleInstance, 7*time.Second), f.checkServiceFor(time.Minute, time.Second, 0))
		preferred.beforeSetup = nil
		return err
	})
}

// A Setup that is slow on every node must finish on one of them, and a migration is never interrupted.
func TestSlowSetupFinishes(t *testing.T) {
	for _, isMigration := range []bool{false, true} {
		runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
			preferred, attemptCount := f.findPreferredMachine(), 0
			for _, m := range f.machines {
				m.beforeSetup = func(ctx context.Context, kernel *callkernel.Kernel) error {
					if attemptCount++; !isMigration {
						return f.SleepContext(ctx, 15*time.Second)
					}
					return kernel.Migrate(ctx, func(context.Context, *callkernel.Tx) error { return f.SleepContext(ctx, 50*time.Second) })
				}
			}
			defer preferred.BeginOutage()()
			preferred.Kill()
			err := f.callInstance(soleInstance, time.Minute)
			for _, m := range f.machines {
				m.beforeSetup = nil
			}
			if err == nil && isMigration && attemptCount != 1 {
				return fmt.Errorf("the migration took %d attempts", attemptCount)
			}
			return err
		})
	}
}

func TestInstanceLeavesNodeWithBrokenLinkToOneCaller(t *testing.T) {
	for _, directions := range [][]netfault.Direction{{netfault.Outbound}, {netfault.Inbound}, {netfault.Inbound, netfault.Outbound}} {
		for _, trucks := range []callkernel.Service{listedTrucks, discoveredTrucks} {
			t.Run(fmt.Sprint(directions, trucks.DNS), func(t *testing.T) {
				runFleetScript(t, trucks, 3, func(f *fleet) error {
					preferred := f.findPreferredMachine()
					if err := f.callInstance(soleInstance, time.Second); err != nil {
						return err
					}
					for _, direction := range directions {
						preferred.MessageFaults.SetPartitioned(f.caller.Name, direction, true)
					}
					if err := errors.Join(f.checkServiceFor(2*time.Minute, 2*time.Second, 1), checkProblem(preferred, "cannot reach booking-1")); err != nil {
						return err
					}
					preferred.MessageFaults.Heal()
					return f.waitUntilRunningOn(preferred, 20*time.Second)
				})
			})
		}
	}
}

func TestFlappingLinkMovesInstanceEverLessOften(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred, startCount := f.findPreferredMachine(), f.Counters["kernel_started"]
		for range 15 {
			repair := cutLinks(preferred.Instance, f.caller.Name)
			err := f.checkServiceFor(4*time.Second, 2*time.Second, 1)
			if repair(); err != nil {
				return err
			}
			f.Sleep(12 * time.Second)
		}
		if moveCount := f.Counters["kernel_started"] - startCount; moveCount > 6 {
			return fmt.Errorf("15 faults moved the instance %d times", moveCount)
		}
		return nil
	})
}

func TestOutageOfCallerMovesNothing(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		f.findPreferredMachine()
		first := f.findActivation(soleInstance)
		for _, downtime := range []time.Duration{0, 300 * time.Millisecond, time.Second, 5 * time.Second, 20 * time.Second} {
			repair := cutLinks(f.caller.Instance, netfault.AllPeers)
			f.Sleep(downtime)
			repair()
			f.Sleep(3 * time.Second)
			endOutage := f.caller.BeginOutage()
			f.caller.Kill()
			f.Sleep(downtime)
			endOutage()
			f.Sleep(3 * time.Second)
		}
		if f.findActivation(soleInstance) != first {
			return errors.New("the instance has moved")
		}
		return nil
	})
}

// Requests that arrive at the far end of the broken link must reach the instance too.
func TestInstanceLeavesNodeWithBrokenLinkToFollower(t *testing.T) {
	for _, direction := range []netfault.Direction{netfault.Outbound, netfault.Inbound} {
		runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
			preferred := f.findPreferredMachine()
			others := f.listOtherMachines(preferred)
			preferred.MessageFaults.SetPartitioned(others[0].Name, direction, true)
			defer preferred.MessageFaults.Heal()
			if err := errors.Join(f.checkServiceFor(30*time.Second, 2*time.Second, 2), f.waitUntilRunningOn(others[1], 0)); err != nil {
				return err
			}
			submit := func(ctx context.Context, node *callkernel.Node) error { return f.submitBooking(ctx, node, 1) }
			return errors.Join(f.checkServiceFor(2*time.Minute, time.Second, 0), f.runOnNode(others[0], submit))
		})
	}
}

// The leader accepts the caller's first stream and never commits its channel, so the next leader does not know the caller.
func TestFirstHandshakeFollowsFailover(t *testing.T) {
	scenario := Scenario{run: func(s *simulation) error {
		f, err := newFleet(s, listedTrucks, 3)
		if err != nil {
			return err
		}
		// Init would wait for a node that accepts a connection and drops its messages.
		setCallerLinks := func(state network.LinkState) {
			for _, m := range f.machines {
				f.caller.Host.SetLinkState(m.Host, state)
			}
		}
		setCallerLinks(network.LinkDown)
		for _, instance := range f.Instances {
			instance.Start()
		}
		if err := f.waitUntilSettled(f.checkBalanced); err != nil {
			return err
		}
		leader := f.findPreferredMachine()
		endOutage := f.caller.BeginOutage()
		f.caller.Kill()
		setCallerLinks(network.LinkUp)
		normalLatency := leader.Disk.SyncLatency
		leader.Disk.SyncLatency = world.Latency{Typical: 20 * time.Second}
		endOutage()
		if err := f.WaitUntil(3*time.Second, f.checkCallerRuns); err != nil {
			return err
		}
		err = f.callInstance(soleInstance, 2*time.Second)
		leader.Disk.SyncLatency = normalLatency
		return errors.Join(err, f.waitUntilSettled(f.checkIdle))
	}}
	require.Empty(t, scenario.runOnce(1, nil).Failure)
}

// The caller knows the new leader only by the name on a connection that the leader has dialed.
func TestCallerFindsLeaderWhoseAddressItHasNeverDialed(t *testing.T) {
	runFleetScript(t, discoveredTrucks, 5, func(f *fleet) error {
		if err := f.callInstance(soleInstance, 2*time.Second); err != nil {
			return err
		}
		f.Sleep(10 * time.Second)
		added := f.addMachine()
		added.Start()
		f.Sleep(5 * time.Second)
		for _, m := range f.listOtherMachines(added) {
			m.beforeSetup = func(context.Context, *callkernel.Kernel) error {
				return errors.New("only the added node may run the instance")
			}
		}
		leader := f.findRunningMachine()
		defer leader.BeginOutage()()
		leader.Kill()
		if err := f.waitUntilRunningOn(added, 10*time.Second); err != nil {
			return err
		}
		f.Sleep(time.Second)
		faults := cluster.ListFaults(0)
		faults[slices.IndexFunc(faults, func(fault cluster.Fault) bool { return fault.Name == "connection_reset" })].Inject(f.caller.Instance)
		f.Sleep(10 * time.Second)
		for _, m := range f.machines {
			m.beforeSetup = nil
		}
		return f.callInstance(soleInstance, time.Second)
	})
}

// The first node that a handler has killed returns only after the second, whose leader must bring no fourth node into the group.
func TestCrashingHandlerKillsOnlyNodesOfItsGroup(t *testing.T) {
	for nodeCount := 4; nodeCount <= 8; nodeCount++ {
		runFleetScript(t, discoveredTrucks, nodeCount, func(f *fleet) error {
			first := f.findPreferredMachine()
			f.Controller().AfterFunc(30*time.Second, first.BeginOutage())
			for _, m := range f.listOtherMachines(first) {
				f.Controller().AfterFunc(12*time.Second, m.BeginOutage())
				m.beforeSetup = func(ctx context.Context, _ *callkernel.Kernel) error {
					return f.SleepContext(ctx, 300*time.Millisecond)
				}
			}
			return f.checkCrashingHandler()
		})
	}
}

// The kills come from outside, and the instances have no function that could have caused them.
func TestRapidKillsIsolateNoIdleInstance(t *testing.T) {
	runFleetScript(t, listedTrucks, 5, func(f *fleet) error {
		f.findPreferredMachine()
		for range 6 {
			victim := f.findRunningMachine()
			endOutage := victim.BeginOutage()
			victim.Kill()
			if err := f.WaitUntil(time.Second, func() error {
				if f.findRunningMachine() == nil {
					return fmt.Errorf("no node runs the instance: %s", describeReplicas(f.Instances, soleInstance))
				}
				return nil
			}); err != nil {
				return err
			}
			endOutage()
			victim.Start()
			f.Sleep(500 * time.Millisecond)
		}
		return nil
	})
}

func TestProblemNamesUnresponsiveNodesAndLostDisks(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		survivor := f.findPreferredMachine()
		others := f.listOtherMachines(survivor)
		endOutages := []func(){others[0].BeginOutage(), others[1].BeginOutage()}
		for _, m := range others {
			m.Kill()
			m.Disk.RestoreSnapshot(disk.Snapshot{})
		}
		const force = `"callkernel force trucks.0"`
		f.Sleep(5 * time.Second)
		if err := checkProblem(survivor, "No answer from", others[0].Name, others[1].Name, "Start each with its disk", force); err != nil {
			return err
		}
		endOutages[0]()
		f.Sleep(5 * time.Second)
		if err := checkProblem(survivor, "The data on "+others[0].Name+" is lost", "No answer from "+others[1].Name, force); err != nil {
			return err
		}
		endOutages[1]()
		f.Sleep(5 * time.Second)
		if err := checkProblem(survivor, "is lost", others[0].Name, others[1].Name, "Waiting or restarting does not help", force); err != nil {
			return err
		}
		return f.runOnNode(survivor, func(ctx context.Context, node *callkernel.Node) error { return node.ForceInstance(ctx, soleInstance) })
	})
}

// The kills come from outside, so no single function has enough crashes against it to keep the other replicas waiting.
func TestInstanceIsolatedByRapidKillsFailsOver(t *testing.T) {
	runFleetScript(t, listedTrucks, 5, func(f *fleet) error {
		f.findPreferredMachine()
		plan := f.newPlan(soleInstance)
		plan.Method, plan.Behavior = workload.MethodLong, workload.Behavior{Duration: 20 * time.Second}
		f.startPlan(plan)
		f.Sleep(2 * time.Second)
		for round := range 4 {
			victim := f.findRunningMachine()
			endOutage := victim.BeginOutage()
			victim.Kill()
			if err := f.WaitUntil(crashStallTimeout, func() error {
				if f.findRunningMachine() == nil {
					return fmt.Errorf("no node runs the instance after kill %d: %s", round+1, describeReplicas(f.Instances, soleInstance))
				}
				return nil
			}); err != nil {
				return err
			}
			endOutage()
			victim.Start()
			f.Sleep(500 * time.Millisecond)
		}
		return nil
	})
}

// A transaction blocks each other instance, so they cannot leave the node on which trucks.0 is isolated.
func TestIsolatedInstanceDoesNotWaitForBlockedInstances(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 6, Keyed: true}, 3, func(f *fleet) error {
		f.findPreferredMachine()
		plan := f.newPlan(soleInstance)
		plan.Method, plan.Behavior = workload.MethodLong, workload.Behavior{Duration: 20 * time.Second}
		f.startPlan(plan)
		f.Sleep(2 * time.Second)
		for round := range 3 {
			for _, name := range f.instanceNames[2:] {
				if other := f.findActivation(name); other != nil && round == 2 {
					other.process.Go(func() {
						_ = other.kernel.Update(other.ctx, func(context.Context, *callkernel.Tx) error { // The instance may move meanwhile.
							return f.SleepContext(other.process.Context(), 5*time.Second)
						})
					})
				}
			}
			victim := f.findRunningMachine()
			endOutage := victim.BeginOutage()
			victim.Kill()
			if err := f.WaitUntil(crashStallTimeout, func() error {
				if f.findRunningMachine() == nil {
					return fmt.Errorf("no node runs the instance after kill %d: %s", round+1, describeReplicas(f.Instances, soleInstance))
				}
				return nil
			}); err != nil {
				return err
			}
			endOutage()
			f.Sleep(500 * time.Millisecond)
		}
		return nil
	})
}
