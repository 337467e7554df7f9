package scenario

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// keySampleCount is the number of routing keys from which the load of each shard is estimated.
const keySampleCount = 20_000

type host struct {
	index, instanceCount int
	serviceCounts        map[string]int
	callRate             float64
}

// PlaceInstances assigns each instance to one of hostCount hosts, as a scheduler does that knows the
// instances' load but not the hosts' speed. Hosts get equal numbers of instances, each service is spread
// over them, and the busiest remaining instance goes to the least busy host.
func (p *Plan) PlaceInstances(hostCount int) error {
	rates, err := p.estimateCallRates()
	if err != nil {
		return err
	}
	hosts, instances := make([]*host, hostCount), make([]*Instance, len(p.Instances))
	for index := range hosts {
		hosts[index] = &host{index: index, serviceCounts: map[string]int{}}
	}
	for index := range instances {
		instances[index] = &p.Instances[index]
	}
	slices.SortStableFunc(instances, func(a, b *Instance) int { return cmp.Compare(rates[b.Name], rates[a.Name]) })
	for _, instance := range instances {
		best := slices.MinFunc(hosts, func(a, b *host) int {
			return cmp.Or(a.instanceCount-b.instanceCount,
				a.serviceCounts[instance.Service]-b.serviceCounts[instance.Service], cmp.Compare(a.callRate, b.callRate))
		})
		best.instanceCount++
		best.serviceCounts[instance.Service]++
		best.callRate += rates[instance.Name]
		instance.HostIndex = best.index
	}
	return nil
}

// ListHostInstances returns the names of the instances that run on a host.
func (p *Plan) ListHostInstances(hostIndex int) (names []string) {
	for _, instance := range p.Instances {
		if instance.HostIndex == hostIndex {
			names = append(names, instance.Name)
		}
	}
	return names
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
