package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// The disks of a and b are rolled back to a time at which c was demoted. Node c has later commits, and is down when they start.
func TestColdStartWaitsForLearner(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		pair, c := s.hosts[:2], s.hosts[2]
		c.kill()
		s.Sleep(s.limits.ProvedDemotionTimeout + time.Second)
		images := []disk.Snapshot{pair[0].disk.TakeDurableSnapshot(), pair[1].disk.TakeDurableSnapshot()}
		assert.NoError(t, s.waitForConvergence())
		s.isQuiet = false
		assert.Positive(t, s.countCommits(time.Second))
		s.isQuiet = true
		s.Sleep(time.Second)

		s.hasLostData = true
		for index, h := range pair {
			h.losePower()
			h.disk.RestoreSnapshot(images[index])
		}
		c.losePower()
		s.isQuiet = false
		s.start(pair...)
		assert.Zero(t, s.countCommits(10*time.Minute))
		status, _ := pair[0].getStatus(s.instance.name)
		assert.Contains(t, status.Problem, "needs all 3 copies. The known ones could be outdated, and c may have a later one")
		s.start(c)
		assert.Positive(t, s.countCommits(10*time.Second))
		assert.NoError(t, s.waitForConvergence())
	})
}

func TestColdStartWithoutLearnerContinuesAfterForce(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.hosts[2].kill()
		s.Sleep(s.limits.ProvedDemotionTimeout + time.Second)
		for _, h := range s.hosts[:2] {
			h.losePower()
		}
		s.start(s.hosts[:2]...)
		assert.Zero(t, s.countCommits(time.Minute))
		assert.NoError(t, s.forceContinuation(s.instance))
		assert.Positive(t, s.countCommits(10*time.Second))
	})
}
