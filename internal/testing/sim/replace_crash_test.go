package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

// The node restarts with the old lock, and forgets the new id while the first snapshots arrive.
func TestReplacementEndsAfterNodeRestartsDuringItsFirstSnapshot(t *testing.T) {
	for syncCount := 4; syncCount <= 9; syncCount++ {
		assert.Empty(t, runOperatorScript(0, callkernel.Service{Name: "trucks"}, 4, func(o *orchestrator) error {
			o.monitor.isStopped = true
			for _, m := range o.machines {
				m.Kill()
				m.Disk.RestoreSnapshot(nil)
			}
			o.Sleep(5 * time.Second)
			restarted, remainingCount := o.machines[1], syncCount
			o.ReachPoint = func(instance *cluster.Instance, _ cluster.Point) {
				if instance != restarted.Instance {
					return
				}
				if remainingCount--; remainingCount == 0 {
					restarted.Kill()
				}
			}
			options := callkernel.InitOptions{Replace: o.firstLock.ID.String()}
			_, _ = o.fetchLock(o.machines[0], options, initTimeout) // The crash can interrupt it.
			_, err := o.repeatInit(o.drawNode, options)
			return err
		}), "sync %d", syncCount)
	}
}
