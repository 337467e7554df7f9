package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The node's Shutdown can be about to report that no instance needs it.
func TestDepartingLearnerIsNotPromoted(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		placement := &s.instance.placement
		placement.RemovedNodes = []string{"c"}
		s.publishPlacements()
		s.Sleep(5 * time.Second)
		placement.RemovedNodes, placement.DepartingNodes = nil, []string{"c"}
		s.publishPlacements()
		s.Sleep(5 * time.Second)
		assert.False(t, s.isVoter(s.hosts[0], s.hosts[2]))

		placement.DepartingNodes = nil
		s.publishPlacements()
		assert.NoError(t, s.waitForConvergence())
	})
}

func TestDepartingLearnerDoesNotBlockNextLearner(t *testing.T) {
	runScript(t, 5, func(s *script) {
		s.startAndConverge()
		s.instance.placement.Nodes, s.instance.placement.DepartingNodes = []string{"a", "d", "e", "b", "c"}, []string{"d"}
		s.publishPlacements()
		s.Sleep(10 * time.Second)
		assert.True(t, s.isVoter(s.hosts[0], s.hosts[4]))
	})
}
