package node

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// A node neither starts with a directory that contradicts the lock of its service, nor accepts one later.

// formatLayout returns Node.layout. A service keeps that when it separates its nodes from its instances, since its disks store it.
func formatLayout(snapshot *directory.Snapshot, name string) string {
	switch service, _ := snapshot.GetService(name); {
	case snapshot.IsSeparated(name):
	case service.Keyed:
		return fmt.Sprintf("%s (%d keyed instances)", name, service.Instances)
	case service.Instances > 0:
		return fmt.Sprintf("%s (%d instances)", name, service.Instances)
	}
	return name
}

// applyOwnLock returns source with the lock that the node has for its service once it has read source.
func (n *Node) applyOwnLock(source *directory.Snapshot) *directory.Snapshot {
	service, lock := n.options.Self.Service, n.getLock()
	if received := source.GetLock(service); received != nil && !n.options.IsDevelopment {
		if merged, err := lock.Merge(received); err == nil { // acceptLocks handles a lock that contradicts the accepted one.
			lock = merged
		}
	}
	return source.WithLocks(directory.Locks{service: {Lock: lock}})
}

// loadLayout follows loadLocks. It adds the lock file of the node's service, which decides the names of the instances on its disk.
func (n *Node) loadLayout() error {
	self, snapshot := n.options.Self, n.applyOwnLock(n.locks.getSource())
	if lock := snapshot.GetLock(self.Service); lock != nil && n.getLock() == nil {
		locks := directory.Locks{self.Service: {Lock: lock}}
		maps.Copy(locks, n.options.GetDirectory().GetLocks())
		n.locks.setLocks(locks)
	}
	service, _ := snapshot.GetService(self.Service)
	n.layout, n.hasInstanceCount = formatLayout(snapshot, self.Service), service.Instances > 0
	return snapshot.CheckNodeStart(self.Service, self.Name)
}

// checkDirectoryUpdate returns why the node refuses source as its next directory. It needs no mutex.
func (n *Node) checkDirectoryUpdate(source *directory.Snapshot) error {
	snapshot := n.applyOwnLock(source)
	return cmp.Or(snapshot.CheckLayout(n.options.Self.Service), n.checkLayoutIsUnchanged(snapshot))
}

// checkLayout returns an error if a lock that has arrived after the node's start contradicts its directory or its layout.
func (n *Node) checkLayout() error {
	snapshot := n.options.GetDirectory()
	return cmp.Or(snapshot.CheckRunningNode(n.options.Self.Service), n.checkLayoutIsUnchanged(snapshot))
}

func (n *Node) checkLayoutIsUnchanged(snapshot *directory.Snapshot) error {
	service, isListed := snapshot.GetService(n.options.Self.Service)
	if !isListed || formatLayout(snapshot, service.Name) == n.layout && (service.Instances > 0) == n.hasInstanceCount {
		return nil
	}
	return base.Errorf(base.CodeInvalidArgument, `node %s has started with other instances of service %q; restart it with this directory and `+
		"the service's lock", n.options.Self.Name, service.Name)
}
