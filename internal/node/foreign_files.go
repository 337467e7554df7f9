package node

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/membership"
)

// checkForRenamedNode refuses a first start beside the data of a node that this one has probably been renamed from. The service
// would otherwise start empty, or lose a copy with each node that is renamed. Several nodes may share a directory, so files do
// not count if their node runs, belongs to another service, or is listed on this host.
func (n *Node) checkForRenamedNode() error {
	files, parent := n.options.Environment.FileSystem, filepath.Dir(n.options.Path)
	names, err := files.ListDirectory(parent)
	if err != nil || slices.Contains(names, filepath.Base(n.options.Path)) {
		return addStorageCode(err)
	}
	for _, name := range names {
		databaseName, isReplicaDirectory := strings.CutSuffix(name, ".replicas")
		directory := filepath.Join(parent, name)
		if !isReplicaDirectory || directory == n.getReplicaDirectory() {
			continue
		}
		replicaNames, _ := files.ListDirectory(directory) // What cannot be listed is not this program's.
		hasData := slices.Contains(names, databaseName) || slices.ContainsFunc(replicaNames, func(name string) bool { return filepath.Ext(name) == ".db" })
		owner := n.findFormerOwner(directory)
		if !hasData || owner == "" {
			continue
		}
		lock, err := files.LockFile(filepath.Join(directory, "lock"))
		if errors.Is(err, base.ErrFileLocked) {
			continue
		} else if err == nil {
			_ = lock.Close() // Nothing was written.
		}
		return base.Errorf(base.CodeWrongDatabase, "node %q has no files in %s, which holds the data of node %q; a node cannot be renamed, so "+
			"start it as %[3]q, or give %[1]q a directory of its own and remove %[3]q once its replicas have moved", n.options.Self.Name, parent, owner)
	}
	return nil
}

// findFormerOwner returns the name of the node that directory belongs to, or "" if that may legitimately be beside this one.
func (n *Node) findFormerOwner(directory string) string {
	self := n.options.Self
	stored, err := membership.Load(n.options.Environment.FileSystem, directory)
	owner, hasDefaultName := strings.CutSuffix(filepath.Base(directory), ".db.replicas")
	service, _, _ := strings.Cut(stored.Layout, " ")
	switch {
	case err == nil && service == self.Service:
		owner = stored.Node
	case err == nil || n.isPinned() || !hasDefaultName: // The file names of Open say nothing about their node.
		return ""
	}
	listed, isListed := n.options.GetDirectory().GetNode(owner)
	if owner == self.Name || isListed && (listed.Service != self.Service || getHost(listed.Address) == getHost(self.Address)) {
		return ""
	}
	return owner
}
