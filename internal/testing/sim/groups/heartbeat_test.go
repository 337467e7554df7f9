package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestHeartbeatOfEagerFollowerTravelsWithEntries(t *testing.T) {
	runScript(t, 3, func(s *script) {
		const tickCount = 40
		countOtherFrames := func() float64 {
			counters := s.getCounters(0)
			return float64(counters.FramesSent) - float64(counters.Commits+counters.ReadRounds)
		}
		s.startAndConverge()
		before := countOtherFrames()
		s.Sleep(tickCount * 250 * time.Millisecond)
		assert.InDelta(t, tickCount, countOtherFrames()-before, 10, "only the other follower gets a frame on each tick")
	})
}
