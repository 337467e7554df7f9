package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// The disks of a and b are rolled back to a time at which c was demoted. Node c has later commits, and answers after they have met.
func TestRolledBackVotersAskRunningLearner(t *testing.T) {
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
		c.process.Pause()
		s.isQuiet = false
		s.start(pair...)
		assert.Zero(t, s.countCommits(s.limits.ElectionTimeout/2))
		c.process.Resume()
		assert.Positive(t, s.countCommits(10*time.Second))
		assert.NoError(t, s.waitForConvergence())
	})
}
