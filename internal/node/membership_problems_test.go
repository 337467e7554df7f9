package node

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/membership"
)

func TestNodeShortageNamesNodeThatMayOnlyBeDown(t *testing.T) {
	n := new(Node)
	n.record.Nodes = []membership.Node{{Name: "a", State: membership.Active, ReplicaCount: 3}, {Name: "b", State: membership.Active}}
	assert.Contains(t, n.explainNodeShortage(), "has 2 nodes. Add a node")
	n.record.Nodes = append(n.record.Nodes, membership.Node{Name: "c", State: membership.Leaving})
	assert.Contains(t, n.explainNodeShortage(), "has 2 nodes. Start c again.")
}
