package node

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// A service with an instance count forms once, in these steps:
//
//  1. Once every node has heard from all in its directory or DNS answer that they know no deployment, the first starts a record. Two
//     DNS answers could each look complete, so there it also takes a request of InitService. The node first asks the other
//     services, since they may know instances whose nodes are all down. Each of them must answer, unless InitService is
//     forced. Only a restore overrides one that knows the service.
//  2. Each of these founders adds itself, and saves the record. Once all report the same one, the first draws the deployment id.
//  3. While all report the same record, the node that is to run an instance creates its group.
//  4. The first node that sees every group with all its voters marks the record as formed.
//
// An interrupted formation thus continues only with the founders, and a finished one is on every node's disk. Without a count,
// each node creates the group of its own name, and the record lists the groups that have existed.

// formationState is what the node remembers in order to create groups. Node.mutex guards it.
type formationState struct {
	// restored lists the instances that had a database file but no group at the start, until some node has their group.
	restored []string
	files    restoredFiles
	// backups lists the instances whose file was a backup at the start, until a group uses that.
	backups []string
	// ownCreation is how the group of the node's name is created, if it is.
	ownCreation replication.Creation
	// requested holds the instances whose creation replication has been asked for.
	requested map[string]bool
	// earliestDrawTime delays the id of a formed service after a death, since that node may have one.
	earliestDrawTime time.Duration
	// formerDeployment is the id that the node's disk has had, or 0. It outlasts the loss of the record.
	formerDeployment uint64
	// onceListed holds the nodes that any directory of this process has listed while it knew no deployment.
	onceListed map[string]bool
	// surveyStartTime is when the latest survey of the other services began, or 0. witness is one of their nodes that knows this service.
	surveyStartTime time.Duration
	witness         string
	// silentServices are those of which no node has answered the latest finished survey.
	silentServices []string
	// hasReadChannels says that the node has opened an instance, and so knows which services that has met.
	hasReadChannels bool
	// canDenyService is read by the multiplexer, which cannot take Node.mutex.
	canDenyService atomic.Bool
	// forcedInitCount counts the calls of InitService with isForced that wait.
	forcedInitCount int
}

// surveyTimeout is how long a survey waits for nodes that neither answer nor refuse a connection. It is repeated unless some node of
// each service has answered.
const surveyTimeout = 2 * time.Second

// recordKnownServices lets the node answer the survey of a service that the instance of opened has met. It delays no failover.
func (n *Node) recordKnownServices(ctx context.Context, opened *engine.Engine) {
	snapshot := n.options.GetDirectory()
	if n.usesLocks || !slices.ContainsFunc(snapshot.ListServices(), func(s directory.Service) bool { return s.Instances > 0 && s.Name != n.options.Self.Service }) {
		n.noteChannelsRead()
		return
	}
	n.scheduler.Go(func() {
		var names []string
		if opened.Read(ctx, func(machine *protocol.Machine) { names = machine.ListKnownPeers() }) != nil {
			return // The next engine repeats it.
		}
		for _, name := range names {
			peer, _ := snapshot.GetInstance(name)
			n.mux.AddKnownService(peer.Service)
		}
		n.noteChannelsRead()
	})
}

func (n *Node) noteChannelsRead() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.formation.hasReadChannels = true
	n.updateSurveyAnswer()
}

// updateSurveyAnswer lets the node speak for its service once it has opened an instance, or while all nodes agree that none exists.
func (n *Node) updateSurveyAnswer() {
	n.formation.canDenyService.Store(n.formation.hasReadChannels || n.hasRecord() && n.record.Formation == membership.Unformed && !n.awaitsNodes())
}

// isNewToOtherServices continues the survey, and reports whether every other service has answered that it does not know this one.
func (n *Node) isNewToOtherServices() bool {
	state, now := &n.formation, n.getTime()
	state.surveyStartTime = cmp.Or(state.surveyStartTime, now)
	witness, isComplete := n.mux.SurveyOtherServices()
	state.witness = cmp.Or(state.witness, witness)
	if !isComplete && now-state.surveyStartTime < surveyTimeout {
		return false
	}
	if state.silentServices = n.mux.ListSilentServices(); len(state.silentServices) > 0 && now-state.surveyStartTime >= redialInterval {
		state.surveyStartTime = now
		n.mux.RepeatSurvey()
	}
	return state.witness == "" && (len(state.silentServices) == 0 || n.isInitForced())
}

func (n *Node) endSurvey() {
	if n.formation.surveyStartTime != 0 {
		n.formation.surveyStartTime, n.formation.silentServices = 0, nil
		n.mux.EndSurvey()
	}
}

// findSilentServices returns the other services whose silence keeps this one from forming.
func (n *Node) findSilentServices() []string {
	for _, m := range n.members.listMembers(responseTimeout) {
		if len(m.report.SilentServices) > 0 {
			return m.report.SilentServices
		}
	}
	return n.formation.silentServices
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
		n.endSurvey()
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
			n.recordSiblingsOfBackup()
			n.recordOwnInstances()
		}
	}
	if n.record.Deployment == 0 && n.isRecordChooser() && n.members.hasHeardAllNodes() && n.isUnanimous() {
		// Two partitions of an upgraded service can each be unanimous, but only one of them runs a given instance.
		names := n.options.GetDirectory().ListServiceNames(service.Name)
		if service.Instances == 0 || n.record.Formation == membership.Forming ||
			(*n.leaders.Load())[names[0]].node != "" && n.getTime() >= n.formation.earliestDrawTime {
			n.setRecord(n.record.Merge(membership.Record{Deployment: n.chooseDeployment()}))
		}
	}
}

// chooseDeployment keeps the id of a formed service whose record was lost, since nodes behind a partition may still have it.
func (n *Node) chooseDeployment() uint64 {
	if n.record.Formation == membership.Formed && n.formation.formerDeployment != 0 {
		return n.formation.formerDeployment
	}
	return n.random.Uint64() | 1
}

// isRecordChooser reports whether the record lacks an id or this release's database format, and this is the first of its nodes
// that is not dead.
func (n *Node) isRecordChooser() bool {
	if !n.hasRecord() || n.record.Deployment != 0 && n.record.DatabaseFormat >= record.FormatVersion || n.record.Formation == membership.Unformed ||
		n.usesLocks && n.record.Deployment == 0 {
		return false
	}
	return n.findFirstLiveNode() == n.options.Self.Name
}

func (n *Node) startRecord(service directory.Service) {
	if n.formation.onceListed == nil {
		n.formation.onceListed = map[string]bool{}
	}
	for _, listed := range n.options.GetDirectory().ListNodes(service.Name) {
		n.formation.onceListed[listed.Name] = true
	}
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
		n.setRecord(n.record.Merge(membership.Record{Formation: membership.Forming, IsRestored: isRestore}))
	default:
		return
	}
	n.endSurvey()
}

// awaitsInit reports whether only a request of InitService or the answer of another service is missing for the service to form.
func (n *Node) awaitsInit() bool {
	if n.usesLocks {
		return n.awaitsFirstLock()
	}
	return n.record.Formation == membership.Unformed && (n.getService().DNS != "" || len(n.findSilentServices()) > 0) &&
		n.canStartFormation() && n.findWitness() == ""
}

func (n *Node) canStartFormation() bool {
	others := n.members.listMembers(responseTimeout)
	return len(others)+1 >= n.getReplicaCount() && !n.awaitsNodes() && !slices.ContainsFunc(others, func(m *member) bool { return m.report.AwaitsNodes })
}

func (n *Node) awaitsNodes() bool {
	return !n.members.hasHeardAllNodes() || len(n.listUnheardRemovedNodes()) > 0
}

// listUnheardRemovedNodes returns the silent nodes that have left the directory before this one joined a deployment. They may
// be the service, which new nodes were meant to take over.
func (n *Node) listUnheardRemovedNodes() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.formation.onceListed)), func(name string) bool {
		_, isListed := n.options.GetDirectory().GetNode(name)
		return isListed || n.members.isHeard(name)
	})
}

// recordSiblingsOfBackup keeps the listed instances from starting empty beside a restored one, if no other service can object to that.
// A backup shows that the service has run, although the record that said so is lost.
func (n *Node) recordSiblingsOfBackup() {
	self, snapshot := n.options.Self, n.options.GetDirectory()
	if !slices.Contains(n.formation.backups, self.Name) || n.record.HasInstance(self.Name) {
		return
	}
	if names := snapshot.ListServiceNames(self.Service); len(names) == len(snapshot.ListNames()) {
		n.setRecord(n.record.Merge(membership.Record{Instances: names}))
	}
}

// recordOwnInstances adds the groups that this node holds to Record.Instances.
func (n *Node) recordOwnInstances() {
	var added membership.Record
	for name, status := range n.statuses {
		if status.HasData && !status.IsForming && (status.HasQuorum || !n.usesLocks) && !n.record.HasInstance(name) {
			added.Instances = append(added.Instances, name)
		}
	}
	if len(added.Instances) > 0 {
		n.setRecord(n.record.Merge(added))
	}
}
