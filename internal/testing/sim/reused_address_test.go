package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

func TestLostPodIsReplacedAlthoughSiblingHasItsAddress(t *testing.T) {
	trucks := callkernel.Service{Name: "trucks", Instances: 6, Keyed: true, DNS: "trucks:7000"}
	assert.Empty(t, runOperatorScript(1, trucks, 5, func(o *orchestrator) error {
		recreated, lost := o.machines[1], o.machines[4]
		assert.NoError(t, o.stopNode(recreated))
		killNode(lost)
		lost.isInDNS, recreated.hosts = false, lost.hosts
		lost.Host.RemoveAddress(lost.hosts[0] + ":7000")
		recreated.Host.AddAddress(lost.hosts[0] + ":7000")
		recreated.Start()
		o.Sleep(40 * time.Second)
		return o.checkHealthy()
	}))
}
