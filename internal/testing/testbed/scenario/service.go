package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// DefaultReplicaCount is that of the library, for a service with at least as many nodes.
const DefaultReplicaCount = 3

// replicaCounts holds the valid values of Service.Replicas, in ascending order.
var replicaCounts = []int{1, 3, 5}

// Service is a set of nodes named NAME-1, NAME-2 and so on, and the instances that they run.
type Service struct {
	Name      string `yaml:"name"`
	Instances int    `yaml:"instances"`
	// Nodes, unless 0, is the initial number of nodes, which divide the instances NAME.0, NAME.1 and so on among
	// themselves. Otherwise each instance has a node of its own name.
	Nodes int `yaml:"nodes"`
	// Replicas is 0 for the library's default.
	Replicas int `yaml:"replicas"`
	// Failover lets the nodes of a replicated service without Nodes take over each other's instances.
	Failover bool `yaml:"failover"`
	// DNS makes the run's DNS server list the nodes, instead of the directory file.
	DNS bool `yaml:"dns"`
	// DNSDelay is the age of that server's answers, as behind a cache.
	DNSDelay    time.Duration `yaml:"dns_delay"`
	Keyed       bool          `yaml:"keyed"`
	Concurrency int           `yaml:"concurrency"`
	// FillerBytes is the size of a table that the first instance fills before the load starts.
	FillerBytes int64 `yaml:"filler_bytes"`
}

// CountInitialNodes returns the number of nodes before any is added.
func (s Service) CountInitialNodes() int { return cmp.Or(s.Nodes, s.Instances) }

// GetReplicaCount returns the number of copies of each instance's database.
func (s Service) GetReplicaCount() int {
	return cmp.Or(s.Replicas, FitReplicaCount(DefaultReplicaCount, s.CountInitialNodes()))
}

// IsReplicated reports whether each instance has more than one copy.
func (s Service) IsReplicated() bool { return s.GetReplicaCount() > 1 }

// HasMovableInstances reports whether the nodes use callkernel.OpenNode, so that any of them can run any instance.
func (s Service) HasMovableInstances() bool { return s.Nodes > 0 || s.Failover && s.IsReplicated() }

// GetInstanceName returns the name of the instance with index, which counts from 0.
func (s Service) GetInstanceName(index int) string {
	if s.Nodes > 0 {
		return s.Name + "." + strconv.Itoa(index)
	}
	return s.getNodeName(index)
}

func (s Service) getNodeName(index int) string { return s.Name + "-" + strconv.Itoa(index+1) }

// ValidateReplicaCount returns an error unless a service can have replicaCount copies.
func ValidateReplicaCount(replicaCount int) error {
	if !slices.Contains(replicaCounts, replicaCount) {
		return fmt.Errorf("replicas is %d; expected one of %v", replicaCount, replicaCounts)
	}
	return nil
}

// FitReplicaCount returns the largest valid replica count that exceeds neither argument, both of which are positive.
func FitReplicaCount(replicaCount, nodeCount int) int {
	index, _ := slices.BinarySearch(replicaCounts, min(replicaCount, nodeCount)+1)
	return replicaCounts[max(index-1, 0)]
}

// SetDefaultReplicas gives replicaCount copies to each service that sets no count, or as many as its nodes allow.
func (s *Scenario) SetDefaultReplicas(replicaCount int) error {
	if err := ValidateReplicaCount(replicaCount); err != nil {
		return err
	}
	for index, service := range s.Services {
		if fitted := FitReplicaCount(replicaCount, service.CountInitialNodes()); service.Replicas == 0 && fitted != service.GetReplicaCount() {
			s.Services[index].Replicas = fitted
		}
	}
	return nil
}

// GetMaxReplicaCount returns the highest replica count of any service.
func (s *Scenario) GetMaxReplicaCount() (replicaCount int) {
	for _, service := range s.Services {
		replicaCount = max(replicaCount, service.GetReplicaCount())
	}
	return replicaCount
}
