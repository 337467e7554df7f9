package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

var sixTrucks = callkernel.Service{Name: "trucks", Instances: 6, Keyed: true, DNS: "trucks:7000"}

// checkUnreadyNodes requires that exactly the expected nodes are running and not ready.
func (f *fleet) checkUnreadyNodes(expected ...*machine) error {
	for _, m := range f.machines {
		if err := checkReady(m); m.IsRunning() && (err != nil) != slices.Contains(expected, m) {
			return fmt.Errorf("at %s, %s is ready: %t: %w", f.Elapsed(), m.Name, err == nil, err)
		}
	}
	return nil
}

func (f *fleet) waitUntilAllReady() error {
	return f.WaitUntil(time.Minute, func() error { return checkReady(f.machines...) })
}

func TestEmptyNodeIsNotReadyUntilItHasItsCopies(t *testing.T) {
	scenario := Scenario{run: func(s *simulation) error {
		s.limits.Replication.SnapshotBytesPerSecond = 128 << 10
		f, err := newFleet(s, sixTrucks, 3)
		if err == nil {
			err = errors.Join(f.startFleet(), f.waitUntilAllReady())
		}
		for _, m := range f.machines {
			if err != nil {
				break
			}
			m.Kill()
			m.Disk.RestoreSnapshot(disk.Snapshot{})
			f.Sleep(time.Second)
			err = errors.Join(f.checkUnreadyNodes(m), f.WaitUntil(time.Minute, func() error { return checkReady(m) }))
			if replicas := m.Process.Node.GetStats().Replicas; len(replicas) != 6 || slices.ContainsFunc(replicas, func(r callkernel.ReplicaStats) bool {
				return !r.HasData || r.Copies != 3
			}) {
				return fmt.Errorf("%s is ready with the replicas %+v", m.Name, replicas)
			}
		}
		return errors.Join(err, f.waitUntilSettled(f.checkIdle))
	}}
	require.Empty(t, scenario.runOnce(1, nil).Failure)
}

func TestRolledBackCanaryIsTheOnlyNodeThatIsNotReady(t *testing.T) {
	runFleetScript(t, sixTrucks, 3, func(f *fleet) error {
		canary := f.machines[2]
		deployVersion := func(version int, nodes ...*machine) {
			for _, m := range nodes {
				m.schemaVersion = version
				m.Kill()
			}
			f.Sleep(10 * time.Second)
		}
		deployVersion(1, canary)
		if err := f.checkUnreadyNodes(); err != nil {
			return err
		}
		if deployVersion(0, canary); f.checkHealthy() == nil {
			return errors.New("the rollback has stopped no instance")
		}
		if err := errors.Join(f.checkUnreadyNodes(canary), checkProblem(canary, "Deploy a build with SchemaVersion 1")); err != nil {
			return err
		}
		deployVersion(0, f.machines...) // A start of all nodes must leave some in the load balancer.
		if err := f.checkUnreadyNodes(f.machines[0]); err != nil {
			return err
		}
		deployVersion(1, f.machines...)
		return f.checkUnreadyNodes()
	})
}

func TestRestartedNodeIsNotReadyWhileAnotherIsDown(t *testing.T) {
	runFleetScript(t, sixTrucks, 5, func(f *fleet) error {
		if err := f.waitUntilAllReady(); err != nil {
			return err
		}
		endOutage := f.machines[0].BeginOutage()
		f.machines[0].Kill()
		f.Sleep(5 * time.Second)
		if err := f.checkUnreadyNodes(); err != nil {
			return err
		}
		f.machines[4].Kill()
		f.Sleep(10 * time.Second)
		err := f.checkUnreadyNodes(f.machines[4])
		endOutage()
		return errors.Join(err, f.waitUntilAllReady())
	})
}

// No probe of the removed node fails, so another node has to say that an instance would lose its majority with the next one.
func TestOneNodeIsNotReadyUntilCopiesOfRemovedNodeAreReplaced(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		runFleetScript(t, sixTrucks, nodeCount, func(f *fleet) error {
			if err := f.waitUntilAllReady(); err != nil {
				return err
			}
			removed := f.machines[nodeCount-1]
			endOutage := removed.BeginOutage()
			removed.isInDNS = false
			removed.Kill()
			f.Sleep(3 * time.Second)
			err := f.checkUnreadyNodes(f.machines[0])
			if f.Sleep(30 * time.Second); nodeCount == 3 {
				err = errors.Join(err, f.checkUnreadyNodes(f.machines[0]))
			} else {
				err = errors.Join(err, f.checkUnreadyNodes())
			}
			removed.isInDNS = true
			endOutage()
			return errors.Join(err, f.waitUntilAllReady())
		})
	}
}

// A deployment tool can wait for ready nodes before it runs init.
func TestNodesThatAwaitOnlyInitAreReady(t *testing.T) {
	scenario := Scenario{run: func(s *simulation) error {
		f, err := newFleet(s, sixTrucks, 3)
		if err != nil {
			return err
		}
		f.HasManualInit = true
		f.machines[0].Start()
		f.Sleep(5 * time.Second)
		if err := f.checkUnreadyNodes(); err != nil { // An empty node of a service that exists has its lock.
			return err
		}
		for _, instance := range f.Instances {
			instance.Start()
		}
		return f.waitUntilAllReady()
	}}
	require.Empty(t, scenario.runOnce(1, nil).Failure)
}

// checkStaysUnready probes m every 10 ms for duration.
func (f *fleet) checkStaysUnready(m *machine, duration time.Duration) error {
	for end := f.Elapsed() + duration; f.Elapsed() < end; f.Sleep(10 * time.Millisecond) {
		if checkReady(m) == nil {
			return fmt.Errorf("at %s, %s is ready although a copy is missing: %s", f.Elapsed(), m.Name, describeReplicas(f.Instances, soleInstance))
		}
	}
	return nil
}

// Only a leader reports the missing copy, so its successor must do that from its first report.
func TestRestartedNodeStaysUnreadyDuringHandover(t *testing.T) {
	trucks := discoveredTrucks
	trucks.Replicas = 5
	for step := range 4 { // The handover falls on different phases of the ticks.
		runFleetScript(t, trucks, 5, func(f *fleet) error {
			leader := f.findPreferredMachine()
			others := f.listOtherMachines(leader)
			restarted, stopped := others[step], others[(step+1)%4]
			defer stopped.BeginOutage()()
			stopped.Kill()
			restarted.Kill()
			f.Sleep(5*time.Second + time.Duration(step)*50*time.Millisecond)
			defer leader.BeginOutage()()
			leader.announcesRestart = true
			leader.Restart()
			if err := f.checkStaysUnready(restarted, 2*time.Second); err != nil || slices.Contains(others, f.findRunningMachine()) {
				return err
			}
			return errors.New("the instance has not moved")
		})
	}
}

// The node has no replica, so it knows the instance only from the reports of its leader.
func TestRestartedNodeStaysUnreadyWhileLeaderIsUnresponsive(t *testing.T) {
	runFleetScript(t, discoveredTrucks, 4, func(f *fleet) error {
		leader := f.findPreferredMachine()
		others := f.listOtherMachines(leader)
		spare := others[slices.IndexFunc(others, func(m *machine) bool { return !holdsDatabase(m.Instance, soleInstance) })]
		stopped := others[slices.IndexFunc(others, func(m *machine) bool { return m != spare })]
		defer stopped.BeginOutage()()
		stopped.Kill()
		spare.Kill()
		f.Sleep(5 * time.Second)
		leader.Process.Pause()
		defer leader.Process.Resume()
		return f.checkStaysUnready(spare, 9*time.Second)
	})
}

// In about a tenth of the seeds, the leader reports all copies shortly before it learns of the added nodes.
func TestRestartedNodeIsNotReadyWhileGrowingGroupHasTwoVoters(t *testing.T) {
	for seed := uint64(20); seed < 50; seed++ {
		assert.Empty(t, runOperatorScript(seed, callkernel.Service{Name: "trucks", Instances: 4, Keyed: true}, 2, func(o *orchestrator) error {
			o.monitor.isStopped = true
			restarted := o.machines[1]
			killNode(restarted)
			o.addNodes(3)
			o.Sleep(o.drawOffset(time.Second))
			o.restartPod(restarted)
			for end := o.Elapsed() + time.Minute; checkReady(restarted) != nil; o.Sleep(time.Millisecond) {
				if o.Elapsed() > end {
					return checkReady(restarted)
				}
			}
			for _, replica := range restarted.Process.Node.GetStats().Replicas {
				if voters := slices.DeleteFunc(replica.Members, func(m base.MemberStats) bool { return !m.Voter }); len(voters) == 2 {
					return fmt.Errorf("%s is ready, but %s has only the voters %+v", restarted.Name, replica.Instance, voters)
				}
			}
			return nil
		}), "seed %d", seed)
	}
}
