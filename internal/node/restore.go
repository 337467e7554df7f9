package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol/fencing"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// A restored file creates the group of its instance if there is none (creation.go). It also replaces a group that cannot hold a
// confirmed commit: one whose members all answer that they have no data, or one whose database was fenced while it was new.
// Any other group wins, and the file is kept beside its replica.

// moveOwnRestoredFile gives its path to a file for the instance with the node's name that was restored among those of the other instances.
func (n *Node) moveOwnRestoredFile() error {
	files, target := n.options.Environment.FileSystem, n.options.Path
	source := filepath.Join(n.getReplicaDirectory(), n.options.Self.Name+".db")
	sourceNames, err := files.ListDirectory(filepath.Dir(source))
	if err != nil || !slices.Contains(sourceNames, filepath.Base(source)) {
		return addStorageCode(err)
	}
	for _, path := range []string{target, target + "-wal", source + "-wal"} {
		names, err := files.ListDirectory(filepath.Dir(path))
		if err != nil {
			return addStorageCode(err)
		}
		if slices.Contains(names, filepath.Base(path)) {
			return base.Errorf(base.CodeWrongDatabase, "the restored file %s belongs at %s, but %s exists. Move either the restored file, or the "+
				"other one with its -wal and -shm files, out of the data directory", source, target, path)
		}
	}
	if err := files.Rename(source, target); err != nil {
		return addStorageCode(err)
	}
	n.logger.Info("the restored file of the instance with the node's name is moved", "path", target)
	return addStorageCode(errors.Join(files.SyncDirectory(filepath.Dir(target)), files.SyncDirectory(filepath.Dir(source))))
}

// classifyDatabaseFiles precedes the opening of the log. It records the restored files among those of instances, and returns the empty ones
// and the missing ones, such as the targets of symbolic links.
func (n *Node) classifyDatabaseFiles(instances []string) (empty, missing []string, _ error) {
	versions, rewritten := map[string]engine.FileVersion{}, map[string]engine.FileVersion{}
	for _, name := range instances {
		if version, isRewritten := engine.ReadRewrittenVersion(n.getDatabasePath(name), name, n.options.Environment); isRewritten {
			rewritten[name] = version
			continue
		}
		kind, version, err := engine.ClassifyFile(n.getDatabasePath(name), name, n.options.Environment)
		if kind != engine.ReplicaFile {
			versions[name] = version
		}
		switch {
		case base.GetCode(err) == base.CodeWrongDatabase: // Its group would displace the right backup.
			return nil, nil, fmt.Errorf("restored file %s: %w", n.getDatabasePath(name), err)
		case errors.Is(err, fs.ErrNotExist):
			missing = append(missing, name)
		case err != nil:
			n.logger.Warn("the database file cannot restore its instance", "instance", name, "error", err)
		case kind == engine.BackupFile:
			n.formation.files.recordFile(name, false)
			n.update(func() { n.formation.backups = append(n.formation.backups, name) })
		case kind == engine.SingleCopyFile:
			n.formation.files.recordFile(name, false)
		case kind == engine.EmptyFile:
			empty = append(empty, name)
		}
	}
	n.update(func() { n.formation.files.versions, n.formation.files.rewritten = versions, rewritten })
	return empty, missing, nil
}

func (n *Node) restoreGroups() {
	files := &n.formation.files
	if n.replicas == nil {
		return
	}
	n.forgetReplacedFiles()
	for _, name := range files.listInstances() {
		isRenamed, _ := files.findFile(name)
		isInUse := !isRenamed && n.statuses[name].HasData && n.statuses[name].AppliedIndex > 0
		if isInUse || isRenamed && n.findConfirmedInstances()[name] {
			files.forgetFile(name)
			n.formation.backups = slices.DeleteFunc(n.formation.backups, func(other string) bool { return isInUse && other == name })
		} else if replaced := n.findReplaceableGroup(name); replaced.ID != 0 && n.findRestorer(name) == n.options.Self.Name {
			n.restoreGroup(name, replaced)
		} else if n.isLeftoverFile(name) {
			n.startSettingAside(name)
		}
	}
}

// isLeftoverFile reports whether other nodes run the instance without a replica on this one, so that no copy displaces its restored file.
func (n *Node) isLeftoverFile(name string) bool {
	status := n.statuses[name]
	return n.getService().Instances > 0 && !status.HasData && len(status.Members) == 0 && !n.formation.requested[name] &&
		!slices.Contains(n.formation.restored, name) && n.isHeldElsewhere(name) && n.findConfirmedInstances()[name]
}

// startSettingAside keeps a later start from taking the file of the instance for a restore.
func (n *Node) startSettingAside(name string) {
	files := &n.formation.files
	if files.hasTask || n.isLeaving || n.getTime() < files.nextTaskTime {
		return
	}
	files.hasTask = true
	n.scheduler.Go(func() {
		err := files.setFileAside(name)
		n.update(func() {
			if files.hasTask = false; err != nil {
				n.logger.Warn("setting an unused restored file aside failed, and is repeated", "instance", name, "error", err)
				files.nextTaskTime = n.getTime() + absenceTimeout
			}
			notifyAll(&n.fileTaskWaiters)
		})
	})
}

func (n *Node) restoreGroup(name string, replaced replication.GroupIdentity) {
	n.replicas.RestoreGroup(name, replaced, func() error { return n.formation.files.placeFile(name) })
}

func (n *Node) hasRestoredFile(name string) bool {
	_, isFound := n.formation.files.findFile(name)
	return isFound
}

// forceRestore continues the instance from this node's restored file without waiting for unresponsive members.
func (n *Node) forceRestore(ctx context.Context, name string) error {
	replaced := n.getReplicas().GetGroupIdentity(name)
	var refusal error
	err := n.waitUntil(ctx, &n.waiters, func() bool {
		switch status := n.statuses[name]; {
		case status.HasData && status.AppliedIndex > 0:
			return true
		case status.Err != nil:
			refusal = status.Err
		case status.HasData: // The file is being opened.
		case n.isHeldElsewhere(name):
			refusal = base.Errorf(base.CodeInvalidArgument, "another node has a replica of instance %s, which precedes a restored file", name)
		case replaced.ID == 0:
			refusal = base.Errorf(base.CodeInvalidArgument, "instance %s is restored once every node answers or has left the directory or DNS", name)
		default:
			n.restoreGroup(name, replaced)
		}
		return refusal != nil
	})
	return errors.Join(err, refusal)
}

func (n *Node) isHeldElsewhere(name string) bool {
	return slices.ContainsFunc(n.members.listResponding(), func(m *member) bool { return slices.Contains(m.report.Held, name) })
}

// findReplaceableGroup returns the zero value unless a restored file may replace the group of the instance.
func (n *Node) findReplaceableGroup(name string) replication.GroupIdentity {
	status := n.statuses[name]
	if n.leadsFencedNewDatabase(name) {
		return n.replicas.GetGroupIdentity(name)
	}
	for _, m := range n.members.listResponding() {
		if fenced, isFound := m.report.FencedNew[name]; isFound && fenced.Term >= status.Term {
			return fenced
		}
	}
	hasAllReports := len(n.listAwaitedNodes()) == 0
	if n.getService().Instances > 0 {
		hasAllReports = n.members.hasReportsOfAllNodes() && n.isUnanimous()
	}
	canCreate := status.IsForming || len(status.Members) == 0 || len(status.Members) == 1 && status.IsVoter && status.Term == 0
	if status.HasData || n.isHeldElsewhere(name) || !hasAllReports || len(n.listUnresponsiveMembers(&status)) > 0 || canCreate {
		return replication.GroupIdentity{}
	}
	return n.replicas.GetGroupIdentity(name)
}

func (n *Node) listUnresponsiveMembers(status *replication.Status) (unresponsive []string) {
	for _, m := range status.Members {
		if m.Node != n.options.Self.Name && !n.members.isResponding(n.members.byName[m.Node]) {
			unresponsive = append(unresponsive, m.Node)
		}
	}
	return unresponsive
}

// leadsFencedNewDatabase reports whether this node has found, in its present term as leader, that a peer has fenced the database
// before any had confirmed it. Only a recovery or another engine on this node, or a later term, can change that.
func (n *Node) leadsFencedNewDatabase(name string) bool {
	known, status := n.instances[name], n.statuses[name]
	return known != nil && known.engine == nil && status.IsLeader && status.HasQuorum && known.fenceTerm == status.Term &&
		errors.Is(known.problem, fencing.ErrNewDatabase)
}

// listFencedNewGroups returns report.FencedNew.
func (n *Node) listFencedNewGroups() map[string]replication.GroupIdentity {
	groups := map[string]replication.GroupIdentity{}
	for name, known := range n.instances {
		if known.fenceTerm != 0 && n.leadsFencedNewDatabase(name) {
			groups[name] = n.replicas.GetGroupIdentity(name)
		}
	}
	return groups
}

// mustExamineFence reports whether a restored file waits for this node, as the leader, to open a database that may be fenced.
func (n *Node) mustExamineFence(known *instance) bool {
	status := n.statuses[known.name]
	return known.engine == nil && (known.problem == nil || known.wasFenced()) && status.IsLeader && status.HasData &&
		known.fenceTerm != status.Term && n.findRestorer(known.name) != ""
}

// isRestorePending reports whether a restored file may be about to replace the database that this node leads.
func (n *Node) isRestorePending(known *instance) bool {
	isOpening := known.engine != nil && known.phase == phaseLoading
	return n.findRestorer(known.name) != "" &&
		(isOpening || !n.statuses[known.name].HasData || n.mustExamineFence(known) || n.leadsFencedNewDatabase(known.name))
}

// explainUnusedFiles names a backup that has made way for the copy of a group, or returns "".
func (n *Node) explainUnusedFiles() string {
	for _, name := range n.formation.backups {
		if isRenamed, isFound := n.formation.files.findFile(name); isRenamed || !isFound {
			return fmt.Sprintf("The backup of instance %s is not in use, because other nodes have a database of it. It is kept as %s. "+
				"To use it instead, stop all nodes, move every file of the instance away, and restore it again. Otherwise restart this node.",
				name, n.getDatabasePath(name)+unusedSuffix)
		}
	}
	return ""
}
