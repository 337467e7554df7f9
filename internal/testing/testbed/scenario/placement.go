package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/placement"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// keySampleCount is the number of routing keys from which the load of each shard is estimated.
const keySampleCount = 20_000

type host struct {
	index, nodeCount int
	serviceCounts    map[string]int
	callRate         float64
	zone             *zone
}

type zone struct {
	// name is empty if the run has only one zone.
	name          string
	serviceCounts map[string]int
}

// PlaceNodes assigns each node to one of hostCount hosts, as a scheduler does that knows the nodes' load but not
// the hosts' speed. Hosts get equal numbers of nodes, each service is spread over them, and the busiest remaining
// node goes to the least busy host. The hosts belong to zoneCount zones in turn, and spreading a service over those comes first.
func (p *Plan) PlaceNodes(hostCount, zoneCount int) error {
	if hostCount > 1 && slices.ContainsFunc(p.Loads, p.hasMovableHeldCall) {
		return errors.New("a hold_open load from a movable instance needs a run on one host")
	}
	rates, err := p.estimateCallRates()
	if err != nil {
		return err
	}
	for _, service := range p.Services {
		if service.Nodes > 0 {
			divideRates(rates, p.SelectInstances([]string{service.Name}), p.SelectNodes([]string{service.Name}))
		}
	}
	hosts, nodes := make([]*host, hostCount), make([]*Node, len(p.Nodes))
	zones := make([]zone, zoneCount)
	for index := range zones {
		if zones[index].serviceCounts = map[string]int{}; zoneCount > 1 {
			zones[index].name = fmt.Sprint("zone-", index)
		}
	}
	for index := range hosts {
		hosts[index] = &host{index: index, serviceCounts: map[string]int{}, zone: &zones[index%zoneCount]}
	}
	for index := range nodes {
		nodes[index] = &p.Nodes[index]
	}
	slices.SortStableFunc(nodes, func(a, b *Node) int { return cmp.Compare(rates[b.Name], rates[a.Name]) })
	hostIndexes := make(map[string]int)
	for _, node := range nodes {
		best := slices.MinFunc(hosts, func(a, b *host) int {
			return cmp.Or(a.zone.serviceCounts[node.Service]-b.zone.serviceCounts[node.Service],
				a.nodeCount-b.nodeCount, a.serviceCounts[node.Service]-b.serviceCounts[node.Service], cmp.Compare(a.callRate, b.callRate))
		})
		best.nodeCount++
		best.serviceCounts[node.Service]++
		best.zone.serviceCounts[node.Service]++
		best.callRate += rates[node.Name]
		node.HostIndex, node.Zone, hostIndexes[node.Name] = best.index, best.zone.name, best.index
	}
	for index, instance := range p.Instances {
		p.Instances[index].HostIndex = hostIndexes[instance.Name]
	}
	return nil
}

// divideRates gives each of nodes an equal part of the rates of instances.
func divideRates(rates map[string]float64, instances, nodes []string) {
	for _, instance := range instances {
		for _, node := range nodes {
			rates[node] += rates[instance] / float64(len(nodes))
		}
	}
}

// ListHostNodes returns the nodes that run on a host.
func (p *Plan) ListHostNodes(hostIndex int) []Node {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(node Node) bool { return node.HostIndex != hostIndex })
}

// ListPlacedNodes returns, for each instance of a service whose nodes never change, the nodes on which the library places its replicas.
func (p *Plan) ListPlacedNodes(service Service) map[string][]string {
	var nodes []placement.Node
	for _, node := range p.Nodes {
		if node.Service == service.Name {
			nodes = append(nodes, placement.Node{Name: node.Name, Host: strconv.Itoa(node.HostIndex), Zone: node.Zone})
		}
	}
	orders := placement.Compute(p.SelectInstances([]string{service.Name}), nodes, service.GetReplicaCount())
	for name, order := range orders {
		orders[name] = order[:min(len(order), service.GetReplicaCount())]
	}
	return orders
}

// estimateCallRates returns, by instance name, the calls made and received per second at the peak of all loads.
func (p *Plan) estimateCallRates() (map[string]float64, error) {
	rates, members := map[string]float64{}, map[string][]string{}
	for _, service := range p.Services {
		members[service.Name] = slices.Sorted(slices.Values(p.SelectInstances([]string{service.Name})))
	}
	for loadIndex, load := range p.Loads {
		keyedRates := map[string]float64{}
		for _, caller := range p.Instances {
			callerRate, targets, totalWeight := caller.Shares[loadIndex]*load.Schedule.GetPeakRate(), p.Callees[loadIndex][caller.Service], 0.0
			rates[caller.Name] += callerRate
			for _, target := range targets {
				totalWeight += target.Weight
			}
			for _, target := range targets {
				if rate := callerRate * target.Weight / totalWeight; target.Keyed {
					keyedRates[target.Service] += rate
				} else {
					addSubsetRates(rates, directory.Rank(caller.Name, members[target.Service]), rate)
				}
			}
		}
		shardShares, err := estimateShardShares(load.Mix)
		if err != nil {
			return nil, err
		}
		for service, rate := range keyedRates {
			for shard, share := range shardShares {
				// This inverts directory.AssignShards.
				rates[members[service][((shard+1)*len(members[service])-1)/base.ShardCount]] += rate * share
			}
		}
	}
	return rates, nil
}

func addSubsetRates(rates map[string]float64, ranking []string, rate float64) {
	subset := ranking[:min(len(ranking), base.NewDefaultLimits().SubsetSize)]
	for _, name := range subset {
		rates[name] += rate / float64(len(subset))
	}
}

func estimateShardShares(mix workload.Mix) ([]float64, error) {
	generator, err := workload.NewGenerator(workload.Mix{Keys: mix.Keys, KeySkew: mix.KeySkew}, []workload.Target{{Weight: 1, Keyed: true}}, 0)
	if err != nil {
		return nil, err
	}
	shares := make([]float64, base.ShardCount)
	for range keySampleCount {
		shares[directory.GetShard(generator.NextPlan().RoutingKey)] += 1.0 / keySampleCount
	}
	return shares, nil
}

// hasMovableHeldCall reports whether the id of a held call, which is stored in a file of one host, could be needed on another.
func (p *Plan) hasMovableHeldCall(load Load) bool {
	return load.HoldOpen && slices.ContainsFunc(p.Services, func(service Service) bool {
		return service.HasMovableInstances() && (len(load.From) == 0 || slices.Contains(load.From, service.Name))
	})
}
