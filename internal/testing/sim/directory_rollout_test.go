package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

// getInstanceStats returns the zero value unless instance runs.
func (o *orchestrator) getInstanceStats(instance string) callkernel.Stats {
	if running := o.findActivation(instance); running != nil {
		stats, err := running.kernel.GetStats(running.ctx)
		o.Fail(err)
		return stats
	}
	return callkernel.Stats{}
}

func TestFailoverOfPeerToNodeWithEarlierDirectoryKeepsDrain(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks"}, 4, func(o *orchestrator) error {
		o.monitor.isStopped = true
		drained, reloaded := o.findActivation("trucks-4"), o.machines[0]
		if err := drained.kernel.Drain(drained.ctx); err != nil {
			return err
		}
		reloaded.OverrideLock("trucks", o.GetLock("trucks").WithRemoved("trucks-4"))
		o.PublishDirectory(slices.Delete(o.Directory(), 4, 5))
		o.reloadDirectory(reloaded)
		o.Sleep(time.Second)
		killNode(reloaded)
		o.Sleep(5 * time.Second)
		assert.True(t, o.getInstanceStats("trucks-4").Draining)
		return nil
	}))
}
