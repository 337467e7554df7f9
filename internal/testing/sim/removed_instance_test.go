package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

// removeLastInstance follows the manual, and deletes the node's disk.
func (o *orchestrator) removeLastInstance() error {
	o.monitor.isStopped = true
	entries := o.Directory()
	removed := o.machines[len(entries)-2]
	drained := o.findActivation(removed.Name)
	if err := cmp.Or(drained.kernel.Drain(drained.ctx), o.publishRemoval(drained.ctx, drained.kernel)); err != nil {
		return err
	}
	o.PublishDirectory(entries[:len(entries)-1])
	o.reloadAllDirectories()
	err := o.stopNode(removed)
	removed.Disk.RestoreSnapshot(nil)
	o.Sleep(20 * time.Second)
	return err
}

func (o *orchestrator) reloadAllDirectories() {
	for _, m := range append([]*machine{o.caller}, o.machines...) {
		o.reloadDirectory(m)
	}
}

func TestRemovedInstanceLeavesEveryNodeReady(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks"}, 4, func(o *orchestrator) error {
		return cmp.Or(o.removeLastInstance(), checkReady(o.machines[:3]...))
	}))
}
