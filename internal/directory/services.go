package directory

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// DefaultReplicas is the replica count of a service that has at least as many nodes, or a DNS name. A smaller one has a replica on each node.
const DefaultReplicas = 3

// Service is one entry of the "services" section. The root package documents the fields.
type Service struct {
	Name      string `json:"name"                 yaml:"name"`
	Replicas  int    `json:"replicas,omitempty"   yaml:"replicas,omitempty"`
	Instances int    `json:"instances,omitempty"  yaml:"instances,omitempty"`
	Keyed     bool   `json:"keyed,omitempty"      yaml:"keyed,omitempty"`
	DNS       string `json:"dns,omitempty"        yaml:"dns,omitempty"`
	AdminPort int    `json:"admin_port,omitempty" yaml:"admin_port,omitempty"`
}

// addNodes adds the listed entries as nodes, and their services with default settings.
func (s *Snapshot) addNodes() {
	for _, node := range s.listedEntries {
		s.nodes[node.Name] = node
		added := s.services[node.Service]
		added.nodes, added.settings = append(added.nodes, node), Service{Name: node.Service, Replicas: min(len(added.nodes)+1, DefaultReplicas)}
		s.services[node.Service] = added
	}
}

// applyServices stores the settings of services, and returns the instances that their counts define.
func (s *Snapshot) applyServices(services []Service, listed []Instance) (derived []Instance, invalid *fieldError) {
	seenNames := make(map[string]bool, len(services))
	for index, settings := range services {
		if err := base.ValidateName("service", settings.Name); err != nil {
			return nil, &fieldError{servicesSection, index, "name", err}
		}
		if seenNames[settings.Name] {
			return nil, &fieldError{servicesSection, index, "name", fmt.Errorf("duplicate service name %q", settings.Name)}
		}
		seenNames[settings.Name] = true
		added := s.services[settings.Name]
		if key, err := settings.validateFields(len(added.nodes)); err != nil {
			return nil, &fieldError{servicesSection, index, key, fmt.Errorf("service %q: %w", settings.Name, err)}
		}
		settings.Replicas = cmp.Or(settings.Replicas, added.settings.Replicas, DefaultReplicas)
		added.settings, added.hasReplicaCount = settings, services[index].Replicas != 0
		s.services[settings.Name] = added
		derived = append(derived, settings.deriveInstances()...)
	}
	for _, instance := range derived {
		if _, isTaken := s.nodes[instance.Name]; isTaken {
			index := slices.IndexFunc(listed, func(node Instance) bool { return node.Name == instance.Name })
			return nil, &fieldError{instancesSection, index, "name",
				fmt.Errorf("name %q belongs to one of the instances of service %q", instance.Name, instance.Service)}
		}
	}
	for index, node := range listed {
		if node.Shards != "" && s.services[node.Service].settings.Instances > 0 {
			return nil, &fieldError{instancesSection, index, "shards", fmt.Errorf(
				`node %q cannot have shards, because service %q sets "instances"; set "keyed: true" on the service`, node.Name, node.Service)}
		}
	}
	return derived, nil
}

// validateFields returns the key and the cause of the first error. nodeCount counts the listed nodes.
func (s Service) validateFields(nodeCount int) (key string, err error) {
	host, port, isAddress := parseAddress(s.DNS)
	switch {
	case !slices.Contains([]int{0, 1, 2, 3, 5}, s.Replicas):
		return "replicas", fmt.Errorf("replicas is %d; expected 1, 2, 3 or 5", s.Replicas)
	case s.Instances < 0 || s.Instances > base.ShardCount:
		return "instances", fmt.Errorf("instances is %d; expected 1 to %d", s.Instances, base.ShardCount)
	case s.Instances > 0 && len(s.formatInstanceName(s.Instances-1)) > base.MaxNameBytes:
		return "name", fmt.Errorf("the names of its instances would exceed %d bytes", base.MaxNameBytes)
	case s.Keyed && s.Instances == 0:
		return "keyed", errors.New(`keyed needs a fixed number of "instances"; otherwise give each listed instance its "shards"`)
	case s.DNS == "" && nodeCount == 0:
		return "name", errors.New(`it has no node; list its nodes under "instances", or set "dns"`)
	case s.DNS == "" && s.Replicas > nodeCount:
		return "replicas", fmt.Errorf("replicas is %d, but the number of its nodes is %d", s.Replicas, nodeCount)
	case s.DNS == "" && s.AdminPort != 0:
		return "admin_port", errors.New(`admin_port needs "dns"; give each listed node its "admin_address"`)
	case s.DNS == "":
		return "", nil
	case !isAddress || host == "" || port == 0:
		return "dns", fmt.Errorf("dns %q is not HOST:PORT with a port from 1 to 65535", s.DNS)
	case s.AdminPort < 0 || s.AdminPort > math.MaxUint16 || s.AdminPort == int(port):
		return "admin_port", fmt.Errorf("admin_port is %d; expected a port from 1 to 65535 other than that of dns", s.AdminPort)
	case s.Instances == 0:
		return "dns", errors.New(`dns needs a fixed number of "instances", usually more than the service will have nodes`)
	case nodeCount > 0:
		return "dns", fmt.Errorf(`it has both "dns" and listed nodes (%d); use one of them`, nodeCount)
	}
	return "", nil
}

func (s Service) formatInstanceName(index int) string { return s.Name + "." + strconv.Itoa(index) }

// hasInstanceName reports whether name is that of an instance that the count of s defines.
func (s Service) hasInstanceName(name string) bool {
	index, err := strconv.Atoi(strings.TrimPrefix(name, s.Name+"."))
	return err == nil && index >= 0 && index < s.Instances && name == s.formatInstanceName(index)
}

// deriveInstances assigns shards by index. Services store their rows by that assignment, so it never changes.
func (s Service) deriveInstances() []Instance {
	instances := make([]Instance, s.Instances)
	for index := range instances {
		instances[index] = Instance{Name: s.formatInstanceName(index), Service: s.Name}
		if s.Keyed {
			instances[index].Shards = formatShardRange(index*base.ShardCount/s.Instances, (index+1)*base.ShardCount/s.Instances-1)
		}
	}
	return instances
}

// GetOwner returns the instance of a counted service that owns shard, or that would if the service were keyed.
func (s Service) GetOwner(shard int) string {
	return s.formatInstanceName(((shard+1)*s.Instances - 1) / base.ShardCount)
}
