package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

func TestLeaderThatBecameSoleVoterRestartsWhileCallerIsDown(t *testing.T) {
	trucks := callkernel.Service{Name: "trucks", Instances: 1, Keyed: true, DNS: "trucks:7000", Replicas: 3}
	assert.Empty(t, runOperatorScript(1, trucks, 3, func(o *orchestrator) error {
		o.monitor.isExempt = func() bool { return true }
		soleVoter := o.setReplicaCount(1)[0]
		killNode(o.caller)
		killNode(soleVoter)
		soleVoter.Start()
		return o.monitor.waitForProbes(time.Minute)
	}))
}
