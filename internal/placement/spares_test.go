package placement_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/placement"
)

func TestEachReplicaHasTwoSparesInItsFailureDomain(t *testing.T) {
	for _, usesHosts := range []bool{false, true} {
		var nodes []placement.Node
		domains := map[string]string{}
		for index, name := range listNames("node-", 15) {
			node := placement.Node{Name: name, Zone: fmt.Sprint(index % 3)}
			if domains[name] = node.Zone; usesHosts {
				node.Host, node.Zone = node.Zone, ""
			}
			nodes = append(nodes, node)
		}
		for instance, names := range placement.Compute(listNames("trucks.", 32), nodes, 3) {
			nodeCounts := map[string]int{}
			for _, name := range names {
				nodeCounts[domains[name]]++
			}
			require.Equal(t, map[string]int{"0": 3, "1": 3, "2": 3}, nodeCounts, "instance=%s, usesHosts=%t", instance, usesHosts)
		}
	}
}

func TestNodesWithoutFailureDomainsAddNoSpare(t *testing.T) {
	var nodes []placement.Node
	for _, name := range listNames("node-", 15) {
		nodes = append(nodes, placement.Node{Name: name})
	}
	for _, names := range placement.Compute(listNames("trucks.", 32), nodes, 3) {
		require.Len(t, names, 3+placement.SpareCount)
	}
}
