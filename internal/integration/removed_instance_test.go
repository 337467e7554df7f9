package integration_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// failOverDrainedInstance drains ledger-3, stops its node, and returns the node that runs it afterwards.
func failOverDrainedInstance(t *testing.T) (*ledgerService, *callkernel.Node) {
	s := newLedgerService(t, 4, callkernel.Service{})
	for index := range s.configs {
		s.configs[index].Directory = new(callkernel.Directory)
		s.listNodesIn(s.configs[index].Directory, 0, 1, 2, 3)
	}
	s.startNodes(0, 1, 2, 3)
	s.useKernel("ledger-3", func(k *callkernel.Kernel) error { return k.Drain(s.ctx) })
	s.shutDownNodes(s.ctx, 3)
	leaderIndex := -1
	s.waitUntil("a node runs its own instance and ledger-3", func() bool {
		leaderIndex = slices.IndexFunc(s.nodes[:3], func(node *callkernel.Node) bool {
			kernels := node.ListKernels()
			return len(kernels) == 2 && kernels[0].Instance().Name == node.Config().Name && kernels[1].Instance().Name == "ledger-3"
		})
		return leaderIndex >= 0
	})
	return s, s.nodes[leaderIndex]
}

func TestGetKernelSkipsDrainedInstanceOfAnotherNode(t *testing.T) {
	t.Parallel()
	s, leader := failOverDrainedInstance(t)
	getInstanceName := func() string {
		k, err := leader.GetKernel(s.ctx)
		require.NoError(t, err)
		return k.Instance().Name
	}
	for range 100 {
		require.NotEqual(t, "ledger-3", getInstanceName())
	}
	s.useKernel("ledger-3", func(k *callkernel.Kernel) error { return k.CancelDrain(s.ctx) })
	s.waitUntil("GetKernel returns ledger-3", func() bool { return getInstanceName() == "ledger-3" })
}

func TestNodeStopsRemovedInstanceOfAnotherNode(t *testing.T) {
	t.Parallel()
	s, leader := failOverDrainedInstance(t)
	isRunning := func() bool {
		return slices.ContainsFunc(s.nodes[:3], func(node *callkernel.Node) bool {
			return slices.ContainsFunc(node.ListKernels(), func(k *callkernel.Kernel) bool { return k.Instance().Name == "ledger-3" })
		})
	}
	for _, node := range s.nodes[:3] {
		if node != leader {
			s.listNodesIn(node.Config().Directory, 0, 1, 2)
		}
	}
	s.requireFor(time.Second, "the leader stays open while it learns that it has no successor", func() bool { return leader.Err() == nil })
	s.listNodesIn(leader.Config().Directory, 0, 1, 2)
	s.waitUntil("ledger-3 has stopped", func() bool { return !isRunning() })
	for _, config := range s.configs {
		s.listNodesIn(config.Directory, 0, 1, 2, 3)
	}
	s.waitUntil("ledger-3 runs again", isRunning)
}
