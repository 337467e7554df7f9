// Package placement computes which nodes hold the replicas of each instance of a service, and which one runs it.
//
// The result is a function of the instance names and the node list alone, so nodes that agree on the list agree on
// the placement without a coordinator. It is only a target: nodes that disagree cause moves, never a wrong result.
package placement

import (
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// Node is a process that can hold replicas.
type Node struct {
	Name string
	// Host and Zone are failure domains. An empty one is shared with no other node.
	Host, Zone string
}

// Placement maps each instance to the nodes of its replicas. The first node runs the instance. A few further
// nodes follow, which take the place of a node that is down.
type Placement map[string][]string

// SpareCount is small, because an empty node asks each node of its instance whether that exists. Hosts and zones can add one
// spare for each replica.
const SpareCount = 4

// Compute places min(replicaCount, len(nodes)) replicas of each instance on distinct nodes, by rendezvous hashing
// with bounded load. Neither the order of instances nor that of nodes affects the result.
//
// An instance runs on the node of its own name, if there is one. No node runs more than its share of the others,
// rounded up. Further replicas prefer a new host, then a new zone, and then a node that is below its share.
func Compute(instances []string, nodes []Node, replicaCount int) Placement {
	instances = slices.Sorted(slices.Values(instances))
	placer := placer{nodes: make(map[string]Node, len(nodes)), loads: map[string]int{}, placement: make(Placement, len(instances))}
	nodeNames := make([]string, len(nodes))
	// A host that all nodes share decides nothing, but would make each choice visit all of them.
	hasOneHost := !slices.ContainsFunc(nodes, func(node Node) bool { return node.Host != nodes[0].Host })
	for index, node := range nodes {
		if hasOneHost {
			node.Host = ""
		}
		placer.nodes[node.Name], nodeNames[index] = node, node.Name
	}
	rankings := make([][]string, len(instances))
	for index, instance := range instances {
		rankings[index] = directory.Rank(instance, nodeNames)
		if _, hasOwnNode := placer.nodes[instance]; hasOwnNode {
			placer.addReplica(instance, instance)
		}
	}
	for replicaIndex := range min(replicaCount, len(nodes)) {
		maxLoad := ((replicaIndex+1)*len(instances) + len(nodes) - 1) / len(nodes)
		for index, instance := range instances {
			if len(placer.placement[instance]) == replicaIndex {
				placer.addReplica(instance, placer.chooseNode(placer.placement[instance], rankings[index], maxLoad))
			}
		}
	}
	for index, instance := range instances {
		placed := placer.placement[instance]
		spares := slices.DeleteFunc(rankings[index], func(name string) bool { return slices.Contains(placed, name) })
		placer.placement[instance] = append(placed, placer.chooseSpares(placed, spares)...)
	}
	return placer.placement
}

type placer struct {
	nodes map[string]Node
	// loads counts the replicas on each node.
	loads     map[string]int
	placement Placement
}

func (p *placer) addReplica(instance, node string) {
	p.placement[instance] = append(p.placement[instance], node)
	p.loads[node]++
}

// chooseNode returns the first node of ranking that has the lowest penalty.
func (p *placer) chooseNode(chosen, ranking []string, maxLoad int) string {
	best, lowestPenalty := "", math.MaxInt
	for _, name := range ranking {
		if penalty := p.computePenalty(p.nodes[name], chosen, maxLoad); penalty < lowestPenalty {
			best, lowestPenalty = name, penalty
		}
		if lowestPenalty == 0 {
			break
		}
	}
	return best
}

// The weights of a penalty. Each exceeds the greatest sum of the lower ones, since an instance has at most 5 replicas.
const (
	overloadPenalty = 1 << (4 * iota)
	sharedZonePenalty
	sharedHostPenalty
	sameNodePenalty
)

func (p *placer) computePenalty(candidate Node, chosen []string, maxLoad int) (penalty int) {
	if p.loads[candidate.Name] >= maxLoad {
		penalty += overloadPenalty
	}
	for _, name := range chosen {
		other := p.nodes[name]
		if name == candidate.Name {
			penalty += sameNodePenalty
		}
		if other.Host != "" && other.Host == candidate.Host {
			penalty += sharedHostPenalty
		}
		if other.Zone != "" && other.Zone == candidate.Zone {
			penalty += sharedZonePenalty
		}
	}
	return penalty
}
