// Package membership defines the record that each node of a service stores: the deployment's identity, whether its
// instances exist, the replica count, and the nodes.
//
// Nodes exchange records and merge them. Merge is commutative, associative and idempotent, so the copies converge over any
// connected set of links, and no change needs a quorum. The safety of data stays with the Raft groups.
//
// Invariants:
//   - Deployment changes once, from 0. Records with two different ids are never merged.
//   - Formation, DatabaseFormat, IsRestored, Instances, Generations and Retirements only grow.
//   - Of two entries for a node, the one with the higher Version remains.
package membership

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// maxDeadNodes bounds the entries of dead nodes. An entry that is dropped and returns from a stale record dies again.
const maxDeadNodes = 256

// Formation says how far the creation of a service has come.
type Formation int

const (
	// Unformed is the state of a node that knows no deployment of its service. Its record is not merged.
	Unformed Formation = iota
	// Forming lasts until every instance has a group. The nodes of the record create the groups unanimously, during "init".
	Forming
	// Formed means that only a restore creates a group, or "init" for a listed instance that is not in Record.Instances.
	Formed
)

// State is a node's role in placement.
type State string

const (
	// Joining is a node that has yet to find itself in DNS. It gets no replica.
	Joining State = "joining"
	// Active is a node on which replicas are placed, whether or not it is running.
	Active State = "active"
	// Leaving is a node that keeps a replica only while the active nodes are too few.
	Leaving State = "leaving"
	// Dead is a node that has not refuted a suspicion. It becomes active again if it returns.
	Dead State = "dead"
)

// Node is the entry of one node. The node writes it, and others only suspect it or declare it dead.
type Node struct {
	Name string `json:"name"`
	// Version exceeds that of every entry that its writer knew.
	Version uint64 `json:"version"`
	State   State  `json:"state"`
	// DepartureVersion is the Version at which a leaving or dead node ceased to be active or joining, or 0 if that is unknown.
	// It needs DatabaseFormat 7.
	DepartureVersion uint64 `json:"departure_version,omitempty"`
	// IsSuspect asks the node to write its entry again, which shows that some node still reaches it.
	IsSuspect bool `json:"is_suspect,omitempty"`
	// IsRestarting says that the node has announced its return, so its absence from DNS is no removal.
	IsRestarting bool   `json:"is_restarting,omitempty"`
	Host         string `json:"host,omitempty"`
	Zone         string `json:"zone,omitempty"`
	// IsPinned says that the node uses Open, so that no other node may run its instance. It needs DatabaseFormat 7.
	IsPinned bool `json:"is_pinned,omitempty"`
	// Addresses are those at which the directory or DNS last showed the node, sorted.
	Addresses []string `json:"addresses,omitempty"`
	// ReplicaCount is the count that the node asks for, or 0 if another node has written the entry for it.
	ReplicaCount int `json:"replica_count,omitempty"`
}

// HasDeparted reports whether the node is leaving or dead.
func (n Node) HasDeparted() bool { return n.State == Leaving || n.State == Dead }

// Record is an immutable value: its methods never change a slice in place.
type Record struct {
	// Deployment is the directory.ServiceID that "init" has drawn, or 0 until the node knows that.
	Deployment uint64    `json:"deployment,omitempty"`
	Formation  Formation `json:"formation"`
	// DatabaseFormat is a format version that every node reads, or 0 until that is known for one after 5.
	DatabaseFormat int `json:"database_format,omitempty"`
	// IsRestored says that "init" has created the service from backups, or as the replacement of a lost one.
	IsRestored bool `json:"is_restored,omitempty"`
	// Instances lists, sorted, the instances of a service without an instance count whose group has existed.
	Instances []string `json:"instances,omitempty"`
	// Generations has the highest generation that each instance has run with, unless that is 0. It needs DatabaseFormat 8.
	Generations map[string]uint16 `json:"generations,omitempty"`
	// Retirements has the latest retirement of each instance. It needs DatabaseFormat 8.
	Retirements map[string]Retirement `json:"retirements,omitempty"`
	// Nodes is sorted by name.
	Nodes []Node `json:"nodes"`
}

// Validate checks a record from a file or from another node.
func (r Record) Validate() error {
	if r.Formation < Unformed || r.Formation > Formed || !slices.IsSorted(r.Instances) {
		return fmt.Errorf("the record has formation %d, or unsorted instances", r.Formation)
	}
	for index, node := range r.Nodes {
		if err := base.ValidateName("node", node.Name); err != nil {
			return err
		}
		isValid := slices.Contains([]State{Joining, Active, Leaving, Dead}, node.State) && node.ReplicaCount >= 0 &&
			!slices.ContainsFunc(node.Addresses, func(address string) bool { return !base.IsAddress(address) })
		if !isValid || index > 0 && r.Nodes[index-1].Name >= node.Name {
			return fmt.Errorf("the entry of node %q is invalid or out of order", node.Name)
		}
	}
	return nil
}

// Encode returns the record as JSON, and a hash of that which is not 0.
func (r Record) Encode() (encoded []byte, digest uint64) {
	encoded, _ = json.Marshal(r) // Its types cannot fail.
	return encoded, xxhash.Sum64(encoded) | 1
}

// Equals reports whether the records have the same content.
func (r Record) Equals(other Record) bool {
	return r.Deployment == other.Deployment && r.Formation == other.Formation && r.DatabaseFormat == other.DatabaseFormat &&
		r.IsRestored == other.IsRestored && slices.Equal(r.Instances, other.Instances) && r.hasEqualGenerations(other) &&
		slices.EqualFunc(r.Nodes, other.Nodes, func(a, b Node) bool { return a.Name == b.Name && compareEntries(a, b) == 0 })
}

// FindNode returns the entry of the node called name.
func (r Record) FindNode(name string) (Node, bool) {
	index, isFound := searchNode(r.Nodes, name)
	if !isFound {
		return Node{}, false
	}
	return r.Nodes[index], true
}

func searchNode(nodes []Node, name string) (index int, isFound bool) {
	return sort.Find(len(nodes), func(index int) int { return strings.Compare(name, nodes[index].Name) })
}

// ListNodes returns the entries that have one of states.
func (r Record) ListNodes(states ...State) (nodes []Node) {
	for index := range r.Nodes {
		if slices.Contains(states, r.Nodes[index].State) {
			nodes = append(nodes, r.Nodes[index])
		}
	}
	return nodes
}

// HasInstance reports whether Instances contains name.
func (r Record) HasInstance(name string) bool {
	_, isFound := slices.BinarySearch(r.Instances, name)
	return isFound
}

// GetReplicaCount returns the highest count that a node asks for, so the count falls only once every node that is not dead agrees.
func (r Record) GetReplicaCount() (count int) {
	for _, node := range r.Nodes {
		if node.State != Dead {
			count = max(count, node.ReplicaCount)
		}
	}
	return count
}

// Differs reports whether the record lacks node, or has it with other fields than its Version.
func (r Record) Differs(node Node) bool {
	known, isFound := r.FindNode(node.Name)
	node.Version = known.Version
	return !isFound || compareEntries(known, node) != 0
}

// WithNode returns the record with node as an entry that supersedes all that the record knows.
func (r Record) WithNode(node Node) Record {
	node.Version = 1
	for _, known := range r.Nodes {
		node.Version = max(node.Version, known.Version+1)
	}
	switch previous, _ := r.FindNode(node.Name); {
	case !node.HasDeparted() || r.DatabaseFormat < record.Format7:
		node.DepartureVersion = 0
	case previous.HasDeparted():
		node.DepartureVersion = previous.DepartureVersion
	default:
		node.DepartureVersion = node.Version
	}
	return r.Merge(Record{Nodes: []Node{node}})
}

// Merge returns the union of two records, which must not have two different ids.
func (r Record) Merge(other Record) Record {
	nodes := slices.Clone(r.Nodes)
	for _, node := range other.Nodes {
		if index, isFound := searchNode(nodes, node.Name); !isFound {
			nodes = slices.Insert(nodes, index, node)
		} else if compareEntries(node, nodes[index]) > 0 {
			nodes[index] = node
		}
	}
	return Record{
		Deployment: max(r.Deployment, other.Deployment), Formation: max(r.Formation, other.Formation),
		DatabaseFormat: max(r.DatabaseFormat, other.DatabaseFormat),
		IsRestored:     r.IsRestored || other.IsRestored,
		Instances:      slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Instances, other.Instances)))),
		Generations:    mergeMaps(r.Generations, other.Generations, cmp.Compare),
		Retirements:    mergeMaps(r.Retirements, other.Retirements, compareRetirements),
		Nodes:          dropOldestDeadNodes(nodes),
	}
}

// compareEntries is a total order of the entries of one node. The fields after Version decide between concurrent writes.
func compareEntries(a, b Node) int {
	rank := func(isSet bool) int {
		if isSet {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(b.State, a.State), rank(b.IsSuspect)-rank(a.IsSuspect),
		rank(a.IsRestarting)-rank(b.IsRestarting), cmp.Compare(a.ReplicaCount, b.ReplicaCount), cmp.Compare(a.Host, b.Host),
		cmp.Compare(a.Zone, b.Zone), slices.Compare(a.Addresses, b.Addresses), rank(a.IsPinned)-rank(b.IsPinned),
		cmp.Compare(a.DepartureVersion, b.DepartureVersion))
}

func dropOldestDeadNodes(nodes []Node) []Node {
	dead := Record{Nodes: nodes}.ListNodes(Dead)
	if len(dead) <= maxDeadNodes {
		return nodes
	}
	compareAges := func(a, b Node) int { return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Name, b.Name)) }
	slices.SortFunc(dead, compareAges)
	oldestKept := dead[len(dead)-maxDeadNodes]
	return slices.DeleteFunc(nodes, func(node Node) bool { return node.State == Dead && compareAges(node, oldestKept) < 0 })
}
