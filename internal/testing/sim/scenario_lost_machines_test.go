package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// runReplicatedScript runs script on three replicated instances that have all their copies, and returns the failure.
func runReplicatedScript(script func(*replicatedService) error) string {
	scenario := Scenario{run: func(s *simulation) error {
		s.addService(workload.Target{Service: "payments", Weight: 1})
		s.Services = []callkernel.Service{{Name: "payments", Replicas: 3}}
		r := &replicatedService{simulation: s}
		for range 3 {
			r.addMember(s.addNode("payments"))
		}
		s.Start()
		if err := r.waitForCopies(); err != nil {
			return err
		}
		return script(r)
	}}
	return scenario.runOnce(1, nil).Failure
}

// causeUnprovedRestart destroys the first member, while the second loses power.
func (r *replicatedService) causeUnprovedRestart() {
	r.lostMember, r.hasDoubleFault = r.members[0], true
	for _, member := range r.members[:2] {
		member.Kill()
		member.Disk.LosePower()
	}
	r.members[0].Disk.RestoreSnapshot(nil)
}

// The survivors of a double fault have both discarded their copies of the first instance after a faulty read.
// Their disks have every commit, unless the damage is permanent.
func TestDiscardedReplicasKeepEveryCommitAfterDoubleFault(t *testing.T) {
	runScript := func(isDamagePermanent bool) string {
		return runReplicatedScript(func(r *replicatedService) error {
			generator, err := workload.NewGenerator(r.mix, r.services, 1)
			if err != nil {
				return err
			}
			for _, member := range r.members {
				member.startPlan(generator.NextPlan(), nil)
			}
			r.Sleep(time.Second)
			r.causeUnprovedRestart()
			r.Sleep(5 * time.Second)
			for _, survivor := range r.members[1:] {
				if err := r.discardReplica(survivor, r.members[0].Name, isDamagePermanent); err != nil {
					return err
				}
			}
			if err := r.waitForCopies(); err != nil {
				return err
			}
			return cmp.Or(r.checkFullLiveness(), r.checkHistory(checker.Options{}, checkIntegrity))
		})
	}
	assert.Empty(t, runScript(false))
	assert.Contains(t, runScript(true), errMajorityLost.Error())
}

// discardReplica restarts holder with a damaged database of instance. Unless isDamagePermanent, it then restores that file.
func (r *replicatedService) discardReplica(holder *node, instance string, isDamagePermanent bool) error {
	invertFile := func() {
		holder.Kill()
		files := holder.Disk.TakeSnapshot()
		content := files[cluster.DatabasePath+".replicas/"+instance+".db"]
		for offset := range content {
			content[offset] ^= 0xff
		}
		holder.Disk.RestoreSnapshot(files)
	}
	invertFile()
	r.Sleep(5 * time.Second)
	replicas, err := holder.ListReplicas()
	if !slices.ContainsFunc(replicas, func(replica callkernel.ReplicaStats) bool { return replica.Instance == instance && !replica.HasData }) {
		return errors.Join(fmt.Errorf("%s has not discarded its replica of %s", holder.Name, instance), err)
	}
	if !isDamagePermanent {
		invertFile()
	}
	return nil
}

func TestOperatorRepeatsForceAfterCrash(t *testing.T) {
	require.Empty(t, runReplicatedScript(func(r *replicatedService) error {
		r.causeUnprovedRestart()
		r.Sleep(time.Minute)
		r.ReachPoint = func(instance *cluster.Instance, _ cluster.Point) {
			r.ReachPoint = nil
			r.Counters["interrupted_force"]++
			instance.Kill()
			instance.Disk.RestoreSnapshot(instance.Disk.TakeDurableSnapshot())
		}
		err := r.forceContinuations()
		assert.EqualValues(t, 1, r.Counters["interrupted_force"])
		return cmp.Or(err, r.WaitUntil(restorationTimeout, r.checkCopies))
	}))
}

// A node is cut off just before a commit, and its replica is then replaced, so it never learns the outcome.
func TestStartupContinuesAfterCommitWithUnknownOutcome(t *testing.T) {
	for step, commitNumber := range map[string]int{"the application's first Update": 1, "Start": 2} {
		assert.Empty(t, runReplicatedScript(func(r *replicatedService) error {
			isolated, survivor, stopped := r.members[0], r.members[1], r.members[2]
			setLinks := func(state network.LinkState) {
				for _, other := range r.members[1:] {
					isolated.Host.SetLinkState(other.Host, state)
					other.Host.SetLinkState(isolated.Host, state)
				}
			}
			isolated.Kill()
			r.Sleep(time.Millisecond)
			isolated.onAvailable = func() {
				isolated.onAvailable = nil
				r.ReachPoint = func(instance *cluster.Instance, point cluster.Point) {
					if instance == isolated.Instance && point == cluster.Point(base.BeforeCommit) {
						if commitNumber--; commitNumber == 0 {
							setLinks(network.LinkDown)
						}
					}
				}
			}
			r.Sleep(10 * time.Second)
			process := isolated.Process
			require.Error(t, isolated.CheckServing())
			endOutage := stopped.BeginOutage()
			stopped.Kill()
			r.Sleep(5 * time.Second)
			require.NoError(t, survivor.Process.Kernel.ForceInstance(survivor.Process.Context(), isolated.Name))
			endOutage()
			setLinks(network.LinkUp)
			err := r.WaitUntil(restorationTimeout, r.checkCopies)
			assert.Same(t, process, isolated.Process)
			return err
		}), step)
	}
}

// A kernel without a majority reports no calls, whatever its database holds.
func TestKernelThatWaitsForMajorityIsNotIdle(t *testing.T) {
	require.Empty(t, runReplicatedScript(func(r *replicatedService) error {
		for _, member := range r.members[1:] {
			member.BeginOutage()
			member.Kill()
		}
		generator, err := workload.NewGenerator(r.mix, r.services, 1)
		assert.NoError(t, err)
		r.members[0].startPlan(generator.NextPlan(), nil)
		r.Sleep(10 * time.Second)
		stats, err := r.members[0].GetStats()
		assert.Equal(t, callkernel.ModeWaiting, stats.Mode)
		assert.ErrorContains(t, cluster.CheckStatsIdle(stats), "waits for a majority")
		return err
	}))
}
