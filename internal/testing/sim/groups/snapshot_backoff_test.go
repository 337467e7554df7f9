package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSnapshotThatFollowerCannotStoreIsRepeatedWithBackoff(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.limits.RotationBytes, s.limits.RotationInterval, s.limits.RetainedBytes = 64<<10, time.Second, 1<<20
		s.startAndConverge()
		follower := s.hosts[2]
		follower.kill()
		s.Sleep(2 * time.Minute)
		follower.hasSnapshotFault = true
		initialCount := s.counters["snapshots_started"]
		follower.start()
		s.Sleep(time.Minute)
		snapshotCount := int(s.counters["snapshots_started"] - initialCount)
		assert.Greater(t, snapshotCount, 1)
		assert.Less(t, snapshotCount, 15)
		follower.hasSnapshotFault = false
		assert.NoError(t, s.waitForConvergence())
	})
}
