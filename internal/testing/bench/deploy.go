package bench

import (
	"fmt"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
)

// deploy writes the files of instances with replicaCount copies each. A service with fewer instances gets further
// nodes, which hold replicas but own no shard and make no call. It returns all nodes, and the function that releases
// their ports.
func deploy(layout deployment.Layout, instances []directory.Instance, replicaCount int) ([]directory.Instance, func(), error) {
	instanceCounts := make(map[string]int)
	for _, instance := range instances {
		instanceCounts[instance.Service]++
	}
	nodes := slices.Clone(instances)
	var services []directory.Service
	for _, service := range slices.Sorted(maps.Keys(instanceCounts)) {
		services = append(services, directory.Service{Name: service, Replicas: replicaCount})
		for index := instanceCounts[service]; index < replicaCount; index++ {
			nodes = append(nodes, directory.Instance{Name: fmt.Sprintf("%s-standby%d", service, index), Service: service})
		}
	}
	nodes, releasePorts, err := layout.WriteLocal(nodes)
	if err != nil {
		return nil, nil, err
	}
	shards := make(map[string]string)
	for _, owner := range directory.AssignShards(instances...) {
		shards[owner.Name] = owner.Shards
	}
	for index := range nodes {
		nodes[index].Shards = shards[nodes[index].Name]
	}
	if err := layout.WriteDirectory(nodes, services); err != nil {
		releasePorts()
		return nil, nil, err
	}
	return nodes, releasePorts, nil
}
