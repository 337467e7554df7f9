package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

// The image is from a time when the service had one node, so it has nobody to ask.
func TestTwoHistoriesStopTheInstanceOnEveryNodeUntilOneIsDeleted(t *testing.T) {
	trucks := callkernel.Service{Name: "trucks", Instances: 1, Keyed: true, DNS: "trucks:7000", Replicas: 1}
	assert.Empty(t, runOperatorScript(1, trucks, 1, func(o *orchestrator) error {
		o.monitor.isStopped = true
		killNode(o.caller) // It would fence the image.
		restored := o.machines[0]
		image := restored.Disk.TakeDurableSnapshot()
		voters := o.addNodes(2)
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
		imageSide := append(o.addNodes(2), restored)
		o.Sleep(20 * time.Second)
		o.setReplicaCount(3)

		clear(o.activations) // The histories do not supersede each other's kernels.
		o.publishNodes(voters)
		for _, m := range voters {
			m.Start()
		}
		for _, restarted := range slices.Concat(imageSide, voters) {
			o.Sleep(30 * time.Second)
			assert.Empty(t, listRunningKernels(o.Instances, soleInstance))
			for _, m := range o.machines {
				assert.NoError(t, checkProblem(m, "has commits that the other lacks"))
			}
			killNode(restarted)
			restarted.Start()
		}

		o.Sleep(5 * time.Second)
		for _, m := range imageSide {
			killNode(m)
			m.Disk.RestoreSnapshot(nil)
		}
		for _, m := range imageSide {
			m.Start()
		}
		return o.WaitUntil(time.Minute, func() error { return checkReady(o.machines...) })
	}))
}
