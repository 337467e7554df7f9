package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// A full disk fails a batch, and a read error then stops the engine while it commits the inputs singly.
func TestSubmitIsRepeatedAfterFailedCommit(t *testing.T) {
	const submissionCount = 50
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 1}, 3, func(f *fleet) error {
		f.findActivation("trucks.0").process.Instance.Kill() // The next leader has to read the pages that it changes.
		f.Sleep(10 * time.Second)
		leader, doneCount := f.findActivation("trucks.0").process, 0
		f.ReachPoint = func(instance *cluster.Instance, point cluster.Point) {
			switch {
			case instance != leader.Instance || point != cluster.Point(base.BeforeCommit):
			case instance.Disk.ErrorCount == 0:
				instance.Disk.FreeBytes = 0
			default:
				f.ReachPoint, instance.Disk.FreeBytes, instance.Disk.NextReadFault = nil, disk.Unlimited, disk.ReadError
			}
		}
		for key := range submissionCount {
			leader.Go(func() {
				assert.NoError(t, f.submitBooking(leader.Context(), leader.Node, key))
				doneCount++
			})
		}
		f.Sleep(10 * time.Second)
		assert.Greater(t, leader.Instance.Disk.ErrorCount, 1)
		assert.Equal(t, submissionCount, doneCount)
		return nil
	})
}
