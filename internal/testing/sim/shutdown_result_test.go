package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

// recreatePod stops m, whatever Shutdown returns, and starts it with its disk and without its restart proof.
func (o *orchestrator) recreatePod(m *machine) {
	_ = o.stopNode(m) // Kubernetes ignores the result.
	m.Disk.LosePower()
	o.Sleep(time.Second)
	m.Start()
}

func TestScaleDownDuringRolloutKeepsEveryMajority(t *testing.T) {
	trucks := callkernel.Service{Name: "trucks", Instances: 12, Keyed: true, DNS: "trucks:7000"}
	for seed, isKilled := range []bool{false, true} {
		assert.Empty(t, runOperatorScript(uint64(seed), trucks, 7, func(o *orchestrator) error {
			for _, m := range o.machines[3:] {
				o.startTask(0, func() {
					_ = o.stopNode(m) // A StatefulSet does not start the pod again either way.
					m.isInDNS = false
				})
			}
			if isKilled {
				killNode(o.machines[2])
			} else {
				o.recreatePod(o.machines[2])
			}
			return cmp.Or(o.waitForTasks(), o.monitor.waitForProbes(faultStallTimeout))
		}), "isKilled: %t", isKilled)
	}
}

func TestPodRecreationBesideUnresponsiveHostNeedsNoOperator(t *testing.T) {
	for index := range 3 {
		assert.Empty(t, runOperatorScript(uint64(index), discoveredTrucks, 3, func(o *orchestrator) error {
			unresponsive, recreated, other := o.machines[index], o.machines[(index+1)%3], o.machines[(index+2)%3]
			o.monitor.beginFault(unresponsive.Instance)
			setLinkStates(unresponsive, recreated, network.LinkDown, network.LinkDown)
			setLinkStates(unresponsive, other, network.LinkDown, network.LinkDown)
			o.Sleep(5 * time.Second)
			o.recreatePod(recreated)
			return o.monitor.waitForProbes(faultStallTimeout)
		}), "node %d", index)
	}
}

// A start without a proof waits for every voter, so the disk of a voter must not be deleted.
func TestShutdownOfDiscoveredVoterReportsItsDiskAsNeeded(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, discoveredTrucks, 3, func(o *orchestrator) error {
		assert.ErrorIs(t, o.stopNode(o.machines[0]), callkernel.ErrReplicasNeeded)
		return nil
	}))
}

func TestNodeWithPartialDNSAnswerKeepsItsVoteAfterShutdown(t *testing.T) {
	for index := range 3 {
		assert.Empty(t, runOperatorScript(uint64(index), discoveredTrucks, 3, func(o *orchestrator) error {
			omitted, other := o.machines[index], o.machines[(index+1)%3]
			omitted.staleAnswer = []string{other.hosts[0], o.machines[(index+2)%3].hosts[0]}
			o.Sleep(8 * time.Second)
			assert.ErrorIs(t, o.stopNode(omitted), callkernel.ErrReplicasNeeded)
			omitted.staleAnswer = nil
			killNode(other)
			omitted.Start()
			return o.monitor.waitForProbes(crashStallTimeout)
		}), "node %d", index)
	}
}

func TestShutdownWaitsForPodThatIsBeingRecreated(t *testing.T) {
	trucks := callkernel.Service{Name: "trucks", Instances: 12, Keyed: true, DNS: "trucks:7000"}
	assert.Empty(t, runOperatorScript(1, trucks, 4, func(o *orchestrator) error {
		recreated := o.machines[2]
		assert.NoError(t, o.stopNode(recreated))
		o.startTask(3*time.Second, recreated.Start)
		o.Sleep(100 * time.Millisecond)
		assert.NoError(t, o.stopNode(o.machines[3]))
		return o.waitForTasks()
	}))
}
