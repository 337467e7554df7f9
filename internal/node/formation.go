package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// A service with an instance count forms once, in these steps:
//
//  1. A node that has heard from every node in its directory or DNS answer that it knows no deployment, starts a record. Two
//     DNS answers could each look complete, so there it also takes a request of InitService. The node first asks the other
//     services, since they may know instances whose nodes are all down. Only a restore overrides them.
//  2. Each of these founders adds itself, and saves the record. Once all report the same one, the first draws the deployment id.
//  3. While all report the same record, the node that is to run an instance creates its group.
//  4. The first node that sees every group marks the record as formed.
//
// An interrupted formation thus continues only with the founders, and a finished one is on every node's disk. Without a count,
// each node creates the group of its own name, and the record lists the groups that have existed.

// formationState is what the node remembers in order to create groups. Node.mutex guards it.
type formationState struct {
	// restored lists the instances that had a database file but no group at the start, until some node has their group.
	restored []string
	// ownCreation is how the group of the node's name is created, if it is.
	ownCreation replication.Creation
	// requested holds the instances whose creation replication has been asked for.
	requested map[string]bool
	// surveyEndTime bounds the wait for the other services, or is 0. witness is one of their nodes that knows this service.
	surveyEndTime time.Duration
	witness       string
}

// surveyTimeout is how long a first start waits for other services that neither answer nor refuse a connection. Such a peer
// fences the new instances later, if it knows their predecessors.
const surveyTimeout = 2 * time.Second

// recordKnownServices lets the node answer the survey of a service that the instance of opened has met. It delays no failover.
func (n *Node) recordKnownServices(ctx context.Context, opened *engine.Engine) {
	snapshot := n.options.GetDirectory()
	if !slices.ContainsFunc(snapshot.ListServices(), func(s directory.Service) bool { return s.Instances > 0 && s.Name != n.options.Self.Service }) {
		return
	}
	n.scheduler.Go(func() {
		var names []string
		_ = opened.Read(ctx, func(machine *protocol.Machine) { names = machine.ListKnownPeers() }) // The next engine repeats it.
		for _, name := range names {
			peer, _ := snapshot.GetInstance(name)
			n.mux.AddKnownService(peer.Service)
		}
	})
}

// isNewToOtherServices continues the survey, and reports whether that has ended without a witness.
func (n *Node) isNewToOtherServices() bool {
	state := &n.formation
	state.surveyEndTime = cmp.Or(state.surveyEndTime, n.getTime()+surveyTimeout)
	witness, isComplete := n.mux.SurveyOtherServices()
	state.witness = cmp.Or(state.witness, witness)
	return state.witness == "" && (isComplete || n.getTime() >= state.surveyEndTime)
}

// findWitness returns a node of another service because of which this one does not form, or "".
func (n *Node) findWitness() string {
	witness := n.formation.witness
	for _, m := range n.members.listMembers(responseTimeout) {
		witness = cmp.Or(witness, m.report.Witness)
	}
	return witness
}

func (n *Node) raiseFormation(formation membership.Formation) {
	n.setRecord(n.record.Merge(membership.Record{Formation: formation}))
}

// adoptFormedService starts the record of a service whose groups predate it.
func (n *Node) adoptFormedService() {
	nodes := n.options.GetDirectory().ListNodes(n.options.Self.Service)
	for _, status := range n.statuses {
		for _, member := range status.Members {
			if n.getService().DNS != "" {
				nodes = append(nodes, directory.Instance{Name: member.Node})
			}
		}
	}
	n.addNodes(nodes)
	n.raiseFormation(membership.Formed)
}

// advanceFormation records what exists, and draws the deployment id.
func (n *Node) advanceFormation() {
	service := n.getService()
	if n.record.Formation != membership.Unformed {
		n.formation.witness = ""
	}
	switch n.record.Formation {
	case membership.Unformed:
		n.startRecord(service)
	case membership.Forming:
		if len(n.listMissingInstances()) == 0 {
			n.raiseFormation(membership.Formed)
		}
	case membership.Formed:
		if service.Instances == 0 {
			n.recordOwnInstances()
		}
	}
	if n.isDeploymentChooser() && n.members.hasHeardAllNodes() && n.isUnanimous() {
		// Two partitions of an upgraded service can each be unanimous, but only one of them runs a given instance.
		names := n.options.GetDirectory().ListServiceNames(service.Name)
		if service.Instances == 0 || n.record.Formation == membership.Forming || (*n.leaders.Load())[names[0]].node != "" {
			n.setRecord(n.record.Merge(membership.Record{Deployment: n.random.Uint64() | 1}))
		}
	}
}

// isDeploymentChooser reports whether the deployment has no id yet, and this is the first of its nodes that is not dead.
func (n *Node) isDeploymentChooser() bool {
	if !n.hasRecord() || n.record.Deployment != 0 || n.record.Formation == membership.Unformed {
		return false
	}
	index := slices.IndexFunc(n.record.Nodes, func(node membership.Node) bool { return node.State != membership.Dead })
	return index >= 0 && n.record.Nodes[index].Name == n.options.Self.Name
}

func (n *Node) startRecord(service directory.Service) {
	hasGroup := slices.ContainsFunc(slices.Collect(maps.Values(n.statuses)), func(status replication.Status) bool { return status.HasData })
	hasOlderFormedNode := slices.ContainsFunc(n.members.conns, func(conn *reportConn) bool {
		r := &conn.report
		return conn.IsOutbound() && r.RecordDigest == 0 && r.Layout == n.layout && !r.IsObserver && (r.IsFormed || len(r.Held) > 0)
	})
	others := n.members.listMembers(responseTimeout)
	isRequested := service.DNS == "" || n.initCount > 0 || n.getTime() < n.initRequestExpiry
	isRestore := len(n.formation.restored) > 0 || slices.ContainsFunc(others, func(m *member) bool { return len(m.report.Restored) > 0 })
	switch {
	case service.Instances == 0 || hasGroup || hasOlderFormedNode:
		n.adoptFormedService()
	case !isRequested || !n.canStartFormation() || len(others) > 0 && others[0].report.Node < n.options.Self.Name:
	case isRestore || n.isNewToOtherServices():
		n.addNodes(n.options.GetDirectory().ListNodes(service.Name))
		n.raiseFormation(membership.Forming)
	default:
		return
	}
	if n.formation.surveyEndTime != 0 {
		n.formation.surveyEndTime = 0
		n.mux.EndSurvey()
	}
}

// awaitsInit reports whether only a request of InitService is missing for the service to form.
func (n *Node) awaitsInit() bool {
	return n.getService().DNS != "" && n.record.Formation == membership.Unformed && n.canStartFormation() && n.findWitness() == ""
}

func (n *Node) canStartFormation() bool {
	return len(n.members.listMembers(responseTimeout))+1 >= n.getReplicaCount() && n.members.hasHeardAllNodes()
}

// recordOwnInstances adds the groups that this node holds to Record.Instances.
func (n *Node) recordOwnInstances() {
	var added membership.Record
	for name, status := range n.statuses {
		if status.HasData && !status.IsForming && !n.record.HasInstance(name) {
			added.Instances = append(added.Instances, name)
		}
	}
	if len(added.Instances) > 0 {
		n.setRecord(n.record.Merge(added))
	}
}

// listMissingInstances returns the instances of which neither this node nor one that responds has a replica.
func (n *Node) listMissingInstances() []string {
	isHeld := map[string]bool{}
	for _, m := range n.members.listMembers(responseTimeout) {
		for _, name := range m.report.Held {
			isHeld[name] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(n.options.GetDirectory().ListServiceNames(n.options.Self.Service)), func(name string) bool {
		return isHeld[name] || n.statuses[name].HasData
	})
}

// createGroups asks replication for the groups that this node may create now, and withdraws its other requests.
func (n *Node) createGroups() {
	state := &n.formation
	if !n.hasRecord() || n.record.Formation != membership.Forming && len(state.restored)+len(state.requested) == 0 && state.ownCreation == 0 {
		return
	}
	missing := n.listMissingInstances()
	state.restored = slices.DeleteFunc(state.restored, func(name string) bool { return !slices.Contains(missing, name) })
	if n.statuses[n.options.Self.Name].HasData {
		state.ownCreation = 0
	}
	requested, creation := map[string]bool{}, replication.CreateEmpty // That keeps a database file that it finds.
	if n.getService().Instances == 0 {
		creation = state.ownCreation
	}
	for _, name := range n.listCreatableInstances(missing) {
		requested[name] = true
		if !state.requested[name] {
			n.replicas.CreateGroup(name, creation)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(state.requested)) {
		if !requested[name] {
			n.replicas.CreateGroup(name, replication.JoinGroup)
		}
	}
	state.requested = requested
}

func (n *Node) listCreatableInstances(missing []string) []string {
	self := n.options.Self.Name
	if n.getService().Instances == 0 {
		return slices.DeleteFunc(missing, func(name string) bool { return name != self || len(n.listAwaitedNodes()) > 0 || !n.mayCreateOwnGroup() })
	}
	isForming, activeCount := n.record.Formation == membership.Forming, len(n.record.ListNodes(membership.Active))
	if n.targets.isOutdated || activeCount < n.getReplicaCount() || !n.members.hasHeardAllNodes() || !n.isUnanimous() ||
		isForming && (n.record.Deployment == 0 || 2*activeCount <= len(n.record.Nodes)) {
		return nil
	}
	// The first node by name with a database file creates the group, since an empty one would replace that file.
	restorers := map[string]string{}
	for _, m := range slices.Backward(n.members.listMembers(responseTimeout)) {
		for _, name := range m.report.Restored {
			restorers[name] = m.report.Node
		}
	}
	return slices.DeleteFunc(missing, func(name string) bool {
		if slices.Contains(n.formation.restored, name) {
			return restorers[name] != "" && restorers[name] < self
		}
		return !isForming || restorers[name] != "" || n.targets.orders[name][0] != self
	})
}

// mayCreateOwnGroup is false for an instance that has existed, unless a file restores it. Peers fence the successor of a
// single copy, which is recovered like any other.
func (n *Node) mayCreateOwnGroup() bool {
	self := n.options.Self.Name
	return n.formation.ownCreation != 0 && (!n.record.HasInstance(self) || slices.Contains(n.formation.restored, self) || n.getReplicaCount() == 1)
}

// listAwaitedNodes returns the nodes whose records this node still needs before it creates the group of its name. A restore
// needs all that could hold a replica. A new instance needs as many as it has replicas, and replication asks the others.
func (n *Node) listAwaitedNodes() (awaited []string) {
	self, count := n.options.Self.Name, n.getReplicaCount()
	order := n.targets.orders[self]
	for _, name := range order {
		if m := n.members.findHeard(name); name != self && (m == nil || !m.isMerged) {
			awaited = append(awaited, name)
		}
	}
	if !n.record.HasInstance(self) && (n.formation.ownCreation != replication.CreateEmpty || len(order)-len(awaited) >= count) {
		return nil
	}
	return awaited
}

// findRestoredInstances follows the opening of the log.
func (n *Node) findRestoredInstances() error {
	files, names := n.options.Environment.FileSystem, n.options.GetDirectory().ListServiceNames(n.options.Self.Service)
	if n.getService().Instances == 0 {
		names = []string{n.options.Self.Name}
	}
	if len(names) == 0 {
		return nil
	}
	fileNames, err := files.ListDirectory(filepath.Dir(n.getDatabasePath(names[0])))
	n.update(func() {
		n.readStatuses()
		for _, name := range names {
			if _, isFound := slices.BinarySearch(fileNames, filepath.Base(n.getDatabasePath(name))); isFound && n.statuses[name].Term == 0 {
				n.formation.restored = append(n.formation.restored, name)
			}
		}
	})
	return addStorageCode(err)
}

// describeProblem returns a suffix for an error message.
func (n *Node) describeProblem() string {
	stats := n.GetStats()
	problems := []string{stats.Problem}
	for _, replica := range stats.Replicas {
		problems = append(problems, replica.Problem)
	}
	if index := slices.IndexFunc(problems, func(problem string) bool { return problem != "" }); index >= 0 {
		return "; " + problems[index]
	}
	return ""
}

// formatNames lists the first few of names.
func formatNames(names []string) string {
	const maxNames = 8
	if len(names) > maxNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNames], ", "), len(names)-maxNames)
	}
	return strings.Join(names, ", ")
}
