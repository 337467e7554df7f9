package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// A service is created once, while a node waits in InitService:
//
//  1. That node puts an initRequest into its report. Every node reports the first requester by name as its initializer.
//  2. Once all nodes of the directory or DNS have named it, and none knows an id, it draws the id and starts the record. The others join.
//  3. While the request lasts, nodes create the groups that no lock has (creation.go). With an instance count, the record is Forming
//     until all groups have all their voters. Without one, each node creates the group of its name, which the record then lists.
//  4. InitService returns the lock. No instance runs before a node has that, so a formation without a lock is empty and can be discarded.
//
// In development mode, every node has a permanent request, and the id is fixed.

// initRequest is the part of a call of InitService that the other nodes see.
type initRequest struct {
	// DiscardedID is an id whose nodes forget it unless they may hold a commit, or 0.
	DiscardedID directory.ServiceID `json:"discarded_id,omitempty"`
	// IsApproved says that no reachable peer stores another id of the service.
	IsApproved bool `json:"is_approved,omitempty"`
	// Instances lists, sorted, the instances to create in a service without an instance count.
	Instances []string `json:"instances,omitempty"`
}

// initReport is the part of a report that concerns InitService.
type initReport struct {
	// UsesLocks is false from b445def9.
	UsesLocks bool         `json:"uses_locks,omitempty"`
	Init      *initRequest `json:"init,omitempty"`
	// Initializer is the node whose request the sender follows.
	Initializer string `json:"initializer,omitempty"`
	// LockID and LockNameCount are the id and CountNames of the sender's lock.
	LockID        directory.ServiceID `json:"lock_id,omitempty"`
	LockNameCount int                 `json:"lock_name_count,omitempty"`
	// HasBackup says that the sender has a backup that no group uses yet.
	HasBackup bool `json:"has_backup,omitempty"`
}

// initState is the node's part in the creation of its service. Node.mutex guards it.
type initState struct {
	// calls are those of InitService that wait. The node publishes the request of the first.
	calls []*initCall
	// successorCallCount counts the calls of CreateSuccessor that wait.
	successorCallCount int
	// initializer and request are the request in effect, or zero.
	initializer string
	request     initRequest
	// The node neither joins nor adopts discardedID until discardExpiry.
	discardedID   directory.ServiceID
	discardExpiry time.Duration
	// isDiscarding says that the groups or the record of a discarded id are still on the disk.
	isDiscarding bool
}

// getOwnRequest returns nil unless the node asks the others to create the service.
func (n *Node) getOwnRequest() *initRequest {
	switch {
	case n.options.IsDevelopment && n.record.Formation == membership.Unformed:
		return &initRequest{IsApproved: true}
	case len(n.init.calls) > 0:
		return n.init.calls[0].request
	}
	return nil
}

func (n *Node) buildInitReport() initReport {
	own := initReport{UsesLocks: true, Init: n.getOwnRequest(), HasBackup: len(n.formation.backups) > 0}
	if !n.init.isDiscarding {
		own.Initializer = n.init.initializer
	}
	if lock := n.getLock(); lock != nil {
		own.LockID, own.LockNameCount = lock.ID, lock.CountNames()
	}
	return own
}

// followInitRequest selects the request in effect. It trusts members and the nodes that this one has dialed, since a stale DNS
// answer can lead a node of any other deployment here.
func (n *Node) followInitRequest() {
	state := &n.init
	state.initializer, state.request = "", initRequest{}
	if own := n.getOwnRequest(); own != nil {
		state.initializer, state.request = n.options.Self.Name, *own
	}
	n.mux.SetReplacedID(state.request.DiscardedID)
	for _, conn := range n.members.conns {
		r := &conn.report
		isCurrent := r.Init != nil && r.Layout == n.layout && r.ProcessID != n.processID && n.getTime()-conn.lastReceivedAt <= responseTimeout
		if isCurrent && (conn.IsOutbound() || conn.node != "") && (state.initializer == "" || r.Node < state.initializer) {
			state.initializer, state.request = r.Node, *r.Init
		}
	}
	if state.request.DiscardedID != 0 {
		state.discardedID, state.discardExpiry = state.request.DiscardedID, n.getTime()+responseTimeout
	}
}

func (n *Node) isDiscarded(id directory.ServiceID) bool {
	return id == n.init.discardedID && n.getTime() < n.init.discardExpiry
}

// getBindingLock returns the node's lock, or nil if it has none or a request replaces its id.
func (n *Node) getBindingLock() *directory.Lock {
	if lock := n.getLock(); lock != nil && !n.isDiscarded(lock.ID) {
		return lock
	}
	return nil
}

// mayJoin reports whether a node without an id may merge a record that has id, which may be 0.
func (n *Node) mayJoin(id directory.ServiceID) bool {
	lock := n.getBindingLock()
	switch {
	case n.init.isDiscarding || id != 0 && n.isDiscarded(id):
		return false
	case lock != nil:
		return id == 0 || id == lock.ID
	}
	return id != directory.DevelopmentID || n.options.isRecovery
}

// advanceFormation gives the record an id, and records which groups exist.
func (n *Node) advanceFormation() {
	if n.mustDiscardRecord() {
		n.discardRecord()
	}
	if n.record.Deployment == 0 && n.init.request.DiscardedID != 0 && !n.holdsData() {
		n.discardKnownConfigurations()
	}
	if n.init.isDiscarding = n.init.isDiscarding && !n.advanceDiscard(); n.init.isDiscarding {
		return
	}
	if n.record.Deployment == 0 {
		n.adoptLock()
	}
	if n.mayDrawID() && n.init.request.IsApproved {
		n.drawID()
	}
	switch {
	case n.record.Formation == membership.Forming:
		if n.noteCreation(); n.getPublishedLock() != nil || len(n.listMissingInstances()) == 0 {
			n.raiseFormation(membership.Formed)
		}
	case n.record.Formation == membership.Formed && n.getService().Instances == 0:
		n.recordOwnInstances()
	}
}

// mustDiscardRecord reports whether the node has an id that it must give up, and can without losing a commit.
func (n *Node) mustDiscardRecord() bool {
	id, lock := n.getDiskID(), n.getBindingLock()
	if id == 0 || n.options.isRecovery || len(n.listRunningInstances()) > 0 {
		return false
	}
	if !n.holdsData() {
		return n.isDiscarded(id) || lock != nil && lock.ID != id
	}
	return n.isDiscarded(id) && n.record.Formation == membership.Forming && !n.record.IsRestored && n.getPublishedLock() == nil
}

func (n *Node) discardRecord() {
	n.logger.Warn("the node forgets the id of its service, under which it holds no commit", "id", n.getDiskID())
	n.init.isDiscarding = true
	n.setRecord(membership.Record{})
	n.mux.LeaveDeployment()
	// A crash while a group of that id was created leaves a file, which must not pass for a restore under the lock's id.
	n.formation.restored = slices.DeleteFunc(n.formation.restored, func(name string) bool { return !slices.Contains(n.formation.backups, name) })
	n.record.base, n.entries, n.targets = membership.Record{}, entryState{}, targetCache{}
	for _, conn := range n.members.conns {
		conn.record, conn.isMerged = nil, false
	}
}

// advanceDiscard deletes the replicas of a forgotten id, including those that its nodes had sent before their links closed. With such a
// replica and without that id, the node would take the id of any lock.
func (n *Node) advanceDiscard() (isDone bool) {
	if n.holdsData() {
		n.replicas.DiscardGroups()
		n.formation.restored = nil
		return false
	}
	for _, status := range n.statuses {
		if status.IsReceivingSnapshot {
			return false
		}
	}
	return n.record.savedDigest == n.record.digest
}

// discardKnownConfigurations deletes the empty replicas that know the members of a discarded group. They would tell the other nodes of
// that group, which then blocks the creation of the next one.
func (n *Node) discardKnownConfigurations() {
	for _, name := range slices.Sorted(maps.Keys(n.statuses)) {
		if len(n.statuses[name].Members) > 0 {
			n.replicas.DiscardEmptyReplica(name)
		}
	}
}

// adoptLock gives a record without an id that of the lock. An empty node of a service with an instance count waits to join the other
// nodes instead: if it had the id, a stale DNS record could make it a member of a service whose lock was copied to its own deployment.
func (n *Node) adoptLock() {
	lock := n.getBindingLock()
	isExisting := n.holdsData() || n.options.isRecovery || n.formation.ownCreation == replication.AdoptDatabase ||
		lock != nil && (n.getService().Instances == 0 || len(n.formation.restored) > 0 || n.init.successorCallCount > 0)
	if n.record.Formation == membership.Unformed && isExisting {
		n.adoptFormedService()
	}
	if n.record.Formation != membership.Unformed && lock != nil {
		n.setRecord(n.record.Merge(membership.Record{Deployment: uint64(lock.ID)}))
	}
}

// mayDrawID reports whether all nodes follow this node's request, and none has an id.
func (n *Node) mayDrawID() bool {
	self := n.options.Self.Name
	if n.record.Deployment != 0 || n.init.initializer != self || n.init.isDiscarding || !n.members.hasReportsOfAllNodes() ||
		n.getBindingLock() != nil && !n.options.IsDevelopment {
		return false
	}
	others := n.members.listMembers(responseTimeout)
	hasEnoughNodes := n.record.Formation != membership.Unformed || len(others)+1 >= n.getService().Replicas
	return hasEnoughNodes && !slices.ContainsFunc(others, func(m *member) bool { return m.report.UsesLocks && m.report.Initializer != self })
}

func (n *Node) drawID() {
	drawn := membership.Record{Deployment: uint64(directory.DevelopmentID), Formation: membership.Forming}
	if !n.options.IsDevelopment {
		drawn.Deployment = cmp.Or(n.options.Environment.ServiceID, uint64(directory.NewServiceID(n.random.Uint64())))
		// The instances without a backup have then lost their databases.
		drawn.IsRestored = n.init.calls[0].options.ReplacedID != 0 || len(n.formation.backups) > 0 ||
			slices.ContainsFunc(n.members.listMembers(responseTimeout), func(m *member) bool { return m.report.HasBackup })
	}
	if n.record.Formation == membership.Unformed {
		drawn.DatabaseFormat = n.findCommonFormat()
	}
	if n.getService().Instances == 0 {
		drawn.Formation = membership.Formed
	}
	n.addNodes(n.options.GetDirectory().ListNodes(n.options.Self.Service))
	n.setRecord(n.record.Merge(drawn))
	n.logger.Info("the service is being created", "id", n.getDiskID())
}

// isNewInstance reports whether the request in effect creates instance.
func (n *Node) isNewInstance(instance string) bool {
	request, isCounted := n.init.request, n.getService().Instances > 0
	switch lock := n.getBindingLock(); {
	case n.record.Deployment == 0:
		return false
	case n.record.AwaitsSuccessor(instance):
		return true
	case n.options.IsDevelopment && !isCounted:
		return !n.record.HasInstance(instance) || n.getReplicaCount() == 1
	case n.options.IsDevelopment:
		return n.record.Formation == membership.Forming
	case !request.IsApproved || lock != nil && (lock.ID != n.getDiskID() || lock.HasInstance(instance) || lock.IsRemoved(instance)):
		return false
	case isCounted:
		return n.record.Formation == membership.Forming
	}
	return slices.Contains(request.Instances, instance) && !n.record.HasInstance(instance)
}

// mayRestoreInstance reports whether a database file on this node may create the group of instance. Without a lock, only a file
// that has run as a single copy does, and Recover. Any other may be the first database of a new service, and waits for InitService.
func (n *Node) mayRestoreInstance(instance string) bool {
	if !slices.Contains(n.formation.restored, instance) {
		return false
	}
	if n.getLock() == nil {
		return n.options.isRecovery || n.formation.ownCreation == replication.AdoptDatabase
	}
	return n.checkLock(instance) == nil
}

// hasExisted reports whether the listed instance has had a group.
func (n *Node) hasExisted(instance string) bool {
	lock := n.getPublishedLock()
	return n.record.HasInstance(instance) || lock != nil && lock.HasInstance(instance) && n.formation.ownCreation == replication.CreateEmpty
}

// awaitsFirstLock reports whether the node is new, and lacks only "init" or its result.
func (n *Node) awaitsFirstLock() bool {
	if n.getLock() != nil {
		return false
	}
	if n.locks.stored.AwaitsFirstLock || n.holdsData() {
		return n.locks.stored.AwaitsFirstLock
	}
	knowsService := func(conn *reportConn) bool {
		r := &conn.report
		return r.Node != "" && (r.LockID != 0 || !r.UsesLocks || r.Formation != membership.Unformed && n.init.initializer == "")
	}
	return (n.members.hasReportsOfAllNodes() || n.getTime()-n.startTime >= responseTimeout) && !slices.ContainsFunc(n.members.conns, knowsService)
}

func (n *Node) raiseFormation(formation membership.Formation) {
	n.setRecord(n.record.Merge(membership.Record{Formation: formation}))
}

// adoptFormedService starts the record of a service that exists.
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

// recordOwnInstances adds the groups that this node holds to Record.Instances.
func (n *Node) recordOwnInstances() {
	var added membership.Record
	for name, status := range n.statuses {
		if status.HasData && !status.IsForming && status.HasQuorum && !n.record.HasInstance(name) {
			added.Instances = append(added.Instances, name)
		}
	}
	if len(added.Instances) > 0 {
		n.setRecord(n.record.Merge(added))
	}
}
