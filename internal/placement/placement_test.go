package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/placement"
)

func listNames(prefix string, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint(prefix, index))
	}
	return names
}

func listNodes(count int) (nodes []placement.Node) {
	for index, name := range listNames("node-", count) {
		nodes = append(nodes, placement.Node{Name: name, Host: fmt.Sprint(index / 2), Zone: fmt.Sprint(index / 2 % 3)})
	}
	return nodes
}

func TestNoNodeRunsMoreThanItsShare(t *testing.T) {
	for nodeCount := 1; nodeCount <= 40; nodeCount++ {
		runCounts := map[string]int{}
		for _, nodes := range placement.Compute(listNames("trucks.", 32), listNodes(nodeCount), 3) {
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(nodes))), len(nodes))
			require.GreaterOrEqual(t, len(nodes), min(3+placement.SpareCount, nodeCount))
			require.LessOrEqual(t, len(nodes), 3*3, "each of three zones has one replica and at most two spares")
			runCounts[nodes[0]]++
			require.LessOrEqual(t, runCounts[nodes[0]], (32+nodeCount-1)/nodeCount)
		}
	}
}

func TestReplicasUseDistinctZones(t *testing.T) {
	nodes, zones := listNodes(13), map[string]string{}
	for _, node := range nodes {
		zones[node.Name] = node.Zone
	}
	for _, names := range placement.Compute(listNames("trucks.", 64), nodes, 3) {
		assert.ElementsMatch(t, []string{"0", "1", "2"}, []string{zones[names[0]], zones[names[1]], zones[names[2]]})
	}
}

func TestInstanceRunsOnNodeOfItsName(t *testing.T) {
	for instance, nodes := range placement.Compute(listNames("node-", 15), listNodes(15), 3) {
		assert.Equal(t, instance, nodes[0])
	}
}

func TestPlacementIgnoresInputOrder(t *testing.T) {
	instances, nodes := listNames("trucks.", 32), listNodes(7)
	expected := placement.Compute(instances, nodes, 3)
	slices.Reverse(instances)
	slices.Reverse(nodes)
	assert.Equal(t, expected, placement.Compute(instances, nodes, 3))
}

func TestAddedNodeMovesFewReplicas(t *testing.T) {
	instances := listNames("trucks.", 256)
	before, movedCount := placement.Compute(instances, listNodes(12), 3), 0
	for instance, nodes := range placement.Compute(instances, listNodes(13), 3) {
		for _, node := range nodes[:3] {
			if !slices.Contains(before[instance][:3], node) {
				movedCount++
			}
		}
	}
	assert.Less(t, movedCount, 3*(3*256/13), "the minimum is the new node's share")
}
