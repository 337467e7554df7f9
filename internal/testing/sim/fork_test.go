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
		imageSide, voters := o.createTwoHistories()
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
