package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

var oneDiscoveredInstance = callkernel.Service{Name: "trucks", Instances: 1, Keyed: true, DNS: "trucks:7000"}

// classifyMachines divides the machines by their role for trucks.0.
func (o *orchestrator) classifyMachines() (leader *machine, followers, spares []*machine) {
	leader = o.getMachine(o.findActivation("trucks.0").process.Instance)
	for _, m := range o.machines {
		if !holdsDatabase(m.Instance, "trucks.0") {
			spares = append(spares, m)
		} else if m != leader {
			followers = append(followers, m)
		}
	}
	return leader, followers, spares
}

func TestOnlyNodeWithSchemaVersionGetsAdditionalReplica(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, oneDiscoveredInstance, 4, func(o *orchestrator) error {
		leader, _, spares := o.classifyMachines()
		deployVersion := func(m *machine, version int) {
			m.schemaVersion = version
			m.Kill()
			o.Sleep(15 * time.Second)
		}
		deployVersion(leader, 1)
		o.isCanaryRolledBack = true
		deployVersion(leader, 0)
		assert.Nil(t, o.findActivation("trucks.0"))

		deployVersion(spares[0], 1)
		if err := cmp.Or(o.monitor.waitForProbes(time.Second), checkReady(o.machines...), o.monitor.checkDiskCopies(o.Elapsed()-copyDelay, 4)); err != nil {
			return err
		}
		deployVersion(leader, 1)
		assert.False(t, holdsDatabase(spares[0].Instance, "trucks.0"))
		return cmp.Or(o.monitor.waitForProbes(time.Second), o.checkHealthy())
	}))
}
