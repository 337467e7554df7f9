package replication

import (
	"errors"
)

// GroupIdentity names a group and the number of times that it has been forced or restored.
type GroupIdentity struct {
	ID           uint64 `json:"id"`
	Continuation uint64 `json:"continuation"`
	// Term is the latest one that the replica knows.
	Term uint64 `json:"term"`
}

// GetGroupIdentity returns the zero value if this node knows no group of instance.
func (n *Node) GetGroupIdentity(instance string) GroupIdentity {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if g := n.groupsByInstance[instance]; g != nil {
		return GroupIdentity{ID: g.Configuration.GroupID, Continuation: g.Configuration.Continuation, Term: g.Term}
	}
	return GroupIdentity{}
}

// RestoreGroup continues the group replaced from the database that placeFile puts into the Storage, as a group of one with a new
// lineage. The other replicas are then discarded, so the caller must know that none holds a confirmed commit. It works in the
// background, and does nothing while the database is in use, so the caller repeats it until the replica has continued.
func (n *Node) RestoreGroup(instance string, replaced GroupIdentity, placeFile func() error) {
	n.mutex.Lock()
	defer n.unlock()
	if n.isClosed {
		return
	}
	g := n.groupsByInstance[instance]
	if g == nil {
		g = n.addGroup(instance)
		g.startConfirmation()
	}
	if !g.canRestore(replaced) {
		return
	}
	if g.hasTask {
		g.markAt = n.clock + 2*n.limits.ElectionTimeout // The caller may repeat this in the same ticks as markCurrent.
		return
	}
	g.hasTask = true
	n.startTask(func() {
		if err := g.restoreDatabase(replaced, placeFile); err != nil && !errors.Is(err, errInterrupted) {
			g.handleDatabaseError(err)
		}
		g.runDatabaseTask()
	})
}

func (g *group) canRestore(replaced GroupIdentity) bool {
	own := &g.Configuration
	isReplaced := !own.isKnown() || own.GroupID == replaced.ID && own.Continuation <= replaced.Continuation
	return isReplaced && !g.node.isClosed && !g.isRemoved && !g.isFailing && g.writer == nil && g.snapshotWriter == nil
}

// restoreDatabase is a step of the database task.
func (g *group) restoreDatabase(replaced GroupIdentity, placeFile func() error) error {
	if !g.canRestore(replaced) {
		return errInterrupted
	}
	n, first := g.node, position{Term: max(g.Term, replaced.Term) + 1, Index: 1}
	if g.forgetGroup(""); g.database != nil {
		_ = g.closeDatabase() // It only logs errors.
	}
	if err := g.runUnlocked(placeFile); err != nil {
		return err
	}
	version, err := g.openFirstDatabase(first)
	if err != nil || g.isRemoved {
		return err
	}
	g.startLineage(first, version, configuration{GroupID: replaced.ID, Continuation: replaced.Continuation + 1})
	g.logWarning("instance continues from the restored file")
	n.options.Notify()
	return nil
}
