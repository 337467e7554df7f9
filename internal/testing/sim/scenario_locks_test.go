package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

func TestLockSeedsPassAndRepeat(t *testing.T) {
	seedCount := uint64(6)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		result := locksScenario.RunSeed(seed, nil)
		require.Empty(t, result.Failure)
		require.Equal(t, result, locksScenario.RunSeed(seed, nil))
	}
}

func TestInitThroughOutdatedLockCreatesNothingOnEmptyDisks(t *testing.T) {
	for name, testCase := range map[string]struct {
		isStale       bool
		outdatedCount int
		expectedError string
	}{
		"one missing": {false, 1, "has a later lock of service trucks than node trucks-1"},
		"one stale":   {true, 1, "has a later lock of service trucks than node trucks-1"},
		"all stale":   {true, 4, "trucks-4 may have existed, because no node has a disk of service trucks"},
	} {
		assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks"}, 3, func(o *orchestrator) error {
			o.HasManualInit = true
			if err := cmp.Or(o.addInstance(), o.waitForAllCopies()); err != nil {
				return err
			}
			o.monitor.isStopped = true
			var outdated *directory.Lock
			if testCase.isStale {
				outdated = o.firstLock
			}
			for index, m := range o.machines {
				m.Kill()
				if m.Disk.RestoreSnapshot(nil); index < testCase.outdatedCount {
					m.OverrideLock(m.Service, outdated)
				}
			}
			o.forbidKernels("all disks are empty", o.machines...)
			o.Sleep(5 * time.Second)
			_, err := o.fetchLock(o.machines[0], callkernel.InitOptions{}, initTimeout)
			return cmp.Or(checkErrorContains(err, testCase.expectedError), o.checkHoldsNoDatabase(o.machines...))
		}), name)
	}
}

// Every node is killed at one of its first syncs, some of which follow the creation of a database file.
func TestInterruptedReplacementRestoresNoLeftoverFile(t *testing.T) {
	for syncCount := 1; syncCount <= 12; syncCount++ {
		assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks", Instances: 4}, 2, func(o *orchestrator) error {
			o.monitor.isStopped = true
			for _, m := range o.machines {
				m.Kill()
				m.Disk.RestoreSnapshot(nil)
			}
			o.Sleep(5 * time.Second)
			remainingCount := syncCount
			o.ReachPoint = func(*cluster.Instance, cluster.Point) {
				if remainingCount--; remainingCount == 0 {
					o.machines[0].Kill()
					o.machines[1].Kill()
				}
			}
			options := callkernel.InitOptions{Replace: o.firstLock.ID.String()}
			_, _ = o.fetchLock(o.machines[0], options, initTimeout) // The crash interrupts it.
			o.Sleep(5 * time.Second)
			_, err := o.repeatInit(o.drawNode, options)
			return err
		}), "sync %d", syncCount)
	}
}

// The monitor requires commits of each instance throughout.
func TestLockOfAddedInstanceStopsNoNodeWithEarlierDirectory(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks"}, 3, func(o *orchestrator) error {
		if err := o.PublishLock(o.GetLock("trucks").WithInstances("trucks-4").Marshal()); err != nil {
			return err
		}
		o.Sleep(10 * time.Second)
		return o.monitor.waitForProbes(time.Second)
	}))
}

// Each node has opened the fenced database several times, and so has a long backoff when the instance is recovered.
func TestRecoveredInstanceFailsOverAtOnce(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks", Instances: 1}, 3, func(o *orchestrator) error {
		o.monitor.isStopped = true
		for _, m := range o.machines {
			killNode(m)
		}
		if err := o.restoreEmptyFiles(o.machines); err != nil {
			return err
		}
		o.Sleep(35 * time.Second)
		if err := cmp.Or(o.recoverAllInstances(), o.callInstance(soleInstance, 10*time.Second)); err != nil {
			return err
		}
		o.Sleep(time.Second)
		killNode(o.getMachine(o.findActivation(soleInstance).process.Instance))
		return o.callInstance(soleInstance, crashStallTimeout)
	}))
}

// The node that replaces the creator learns the first joint configuration from the others, and has no data when init discards it.
func TestInitDiscardsJointConfigurationThatOnlyEmptyReplicasKnow(t *testing.T) {
	scenario := Scenario{run: func(s *simulation) error {
		s.HasManualInit = true
		f, err := newFleet(s, callkernel.Service{Name: "trucks", Instances: 1}, 3)
		if err != nil {
			return err
		}
		o := &orchestrator{fleet: f, monitor: new(commitMonitor)}
		for _, m := range f.machines {
			o.equipMachine(m)
			m.Start()
		}
		o.Sleep(time.Second)
		o.startTask(0, func() { _, _ = o.fetchLock(f.machines[0], callkernel.InitOptions{}, time.Second) }) // The loss interrupts it.
		var creator *machine
		for ; creator == nil && o.Elapsed() < time.Minute; o.Sleep(20 * time.Microsecond) {
			creator = findLeaderOfPromotedFollower(f.machines)
		}
		killNode(creator)
		o.addNodes(1)
		o.unpublishNodes(creator)
		if err := o.waitForTasks(); err != nil {
			return err
		}
		o.Sleep(20 * time.Second)
		_, err = o.repeatInit(o.drawNode, callkernel.InitOptions{})
		return err
	}}
	for seed := range uint64(6) {
		assert.Empty(t, scenario.runOnce(seed, nil).Failure, "seed %d", seed)
	}
}

// findLeaderOfPromotedFollower returns nil unless a follower knows that it votes.
func findLeaderOfPromotedFollower(nodes []*machine) *machine {
	for _, m := range nodes {
		for _, replica := range m.Process.Node.GetStats().Replicas {
			isOwnVote := func(member base.MemberStats) bool { return member.Node == m.Name && member.Voter }
			if replica.Leader != "" && replica.Leader != m.Name && slices.ContainsFunc(replica.Members, isOwnVote) {
				return nodes[slices.IndexFunc(nodes, func(leader *machine) bool { return leader.Name == replica.Leader })]
			}
		}
	}
	return nil
}
