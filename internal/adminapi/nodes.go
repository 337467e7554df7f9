package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

const unresponsiveNodeProblem = "The node has not answered."

// Deployment is what a command or a status page covers.
type Deployment struct {
	Instances Fleet
	Services  []Service
	// Problem says why the deployment may be out of date, or is empty.
	Problem string
	// IsOneNode says that Instances has only those that the server's own node runs.
	IsOneNode bool
	// ListServiceInstances, if set with IsOneNode, returns the names of all instances of the node's service.
	ListServiceInstances func() []string
	// Lock, if set with IsOneNode, is the lock of the node's service that the node has accepted.
	Lock *directory.Lock
}

// Service finds the nodes of one service.
type Service struct {
	Name      string
	ListNodes func(context.Context) ([]Node, error)
}

// GetService returns the service called name.
func (d Deployment) GetService(name string) (Service, bool) {
	index := slices.IndexFunc(d.Services, func(service Service) bool { return service.Name == name })
	if index < 0 {
		return Service{}, false
	}
	return d.Services[index], true
}

// Node is a process of a service.
type Node struct {
	// Name is empty for a node that was found through DNS.
	Name       string
	Address    string
	Controller NodeController
}

// NodeController reads and changes the replicas of one node.
type NodeController interface {
	GetNodeStats(ctx context.Context) (base.NodeStats, error)
	ForceInstance(ctx context.Context, request ForceRequest) (struct{}, error)
	RecoverInstance(ctx context.Context, request RecoverRequest) (base.RecoveryReport, error)
	InitService(ctx context.Context, request InitRequest) (InitResult, error)
	ConfirmInstance(ctx context.Context, request ConfirmRequest) (struct{}, error)
	CreateSuccessor(ctx context.Context, request SuccessorRequest) (InitResult, error)
	RestoreInstance(ctx context.Context, request RestoreRequest) (base.RestoreStatus, error)
}

// ForceRequest continues an instance that has no majority from the replica of the node that receives it.
type ForceRequest struct {
	Instance string `json:"instance"`
}

// RecoverRequest recovers a fenced instance on the node that leads it. The other fields are those of base.RecoverOptions.
type RecoverRequest struct {
	Instance string        `json:"instance"`
	Timeout  time.Duration `json:"timeout_ns,omitzero"`
	Force    bool          `json:"force,omitzero"`

	Restore *base.RestoreOptions `json:"restore,omitzero"`
}

// NodeStatus is one node's answer.
type NodeStatus struct {
	// Node is the node's address if it was found through DNS and has not answered. It is empty if DNS has failed.
	Node    string         `json:"node"`
	Service string         `json:"service"`
	Address string         `json:"address,omitzero"`
	Result  base.NodeStats `json:"result,omitzero"`
	Error   *base.Error    `json:"error,omitzero"`
	// Age is set if the node is late with its answer, and Result is from that long ago.
	Age time.Duration `json:"age_ns,omitzero"`

	Controller NodeController `json:"-"`
}

func newNodeStatus(service string, node Node, stats base.NodeStats, err error) NodeStatus {
	return NodeStatus{
		Node: cmp.Or(node.Name, stats.Node, node.Address), Service: service, Address: node.Address, Result: stats, Error: convertError(err),
		Controller: node.Controller,
	}
}

// Replica is one node's copy of an instance.
type Replica struct {
	base.ReplicaStats

	Node       string         `json:"node"`
	Controller NodeController `json:"-"`
}

// IsLeader reports whether the replica's own node leads the instance.
func (r Replica) IsLeader() bool { return r.Leader == r.Node }

// GroupReplicas returns the replicas of each instance on the nodes that have answered in time. The first is the
// leader's, or without a leader the best one to continue from.
func GroupReplicas(nodes []NodeStatus) map[string][]Replica {
	groups := map[string][]Replica{}
	for _, node := range nodes {
		if node.Age != 0 {
			continue
		}
		for _, stats := range node.Result.Replicas {
			groups[stats.Instance] = append(groups[stats.Instance], Replica{stats, node.Node, node.Controller})
		}
	}
	getRank := func(r Replica) []uint64 {
		var leaderTerm, hasData uint64
		if r.IsLeader() {
			leaderTerm = r.Term + 1
		}
		if r.HasData {
			hasData = 1
		}
		return []uint64{leaderTerm, hasData, r.LastTerm, r.LastIndex}
	}
	for _, replicas := range groups {
		slices.SortStableFunc(replicas, func(a, b Replica) int { return slices.Compare(getRank(b), getRank(a)) })
	}
	return groups
}

// ExplainAbsence says why no node runs instance.
func ExplainAbsence(instance string, nodes []NodeStatus) string {
	if replicas := GroupReplicas(nodes)[instance]; len(replicas) > 0 {
		switch best := replicas[0]; {
		case best.Leader != "" && !best.IsLeader():
			return fmt.Sprintf("%s reports the leader %s, which has not answered. Check that node's admin server and its entry in DNS or the directory.",
				best.Node, best.Leader)
		case best.Problem != "":
			return fmt.Sprintf("%s reports: %s", best.Node, best.Problem)
		case best.IsLeader():
			return fmt.Sprintf("%s leads the instance, and has not started it.", best.Node)
		}
	}
	for _, node := range nodes {
		if node.Result.Problem != "" {
			return fmt.Sprintf("%s reports: %s", node.Node, node.Result.Problem)
		}
	}
	return ""
}

// explainUnresponsiveNodes describes the nodes that have not answered, which may hold an instance that no other node has, or returns nil.
func explainUnresponsiveNodes(nodes []NodeStatus) error {
	unresponsive := slices.DeleteFunc(slices.Clone(nodes), func(node NodeStatus) bool { return node.Error == nil })
	if len(unresponsive) == 0 {
		return nil
	}
	first := unresponsive[0]
	if first.Error.Code != CodeUnreachable {
		return base.Errorf(first.Error.Code, "node %s: %s", first.Node, first.Error.Message)
	}
	return base.Errorf(CodeUnreachable, "%d of the %d nodes do not answer, and no other has the instance. Start them with their disks, "+
		"or check their admin addresses. Node %s: %s", len(unresponsive), len(nodes), first.Node, first.Error.Message)
}

// listWaitingInstances returns the instances that a node's own server cannot describe, because they run nowhere.
func listWaitingInstances(status Status) (waiting []InstanceStatus) {
	for _, node := range status.Nodes {
		for _, stats := range node.Result.Replicas {
			replica := &Replica{stats, node.Node, node.Controller}
			isListed := slices.ContainsFunc(status.Instances, func(listed InstanceStatus) bool { return listed.Instance == stats.Instance })
			if !isListed && stats.Problem != "" && (stats.Leader == "" || replica.IsLeader()) {
				failure := convertError(base.Errorf(CodeUnreachable, "no node runs the instance. %s reports: %s", node.Node, stats.Problem))
				waiting = append(waiting, InstanceStatus{
					Reply: Reply[Summary]{Instance: stats.Instance, Error: failure}, Service: node.Service, Replica: replica,
				})
			}
		}
	}
	return waiting
}

// Member combines what a replica says of itself with what its leader says of it.
type Member struct {
	Node string `json:"node"`
	// Role is leader, voter or learner, or is empty for a replica that the group does not list.
	Role string `json:"role"`
	// LagEntries is nil unless a leader knows it.
	LagEntries *uint64 `json:"lag_entries,omitzero"`
	Problem    string  `json:"problem,omitzero"`
	// HasAnswered says that the remaining fields are known.
	HasAnswered bool   `json:"has_answered"`
	Term        uint64 `json:"term"`
	LastIndex   uint64 `json:"last_index"`
}

// ListMembers describes one group of GroupReplicas, including the members whose nodes have not answered.
func ListMembers(replicas []Replica) (members []Member) {
	for _, replica := range replicas {
		members = append(members, Member{Node: replica.Node, Problem: replica.Problem, HasAnswered: true, Term: replica.Term, LastIndex: replica.LastIndex})
	}
	first := replicas[0]
	for _, listed := range first.Members {
		index := slices.IndexFunc(members, func(member Member) bool { return member.Node == listed.Node })
		if index < 0 {
			index, members = len(members), append(members, Member{Node: listed.Node})
		}
		member := &members[index]
		if member.Role = "learner"; listed.Voter {
			member.Role = "voter"
		}
		if first.IsLeader() && !listed.LagUnknown {
			member.LagEntries = &listed.LagEntries
		}
		if first.IsLeader() && !listed.Responding {
			member.Problem = cmp.Or(member.Problem, "The replica does not respond to the leader.")
		} else if !first.IsLeader() && !member.HasAnswered {
			member.Problem = unresponsiveNodeProblem
		}
	}
	if first.IsLeader() {
		members[0].Role = "leader"
	}
	return members
}
