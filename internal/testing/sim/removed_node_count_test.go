package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

func TestReplicaCountFallsAfterRemovalOfInstance(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks"}, 4, func(o *orchestrator) error {
		err := o.removeLastInstance()
		o.setReplicaCount(2)
		assert.Equal(t, 2, o.machines[0].Process.Node.GetStats().Membership.Replicas)
		return err
	}))
}
