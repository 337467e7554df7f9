package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

// The node cannot tell that its Shutdown is for a restart, and the service has no node to spare.
func TestDiscoveredNodeCompletesMajorityAfterShutdown(t *testing.T) {
	for seed, nodeCount := range []int{3, 3, 3, 5} {
		trucks := discoveredTrucks
		trucks.Replicas = nodeCount
		assert.Empty(t, runOperatorScript(uint64(seed), trucks, nodeCount, func(o *orchestrator) error {
			restarted := o.machines[seed]
			assert.ErrorIs(t, o.stopNode(restarted), callkernel.ErrReplicasNeeded)
			o.Sleep(5 * time.Second)
			for offset := range nodeCount / 2 {
				killNode(o.machines[(seed+1+offset)%nodeCount])
			}
			restarted.Start()
			return o.monitor.waitForProbes(crashStallTimeout)
		}), "seed %d", seed)
	}
}

func TestRebootAfterScaleBelowReplicasNeedsNoOperator(t *testing.T) {
	for name, isUnpublishedFirst := range map[string]bool{"unpublished before Shutdown": true, "unpublished after Shutdown": false} {
		t.Run(name, func(t *testing.T) {
			assert.Empty(t, runOperatorScript(1, discoveredTrucks, 3, func(o *orchestrator) error {
				removed, rebooted := o.machines[0], o.machines[1]
				expectedErr := callkernel.ErrReplicasNeeded
				if isUnpublishedFirst {
					removed.isInDNS, expectedErr = false, nil
					o.Sleep(2500 * time.Millisecond) // The node repeats its lookup.
				}
				assert.ErrorIs(t, o.stopNode(removed), expectedErr)
				if err := o.deleteDisk(removed, o.Elapsed()); err != nil {
					return err
				}
				if removed.isInDNS = false; !isUnpublishedFirst {
					o.Sleep(11 * time.Second)
				}
				rebooted.Kill()
				rebooted.Disk.LosePower()
				return o.monitor.waitForProbes(faultStallTimeout)
			}), "%s", name)
		})
	}
}

// The node marks itself as leaving on its own DNS answer, which no other node shares. Its crash must not cost it its vote.
func TestNodeWithPartialDNSAnswerKeepsItsVoteAfterCrash(t *testing.T) {
	for index := range 3 {
		assert.Empty(t, runOperatorScript(uint64(index), discoveredTrucks, 3, func(o *orchestrator) error {
			omitted, other := o.machines[index], o.machines[(index+1)%3]
			omitted.staleAnswer = other.hosts
			o.Sleep(6 * time.Second)
			if err := checkProblem(other, "but has 2 nodes"); err != nil {
				return err
			}
			killNode(omitted)
			omitted.staleAnswer = nil
			o.Sleep(15 * time.Second)
			killNode(other)
			omitted.Start()
			return o.monitor.waitForProbes(crashStallTimeout)
		}), "node %d", index)
	}
}
