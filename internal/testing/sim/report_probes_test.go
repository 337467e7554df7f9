package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

const largeServiceNodeCount = 16

// checkRespondingNodes requires that each of nodes counts exactly those as responding.
func checkRespondingNodes(nodes []*machine) error {
	for _, m := range nodes {
		for _, other := range m.Process.Node.GetStats().Membership.Nodes {
			if isExpected := slices.ContainsFunc(nodes, func(m *machine) bool { return m.Name == other.Node }); other.Responding != isExpected {
				return fmt.Errorf("node %s counts node %s as responding: %t", m.Name, other.Node, other.Responding)
			}
		}
	}
	return nil
}

func TestIdleNodeSendsFewerFramesPerSecondThanItsServiceHasNodes(t *testing.T) {
	runFleetScript(t, sixTrucks, largeServiceNodeCount, func(f *fleet) error {
		f.Sleep(15 * time.Second)
		frameCount := f.Network.FrameCount
		const seconds = 20
		for range seconds {
			f.Sleep(time.Second)
			assert.NoError(t, checkRespondingNodes(f.machines))
		}
		framesPerNodeSecond := float64(f.Network.FrameCount-frameCount) / seconds / largeServiceNodeCount
		assert.Less(t, framesPerNodeSecond, float64(largeServiceNodeCount-1))
		return nil
	})
}

func TestEachSideOfUnresponsivePartitionCountsOnlyItsOwnNodesAsResponding(t *testing.T) {
	for _, minorityCount := range []int{1, 5} {
		runFleetScript(t, sixTrucks, largeServiceNodeCount, func(f *fleet) error {
			f.Sleep(15 * time.Second)
			minority, majority := f.machines[:minorityCount], f.machines[minorityCount:]
			setLinkStates := func(state network.LinkState) {
				for _, a := range minority {
					for _, b := range majority {
						a.Host.SetLinkState(b.Host, state)
						b.Host.SetLinkState(a.Host, state)
					}
				}
			}
			setLinkStates(network.LinkDown)
			f.Sleep(9 * time.Second)
			assert.NoError(t, checkRespondingNodes(minority))
			assert.NoError(t, checkRespondingNodes(majority))
			setLinkStates(network.LinkUp)
			return f.WaitUntil(5*time.Second, func() error { return checkRespondingNodes(f.machines) })
		})
	}
}
