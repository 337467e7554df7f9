package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

// createTwoHistories returns the nodes of each, which have met. One is from a disk image of the time when the service had one node.
func (o *orchestrator) createTwoHistories() (imageSide, voters []*machine) {
	o.monitor.isStopped = true
	killNode(o.caller) // It would fence the image.
	restored := o.machines[0]
	image := restored.Disk.TakeDurableSnapshot()
	voters = o.addNodes(2)
	o.Sleep(20 * time.Second)
	o.setReplicaCount(3)
	for _, m := range o.machines {
		killNode(m)
	}
	o.unpublishNodes(voters...)
	restored.Disk.LosePower()
	restored.Disk.RestoreSnapshot(image)
	o.Services[0].Replicas = 1
	restored.Start()
	o.Sleep(5 * time.Second)
	imageSide = append(o.addNodes(2), restored)
	o.Sleep(20 * time.Second)
	o.setReplicaCount(3)

	clear(o.activations) // The histories do not supersede each other's kernels.
	o.publishNodes(voters)
	for _, m := range voters {
		m.Start()
	}
	return imageSide, voters
}

func TestTwoHistoriesStayStoppedInPartitionUntilOneIsForced(t *testing.T) {
	trucks := callkernel.Service{Name: "trucks", Instances: 1, Keyed: true, DNS: "trucks:7000", Replicas: 1}
	assert.Empty(t, runOperatorScript(1, trucks, 1, func(o *orchestrator) error {
		imageSide, voters := o.createTwoHistories()
		o.Sleep(30 * time.Second)
		for _, m := range imageSide {
			for _, other := range voters {
				setLinkStates(m, other, network.LinkDown, network.LinkDown)
			}
		}
		for range 2 {
			o.Sleep(time.Minute)
			assert.Empty(t, listRunningKernels(o.Instances, soleInstance))
			assert.True(t, slices.ContainsFunc(imageSide, func(m *machine) bool { return checkProblem(m, "callkernel force") == nil }))
			for _, m := range o.machines {
				killNode(m)
			}
			for _, m := range o.machines {
				m.Start()
			}
		}

		for _, m := range voters {
			killNode(m)
		}
		o.unpublishNodes(voters...)
		o.Sleep(30 * time.Second)
		force := func(ctx context.Context, node *callkernel.Node) error { return node.ForceInstance(ctx, soleInstance) }
		if err := o.runOnNode(imageSide[0], force); err != nil {
			return err
		}
		o.Sleep(time.Minute)
		for _, m := range imageSide {
			assert.Error(t, checkProblem(m, "has commits that the other lacks"))
			assert.NotContains(t, m.Disk.TakeSnapshot(), "data/"+m.Name+".db.replicas/fork-"+soleInstance)
		}
		return nil
	}))
}
