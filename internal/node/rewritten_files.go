package node

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/engine"
)

// A replica that another program has rewritten, as VACUUM does, no longer continues its log, so a snapshot replaces it. If all replicas are
// rewritten, ForceInstance continues from the latest file, like from a restored one. That needs an operator, because the file of a node that has
// crashed can lack commits.

// forgetReplacedFiles keeps restoredFiles.rewritten to the files that are still in place. It never changes the map, which reports share.
func (n *Node) forgetReplacedFiles() {
	isInUse := func(name string, _ engine.FileVersion) bool {
		return n.statuses[name].HasData && n.statuses[name].AppliedIndex > 0
	}
	if files := &n.formation.files; len(files.rewritten) > 0 {
		files.rewritten = maps.Clone(files.rewritten)
		maps.DeleteFunc(files.rewritten, isInUse)
	}
}

// hasLatestRewrittenFile reports whether this node has a rewritten replica of instance, and no responding node has a later one.
func (n *Node) hasLatestRewrittenFile(instance string) bool {
	own, isRewritten := n.formation.files.rewritten[instance]
	return isRewritten && !slices.ContainsFunc(n.members.listResponding(), func(m *member) bool { return m.report.Rewritten[instance].Compare(own) > 0 })
}

// hasAnyRewrittenFile reports whether this node or a responding one has a rewritten replica of instance.
func (n *Node) hasAnyRewrittenFile(instance string) bool {
	hasEntry := func(versions map[string]engine.FileVersion) bool {
		_, isFound := versions[instance]
		return isFound
	}
	return hasEntry(n.formation.files.rewritten) ||
		slices.ContainsFunc(n.members.listResponding(), func(m *member) bool { return hasEntry(m.report.Rewritten) })
}
