package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

// setReplicaCount has every node reload a directory with replicaCount, and returns the nodes that then hold soleInstance.
func (o *orchestrator) setReplicaCount(replicaCount int) (holders []*machine) {
	o.Services[0].Replicas = replicaCount
	for _, m := range o.machines {
		o.reloadDirectory(m)
	}
	o.Sleep(20 * time.Second)
	return slices.DeleteFunc(slices.Clone(o.machines), func(m *machine) bool { return !holdsDatabase(m.Instance, soleInstance) })
}

// partitionImageSide also removes voters from the DNS answers of imageSide.
func partitionImageSide(imageSide, voters []*machine) (repairAll func()) {
	var repairs []func()
	for _, m := range imageSide {
		for _, voter := range voters {
			repairs = append(repairs, setLinkStates(m, voter, network.LinkDown, network.LinkDown))
		}
		for _, reachable := range imageSide {
			m.staleAnswer = append(m.staleAnswer, reachable.hosts...)
		}
	}
	return func() {
		for _, repair := range repairs {
			repair()
		}
		for _, m := range imageSide {
			m.staleAnswer = nil
		}
	}
}

// The monitor fails the run if the image commits a probe, since that does not see the previous one.
func TestImageOfSoleVoterDoesNotLeadInPartition(t *testing.T) {
	for name, tested := range map[string]struct {
		nodeCount, firstReplicaCount, restoredReplicaCount int
		hasEmptySpares                                     bool
	}{
		"with two spare nodes":         {5, 3, 3, false},
		"of a service that had one":    {5, 1, 3, false},
		"with its earlier directory":   {3, 3, 1, false},
		"with its first directory":     {3, 1, 1, false},
		"with spares and old settings": {5, 3, 1, false},
		"with an empty spare":          {4, 1, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			trucks := callkernel.Service{Name: "trucks", Instances: 1, Keyed: true, DNS: "trucks:7000", Replicas: tested.firstReplicaCount}
			assert.Empty(t, runOperatorScript(1, trucks, tested.nodeCount, func(o *orchestrator) error {
				o.monitor.isExempt = func() bool { return true }
				killNode(o.caller) // It would fence the image.
				restored := o.setReplicaCount(1)[0]
				image := restored.Disk.TakeDurableSnapshot()
				voters := slices.DeleteFunc(o.setReplicaCount(3), func(m *machine) bool { return m == restored })
				killNode(restored)
				restored.Disk.LosePower()
				restored.Disk.RestoreSnapshot(image)

				imageSide := slices.DeleteFunc(slices.Clone(o.machines), func(m *machine) bool { return slices.Contains(voters, m) })
				repair := partitionImageSide(imageSide, voters)
				o.Services[0].Replicas = tested.restoredReplicaCount
				for _, m := range imageSide {
					if m != restored && tested.hasEmptySpares {
						killNode(m)
						m.Disk.RestoreSnapshot(nil)
						m.Start()
					}
				}
				for range 2 { // The first process sees the voters declared dead.
					killNode(restored)
					restored.Start()
					o.Sleep(40 * time.Second)
					assert.NoError(t, checkProblem(restored, "could be outdated", voters[0].Name))
				}

				repair()
				o.setReplicaCount(3)
				return cmp.Or(o.monitor.waitForProbes(time.Minute), o.WaitUntil(time.Minute, func() error { return checkReady(o.machines...) }))
			}))
		})
	}
}

func TestImageOfSoleVoterWaitsForVoterThatHadLeftInItsRecord(t *testing.T) {
	trucks := callkernel.Service{Name: "trucks", Instances: 1, Keyed: true, DNS: "trucks:7000", Replicas: 3}
	assert.Empty(t, runOperatorScript(1, trucks, 5, func(o *orchestrator) error {
		o.monitor.isExempt = func() bool { return true }
		killNode(o.caller) // It would fence the image.
		holders, restored := o.setReplicaCount(3), o.setReplicaCount(1)[0]
		voters := slices.DeleteFunc(slices.Clone(holders), func(m *machine) bool { return m == restored })
		assert.NoError(t, o.stopNode(voters[0]))
		o.Sleep(time.Second)
		image := restored.Disk.TakeDurableSnapshot()
		voters[0].Start()
		assert.Equal(t, holders, o.setReplicaCount(3))
		killNode(restored)
		restored.Disk.LosePower()
		restored.Disk.RestoreSnapshot(image)

		partitionImageSide(slices.DeleteFunc(slices.Clone(o.machines), func(m *machine) bool { return slices.Contains(voters, m) }), voters)
		o.Sleep(40 * time.Second) // The spare nodes declare the voters dead.
		restored.Start()
		o.Sleep(40 * time.Second)
		return checkProblem(restored, "could be outdated", voters[0].Name)
	}))
}

func TestSoleVoterDoesNotWaitForNodesThatWereLeavingInItsRecord(t *testing.T) {
	trucks := callkernel.Service{Name: "trucks", Instances: 1, Keyed: true, DNS: "trucks:7000", Replicas: 1}
	assert.Empty(t, runOperatorScript(1, trucks, 5, func(o *orchestrator) error {
		o.monitor.isExempt = func() bool { return true }
		voter := o.setReplicaCount(1)[0]
		removed := slices.DeleteFunc(slices.Clone(o.listNodes()), func(m *machine) bool { return m == voter })[:2]
		o.unpublishNodes(removed...)
		for _, m := range removed {
			assert.NoError(t, o.stopNode(m))
		}
		o.Sleep(time.Second)
		killNode(voter)
		voter.Disk.LosePower()
		o.Sleep(40 * time.Second) // The other nodes declare the removed ones dead.
		voter.Start()
		return o.monitor.waitForProbes(time.Minute)
	}))
}
