package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The heartbeats wait behind the snapshot's pieces for several election timeouts.
func TestSnapshotFinishesOnSlowLink(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.limits.ChunkBytes = 1 << 10
		s.startAndConverge()
		follower := s.hosts[2]
		follower.kill()
		follower.disk.RestoreSnapshot(nil)
		for s.isQuiet = true; len(s.hosts[1].disk.TakeSnapshot()[s.instance.name]) < maxContentBytes*3/4; s.Sleep(2 * time.Second) {
			s.isQuiet = false
			s.Sleep(100 * time.Millisecond)
			s.isQuiet = true
		}
		initialCount := s.counters["snapshots_started"]
		follower.receiveBytesPerSecond = 2 << 10
		follower.start()
		s.Sleep(time.Minute)
		assert.EqualValues(t, 1, s.counters["snapshots_started"]-initialCount)
		assert.EqualValues(t, 1, s.getCounters(2).SnapshotsInstalled)
	})
}
