package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Nodes b and c have lost their votes because they are removed, and stay learners until other nodes vote. Node e is placed later.
func TestRemovedLearnersDoNotBlockTheirReplacement(t *testing.T) {
	for name, tested := range map[string]struct{ nodes, removedNodes []string }{
		"enough nodes":  {nodes: []string{"a", "d", "e"}},
		"too few nodes": {nodes: []string{"a", "e", "b", "c", "d"}, removedNodes: []string{"b", "c", "d"}},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 5, func(s *script) {
				s.startAndConverge()
				a, placement := s.hosts[0], &s.instance.placement
				placement.Nodes, placement.RemovedNodes = []string{"a", "d", "b", "c"}, []string{"b", "c"}
				s.publishPlacements()
				s.Sleep(5 * time.Second)
				assert.Len(t, s.readStatus(a).Members, 4)
				assert.False(t, s.isVoter(a, s.hosts[1]) || s.isVoter(a, s.hosts[2]))

				placement.Nodes, placement.RemovedNodes = tested.nodes, tested.removedNodes
				s.publishPlacements()
				s.Sleep(5 * time.Second)
				assert.True(t, s.isVoter(a, s.hosts[4]))
			})
		})
	}
}
