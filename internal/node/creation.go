package node

import (
	"maps"
	"path/filepath"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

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
}

// listMissingInstances returns the instances of which neither this node nor one that responds has a replica with all its voters.
func (n *Node) listMissingInstances() []string {
	isHeld := map[string]bool{}
	for _, m := range n.members.listMembers(responseTimeout) {
		if n.record.Formation == membership.Forming && m.report.Deployment != n.record.Deployment { // Its replicas are of a discarded formation.
			continue
		}
		for _, name := range m.report.Held {
			_, isForming := slices.BinarySearch(m.report.Forming, name)
			isHeld[name] = isHeld[name] || !isForming
		}
	}
	return slices.DeleteFunc(slices.Clone(n.options.GetDirectory().ListServiceNames(n.options.Self.Service)), func(name string) bool {
		return isHeld[name] || n.statuses[name].HasData && !n.statuses[name].IsForming
	})
}

// createGroups asks replication for the groups that this node may create now, and withdraws its other requests.
func (n *Node) createGroups() {
	n.restoreGroups()
	state := &n.formation
	if !n.hasRecord() || n.record.Formation != membership.Forming && len(state.restored)+len(state.requested) == 0 && state.ownCreation == 0 &&
		!n.awaitsAnySuccessor() {
		return
	}
	n.discardRetiredGroups()
	missing := n.listMissingInstances()
	state.restored = slices.DeleteFunc(state.restored, func(name string) bool {
		_, isMissing := slices.BinarySearch(missing, name)
		return !isMissing
	})
	if n.statuses[n.options.Self.Name].HasData {
		state.ownCreation = 0
	}
	requested, creation := map[string]bool{}, replication.CreateEmpty // That keeps a database file that it finds.
	if n.getService().Instances == 0 {
		creation = state.ownCreation
	}
	for _, name := range slices.DeleteFunc(n.listCreatableInstances(missing), n.hasRetiredGroup) {
		requested[name] = true
		switch _, hasReplica := n.statuses[name]; {
		case state.requested[name] && hasReplica: // A replica that was being deleted has ignored the request.
		case creation == replication.CreateEmpty && n.isNewInstance(name) && (!n.record.IsRestored || n.getPublishedLock() != nil):
			n.noteCreation()
			n.replicas.CreateFirstGroup(name)
		default:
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
	if n.targets.isOutdated || activeCount < n.getReplicaCount() || !n.members.hasReportsOfAllNodes() || !n.isUnanimous() ||
		isForming && (n.record.Deployment == 0 || 2*activeCount <= len(n.record.Nodes)) {
		return nil
	}
	// A node with a database file creates the group, since an empty one would replace that file.
	restorers := map[string][]*member{}
	for _, m := range n.members.listMembers(responseTimeout) {
		for _, name := range m.report.Restored {
			restorers[name] = append(restorers[name], m)
		}
	}
	return slices.DeleteFunc(missing, func(name string) bool {
		if !n.isNewInstance(name) && !n.mayRestoreInstance(name) {
			return true
		}
		if slices.Contains(n.formation.restored, name) {
			return n.chooseRestorer(name, true, restorers[name]) != self
		}
		return !isForming && !n.record.AwaitsSuccessor(name) || len(restorers[name]) > 0 || n.targets.orders[name][0] != self
	})
}

// mayCreateOwnGroup is false for an instance that has existed, unless a file restores it.
func (n *Node) mayCreateOwnGroup() bool {
	self := n.options.Self.Name
	return n.formation.ownCreation != 0 && n.isFormed() && (n.isNewInstance(self) || n.mayRestoreInstance(self))
}

// listAwaitedNodes returns the nodes whose records this node still needs before it creates the group of its name. A restore
// needs all that could hold a replica. A new instance needs as many as it has replicas, and replication asks the others.
func (n *Node) listAwaitedNodes() (awaited []string) {
	self, count := n.options.Self.Name, n.getReplicaCount()
	order := n.targets.orders[self]
	for _, name := range order {
		if m := n.members.findReporting(name); name != self && (m == nil || !m.isMerged) {
			awaited = append(awaited, name)
		}
	}
	if !n.hasExisted(self) && (n.formation.ownCreation != replication.CreateEmpty || len(order)-len(awaited) >= count) {
		return nil
	}
	return awaited
}

// listDatabaseFiles returns the instances that this node could restore, and of which it has a file.
func (n *Node) listDatabaseFiles() ([]string, error) {
	files, names := n.options.Environment.FileSystem, n.options.GetDirectory().ListServiceNames(n.options.Self.Service)
	if n.getService().Instances == 0 {
		names = []string{n.options.Self.Name}
	}
	var found []string
	fileNamesByDirectory := map[string][]string{} // The instance with the node's name has another directory than the others.
	for _, name := range names {
		path := n.getDatabasePath(name)
		fileNames, isListed := fileNamesByDirectory[filepath.Dir(path)]
		if !isListed {
			var err error
			if fileNames, err = files.ListDirectory(filepath.Dir(path)); err != nil {
				return nil, addStorageCode(err)
			}
			fileNamesByDirectory[filepath.Dir(path)] = fileNames
		}
		if _, isFound := slices.BinarySearch(fileNames, filepath.Base(path)); isFound {
			found = append(found, name)
		}
	}
	return found, nil
}

// openReplicasWithRestores opens the log, and records which database files are restores. ownStatus, that of the instance
// with the node's name, is the one that this record is based on. A replica forgets its group as soon as it finds another database.
func (n *Node) openReplicasWithRestores() (ownStatus replication.Status, _ error) {
	names, err := n.listDatabaseFiles()
	if err != nil {
		return ownStatus, err
	}
	empty, missing, err := n.classifyDatabaseFiles(names)
	if err != nil {
		return ownStatus, err
	}
	if err := n.openReplicas(); err != nil {
		return ownStatus, err
	}
	n.update(func() {
		n.readStatuses()
		ownStatus = n.statuses[n.options.Self.Name]
		n.formation.restored = slices.DeleteFunc(names, func(name string) bool {
			// A group that this node was still forming may have begun with a restored file, so no empty one may replace it.
			status := n.statuses[name]
			wasForming := status.IsForming && status.IsVoter && status.HasData
			return status.Term != 0 && !wasForming || slices.Contains(missing, name)
		})
		for _, name := range empty {
			if n.statuses[name].LastIndex == 0 { // Otherwise it can be a replica that damage has truncated.
				n.formation.files.recordFile(name, false)
			}
		}
	})
	return ownStatus, nil
}
