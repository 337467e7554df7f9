package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestBackupWaitsForReplicaThatLacksCommits(t *testing.T) {
	for name, hostIndex := range map[string]int{"former leader": 0, "follower": 2} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				s.startAndConverge()
				h := s.hosts[hostIndex]
				for offset := time.Duration(0); offset < s.limits.ElectionTimeout; offset += s.limits.HeartbeatInterval {
					s.Sleep(offset) // This varies the phase of the periodic mark.
					h.process.Pause()
					for _, other := range s.hosts {
						s.blockedLinks[[2]string{other.name, h.name}]++
						s.blockedLinks[[2]string{h.name, other.name}]++
					}
					assert.Positive(t, s.countCommits(3*time.Second))
					checkedCount := s.counters["backups_checked"]
					h.startBackup(s.instance)
					h.process.Resume()
					s.Sleep(3 * time.Second)
					assert.Equal(t, checkedCount, s.counters["backups_checked"])
					clear(s.blockedLinks)
					assert.NoError(t, s.waitForConvergence())
					s.Sleep(5 * time.Second)
					assert.Equal(t, checkedCount+1, s.counters["backups_checked"])
				}
			})
		})
	}
}

func TestBackupWaitsForFollowerBehindSlowLink(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		h := s.hosts[2]
		h.receiveBytesPerSecond = 10_000
		for range 20 {
			s.Sleep(time.Second)
			h.startBackup(s.instance)
		}
		h.receiveBytesPerSecond = 0
		s.Sleep(time.Minute)
		assert.Positive(t, s.counters["backups_checked"])
	})
}
