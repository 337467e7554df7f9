package record

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// maxSupersededAssignments bounds ShardAssignment.Superseded.
const maxSupersededAssignments = 64

// ShardAssignment orders the directories of the nodes that run one instance in turn. A directory has no version, but each node
// loads the versions in order. So a return to earlier shards is a decision only on a node that has had the present ones.
// Its slices are never changed in place. It needs DecisionFormat.
type ShardAssignment struct {
	// Shards is what the latest directory assigns to the instance.
	Shards directory.ShardSet
	// Nodes have run the instance with a directory that assigns Shards.
	Nodes []string
	// Superseded has the fingerprints of the earlier values of Shards, oldest first.
	Superseded []uint64
}

// IsOutdated reports whether the directory of node, which assigns listed, can be older than that of Shards.
func (a *ShardAssignment) IsOutdated(node string, listed directory.ShardSet) bool {
	return !slices.Contains(a.Nodes, node) && slices.Contains(a.Superseded, listed.GetFingerprint())
}

// Accept returns the assignment after node has run the instance with listed, and whether that differs from a.
func (a *ShardAssignment) Accept(node string, listed directory.ShardSet) (next ShardAssignment, hasChanged bool) {
	next = *a
	switch {
	case listed != a.Shards:
		fingerprint := listed.GetFingerprint()
		superseded := slices.DeleteFunc(slices.Clone(a.Superseded), func(earlier uint64) bool { return earlier == fingerprint })
		superseded = append(superseded, a.Shards.GetFingerprint())
		return ShardAssignment{Shards: listed, Nodes: []string{node}, Superseded: superseded[max(0, len(superseded)-maxSupersededAssignments):]}, true
	case len(a.Superseded) == 0 || slices.Contains(a.Nodes, node):
		return next, false
	}
	next.Nodes = append(slices.Clip(a.Nodes), node)
	return next, true
}
