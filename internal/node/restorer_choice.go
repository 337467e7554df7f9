package node

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/engine"
)

// chooseRestorer returns the node with the latest file of instance, or "". The candidates are others, and this node if hasOwnFile. The
// names decide between equal files, and alone if one version is unknown.
func (n *Node) chooseRestorer(instance string, hasOwnFile bool, others []*member) string {
	type candidate struct {
		node    string
		version engine.FileVersion
	}
	var candidates []candidate
	hasAllVersions := true
	addCandidate := func(node string, versions map[string]engine.FileVersion) {
		version, isKnown := versions[instance]
		candidates, hasAllVersions = append(candidates, candidate{node, version}), hasAllVersions && isKnown
	}
	if hasOwnFile {
		addCandidate(n.options.Self.Name, n.formation.files.versions)
	}
	for _, m := range others {
		addCandidate(m.report.Node, m.report.RestoredVersions)
	}
	if len(candidates) == 0 {
		return ""
	}
	return slices.MinFunc(candidates, func(a, b candidate) int {
		if order := b.version.Compare(a.version); hasAllVersions && order != 0 {
			return order
		}
		return cmp.Compare(a.node, b.node)
	}).node
}

// findRestorer returns the node whose restored file may replace the group of the instance, or "".
func (n *Node) findRestorer(name string) string {
	lacksFile := func(m *member) bool { return !slices.Contains(m.report.RestoredFiles, name) }
	return n.chooseRestorer(name, n.hasRestoredFile(name), slices.DeleteFunc(n.members.listResponding(), lacksFile))
}

// listRestoredVersions returns report.RestoredVersions.
func (n *Node) listRestoredVersions(instances []string) map[string]engine.FileVersion {
	versions := map[string]engine.FileVersion{}
	for _, name := range instances {
		if version, isKnown := n.formation.files.versions[name]; isKnown {
			versions[name] = version
		}
	}
	return versions
}
