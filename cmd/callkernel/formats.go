package main

import (
	"maps"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// formatGate is what the nodes of one service report of its database format.
type formatGate struct {
	// format is 0 if no node of this release has answered.
	format int
	// The lists name the nodes of an earlier release, and those with KeepOldFormats.
	earlierNodes, keepingNodes []string
	// hasData says that a node has a database.
	hasData bool
}

// printFormatGates prints a line for each service that has a database and an upgraded node, but not yet the latest database format.
func printFormatGates(p *printer, nodes []adminapi.NodeStatus) {
	gates := map[string]formatGate{}
	for _, node := range nodes {
		gate, membership := gates[node.Service], node.Result.Membership
		gate.format = max(gate.format, membership.DatabaseFormat)
		gate.hasData = gate.hasData || slices.ContainsFunc(node.Result.Replicas, func(replica base.ReplicaStats) bool { return replica.HasData })
		switch {
		case node.Error != nil:
		case membership.DatabaseFormat == 0:
			gate.earlierNodes = append(gate.earlierNodes, node.Node)
		case membership.KeepsOldFormats:
			gate.keepingNodes = append(gate.keepingNodes, node.Node)
		}
		gates[node.Service] = gate
	}
	for _, service := range slices.Sorted(maps.Keys(gates)) {
		if gate := gates[service]; gate.hasData && gate.format != 0 && gate.format < record.FormatVersion {
			p.printLine("Service %s keeps database format %d until %s.", service, gate.format, gate.describeCondition())
		}
	}
}

func (g formatGate) describeCondition() string {
	switch {
	case len(g.earlierNodes) > 0:
		return "these nodes are upgraded: " + strings.Join(g.earlierNodes, ", ")
	case len(g.keepingNodes) > 0:
		return "these nodes run without KeepOldFormats: " + strings.Join(g.keepingNodes, ", ")
	}
	return "it has its lock and all its nodes respond"
}
