package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Voter c is silent. While b is cut off too, b and c could promote an earlier start of d, which only a knows to be superseded.
func TestLearnerWaitsUntilItsStartIsCommitted(t *testing.T) {
	runScript(t, 4, func(s *script) {
		s.startAndConverge()
		a, b, c, d := s.hosts[0], s.hosts[1], s.hosts[2], s.hosts[3]
		c.losePower()
		s.Sleep(2 * time.Second)
		d.disk.SyncLatency.Typical = 50 * time.Millisecond
		s.instance.placement.Nodes = []string{"a", "b", "d"}
		s.publishPlacements()
		s.pollUntil(func() bool { return len(s.readStatus(a).Members) == 4 })
		unblock := s.blockNode(b)
		s.Sleep(5 * time.Second)
		assert.Zero(t, s.readStatus(d).Term)

		unblock()
		s.pollUntil(func() bool { return s.isVoter(a, d) || !s.isVoter(a, c) })
		assert.True(t, s.isVoter(a, d), "the promotion of d must not follow the demotion of c")
	})
}

// Four voters with a silent one would not tolerate the loss of another, although readiness allows it.
func TestSilentVoterIsDemotedWithThePromotionOfAnotherNode(t *testing.T) {
	for name, nodes := range map[string][]string{"removed": {"a", "b", "d"}, "still placed": {"a", "c", "d", "b"}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 4, func(s *script) {
				s.startAndConverge()
				a, c, d := s.hosts[0], s.hosts[2], s.hosts[3]
				c.losePower()
				s.Sleep(2 * time.Second)
				s.instance.placement.Nodes = nodes
				s.publishPlacements()
				s.pollUntil(func() bool { return s.isVoter(a, d) })
				assert.False(t, s.isVoter(a, c))
			})
		})
	}
}
