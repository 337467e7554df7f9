package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

// Zone a has one further node, which is not among the first four others by rank for every instance.
func TestSpareOfCrashedNodeKeepsZonesDistinct(t *testing.T) {
	const zones = "aabbbbcccc"
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks", Instances: 12, Keyed: true}, len(zones), func(o *orchestrator) error {
		o.changeNodeList(func() {
			for index, m := range o.machines {
				m.Zone = zones[index : index+1]
			}
		})
		o.Sleep(time.Minute)
		killNode(o.machines[0])
		o.Sleep(40 * time.Second)
		for _, instance := range o.monitor.instances {
			var actualZones string
			for _, m := range o.machines[1:] {
				if holdsDatabase(m.Instance, instance.name) {
					actualZones += m.Zone
				}
			}
			assert.Equal(t, "abc", actualZones, instance.name)
		}
		return nil
	}))
}
