package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// forceTwoReplicas forces each of two replicas while it is alone, and then starts both.
func (s *script) forceTwoReplicas() []*host {
	s.startAndConverge()
	s.isQuiet = true // The checker allows one value for each commit.
	s.Sleep(2 * time.Second)
	for _, h := range s.hosts {
		h.kill()
	}
	forced := s.hosts[:2]
	for _, h := range forced {
		s.start(h)
		s.Sleep(2 * time.Second)
		assert.NoError(s.t, h.process.node.ForceGroup(s.Controller().Context(), s.instance.name))
		s.Sleep(2 * time.Second)
		h.kill()
	}
	s.instance.forcedCount++
	s.start(forced...)
	s.Sleep(2 * time.Second)
	return forced
}

func TestTwoForcedReplicasStopUntilOneIsDeleted(t *testing.T) {
	runScript(t, 3, func(s *script) {
		forced := s.forceTwoReplicas()
		s.isQuiet = false
		assert.Zero(t, s.countCommits(2*time.Minute))
		for index, h := range forced {
			assert.Contains(t, s.getProblem(h), "each of the two has commits that the other lacks")
			assert.Zero(t, s.getCounters(index).SnapshotsInstalled)
		}

		forced[1].kill()
		forced[1].disk.RestoreSnapshot(nil)
		assert.NoError(t, s.waitForConvergence())
	})
}

func TestForcedReplicasStayStoppedWithoutHeartbeatsOfTheOtherHistory(t *testing.T) {
	runScript(t, 3, func(s *script) {
		forced := s.forceTwoReplicas()
		for _, h := range forced {
			placement := s.instance.placement
			placement.Nodes, placement.ReplicaCount = []string{h.name}, 1
			h.process.node.SetPlacement(s.instance.name, placement)
		}
		s.isQuiet = false
		assert.Zero(t, s.countCommits(3*s.limits.DemotionTimeout))
		for _, h := range forced {
			assert.Contains(t, s.getProblem(h), "each of the two has commits that the other lacks")
		}
	})
}
