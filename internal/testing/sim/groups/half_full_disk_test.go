package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOutdatedDatabaseMakesSpaceForItsSnapshot(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.limits.RotationBytes, s.limits.RotationInterval, s.limits.RetainedBytes = 64<<10, time.Second, 1<<20
		s.startAndConverge()
		follower := s.hosts[2]
		follower.kill()
		s.Sleep(2 * time.Minute)
		follower.hasSpaceForOneCopy, follower.hasSnapshotFault = true, true
		follower.start()
		s.Sleep(30 * time.Second)
		assert.Contains(t, s.getProblem(follower), "Free space on the node's disk")
		follower.hasSnapshotFault = false
		assert.NoError(t, s.waitForConvergence())
		assert.Empty(t, s.getProblem(follower))
	})
}
