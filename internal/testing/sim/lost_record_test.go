package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

func TestPartitionWithoutMembershipFilesKeepsDeploymentID(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, oneDiscoveredInstance, 5, func(o *orchestrator) error {
		o.monitor.isStopped = true
		leader, followers, spares := o.classifyMachines()
		expectedID := leader.Process.Node.GetStats().Membership.Deployment
		majority := []*machine{leader, followers[0], followers[1]}
		var repairs []func()
		for _, m := range majority {
			killNode(m)
			assert.NoError(t, m.Disk.NewFileSystem(o.Controller()).Remove("data/"+m.Name+".db.replicas/membership"))
			m.staleAnswer = slices.Concat(leader.hosts, followers[0].hosts, followers[1].hosts)
			repairs = append(repairs, func() { m.staleAnswer = nil })
			for _, other := range spares {
				repairs = append(repairs, setLinkStates(m, other, network.LinkDown, network.LinkDown))
			}
		}
		for _, m := range majority {
			m.Start()
		}
		o.Sleep(30 * time.Second)
		assert.Equal(t, expectedID, leader.Process.Node.GetStats().Membership.Deployment)
		for _, repair := range repairs {
			repair()
		}
		return o.WaitUntil(time.Minute, o.checkHealthy)
	}))
}
