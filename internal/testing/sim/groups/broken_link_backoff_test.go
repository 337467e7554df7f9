package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Node a regains its leadership after each of two transfers, which raises its backoff to 16 s.
func TestBrokenLinkShortensMoveBackoff(t *testing.T) {
	for hasBrokenLink, expectedSeconds := range map[bool]float64{false: 16, true: 4} {
		runScript(t, 3, func(s *script) {
			s.startAndConverge()
			timeTransfer := func(nodes ...string) time.Duration {
				start := s.Elapsed()
				s.instance.placement.Nodes = nodes
				s.publishPlacements()
				for s.readStatus(s.hosts[0]).Leader != nodes[0] && s.Elapsed()-start < time.Minute {
					s.Sleep(50 * time.Millisecond)
				}
				return s.Elapsed() - start
			}
			timeTransfer("b", "a", "c")
			timeTransfer("a", "b", "c")
			timeTransfer("c", "a", "b")
			timeTransfer("a", "b", "c")
			s.instance.placement.HasBrokenLink = hasBrokenLink
			assert.InDelta(t, expectedSeconds, timeTransfer("b", "a", "c").Seconds(), 1)
		})
	}
}
