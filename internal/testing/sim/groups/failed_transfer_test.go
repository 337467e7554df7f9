package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The preferred node works, except that it pauses whenever the leader has chosen it.
func TestFailedTransferIsRepeatedEverLessOften(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.instance.placement.Nodes = []string{"b", "a", "c"}
		s.hosts[1].process.Pause()
		s.publishPlacements()
		var attemptTimes []time.Duration
		for start := s.Elapsed(); s.Elapsed()-start < 100*time.Second; s.Sleep(100 * time.Microsecond) {
			if s.readStatus(s.hosts[0]).Successor == "b" {
				attemptTimes = append(attemptTimes, s.Elapsed())
				s.hosts[1].process.Pause()
				s.Sleep(2 * time.Second)
			}
			s.hosts[1].process.Resume()
		}
		if assert.Len(t, attemptTimes, 3) {
			assert.InDelta(t, 21, (attemptTimes[1] - attemptTimes[0]).Seconds(), 1)
			assert.InDelta(t, 41, (attemptTimes[2] - attemptTimes[1]).Seconds(), 1)
		}
	})
}

func TestHealthyLeaderDoesNotHandOverToSecondChoice(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.hosts[1].kill()
		s.instance.placement.Nodes = []string{"b", "c", "a"}
		s.publishPlacements()
		s.Sleep(10 * time.Second)
		assert.True(t, s.readStatus(s.hosts[0]).IsLeader)
	})
}
