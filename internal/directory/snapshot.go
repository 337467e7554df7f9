// Package directory maps instances to addresses, services to instances and routing keys to the
// instances that own them.
package directory

import (
	"net"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Instance is one entry of a directory. The root package documents the fields.
type Instance struct {
	Name         string `json:"name"                    yaml:"name"`
	Service      string `json:"service"                 yaml:"service"`
	Address      string `json:"address"                 yaml:"address"`
	AdminAddress string `json:"admin_address,omitempty" yaml:"admin_address,omitempty"`
	Shards       string `json:"shards,omitempty"        yaml:"shards,omitempty"`
	Zone         string `json:"zone,omitempty"          yaml:"zone,omitempty"`
}

// Snapshot is an immutable, valid directory. Its methods take constant time and do not allocate;
// callers must not modify the slices that they return.
//
// A listed entry is a node and the instance of the same name. In a service with an instance count, it is only a
// node, and the instances are derived from the count.
type Snapshot struct {
	listedEntries  []Instance
	listedServices []Service
	nodes          map[string]Instance

	instances []Instance
	names     []string
	entries   map[string]entry
	services  map[string]service

	// source is the snapshot to which WithLocks has applied locks, or nil.
	source *Snapshot
	locks  Locks
}

type entry struct {
	instanceIndex    int
	shards           ShardSet
	shardFingerprint uint64
}

type service struct {
	// settings has every default applied.
	settings        Service
	hasReplicaCount bool
	nodes           []Instance
	instanceNames   []string
	// owners holds an index into Snapshot.names for each shard. It is nil if no shard is assigned.
	owners *[base.ShardCount]int32
	// hasImpliedOwner says that only the lock assigns shards: all of them, to the instance that was once the only one.
	hasImpliedOwner bool
	// contradiction says how the directory contradicts the lock, apart from removedNames, which it lists although they are drained.
	contradiction error
	removedNames  []string
}

// GetInstance returns the instance called name. One that is derived from an instance count has no address.
func (s *Snapshot) GetInstance(name string) (Instance, bool) {
	found, ok := s.entries[name]
	if !ok {
		return Instance{}, false
	}
	return s.instances[found.instanceIndex], true
}

// AreOnSameHost reports whether both instances are listed, with addresses that differ only in the port.
func (s *Snapshot) AreOnSameHost(firstName, secondName string) bool {
	host := s.getHost(firstName)
	return host != "" && host == s.getHost(secondName)
}

func (s *Snapshot) getHost(name string) (host string) {
	if instance, ok := s.GetInstance(name); ok {
		host, _, _ = net.SplitHostPort(instance.Address) // The address is valid or empty.
	}
	return host
}

// ListInstances returns the entries of the "instances" section, sorted by name. Each is a node.
func (s *Snapshot) ListInstances() []Instance { return slices.Clip(s.listedEntries) }

// ListServices returns the entries of the "services" section as they were given.
func (s *Snapshot) ListServices() []Service { return slices.Clip(s.listedServices) }

// GetService returns the settings of a service, listed or not, with Replicas set to its default if it was 0.
func (s *Snapshot) GetService(name string) (Service, bool) {
	found, ok := s.services[name]
	return found.settings, ok
}

// HasReplicaCount reports whether the directory sets the replica count of service, as opposed to leaving the default.
func (s *Snapshot) HasReplicaCount(service string) bool { return s.services[service].hasReplicaCount }

// GetNode returns the listed node called name.
func (s *Snapshot) GetNode(name string) (Instance, bool) {
	node, ok := s.nodes[name]
	return node, ok
}

// ListNodes returns the listed nodes of service, sorted by name. A service with a DNS name has none.
func (s *Snapshot) ListNodes(service string) []Instance {
	return slices.Clip(s.services[service].nodes)
}

// ListNames returns the sorted names of all instances.
func (s *Snapshot) ListNames() []string { return slices.Clip(s.names) }

// ListServiceNames returns the sorted names of the instances of service, or nil if it is unknown.
func (s *Snapshot) ListServiceNames(service string) []string {
	return slices.Clip(s.services[service].instanceNames)
}

// GetOwner returns the instance of service that owns shard. ok is false if the service is unknown
// or assigns no shards, or if shard is out of range.
func (s *Snapshot) GetOwner(service string, shard int) (name string, ok bool) {
	owners := s.services[service].owners
	if owners == nil || shard < 0 || shard >= base.ShardCount {
		return "", false
	}
	return s.names[owners[shard]], true
}

// GetShardFingerprint returns a non-zero hash of the set of shards that an instance owns, or 0 if
// it is unknown or owns none. The hash is stored, so it never changes.
func (s *Snapshot) GetShardFingerprint(instanceName string) uint64 {
	return s.entries[instanceName].shardFingerprint
}

// GetShards returns the shards that an instance owns.
func (s *Snapshot) GetShards(instanceName string) ShardSet { return s.entries[instanceName].shards }
