package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Voter c is unresponsive. While b is cut off too, b and c could promote an earlier start of d, which only a knows to be superseded.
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

// Four voters with an unresponsive one would not tolerate the loss of another, although readiness allows it.
func TestUnresponsiveVoterIsDemotedWithThePromotionOfAnotherNode(t *testing.T) {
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

func TestNewLeaderDemotesUnresponsiveVoterWithItsFirstPromotion(t *testing.T) {
	runScript(t, 4, func(s *script) {
		s.startAndConverge()
		a, b, c, d := s.hosts[0], s.hosts[1], s.hosts[2], s.hosts[3]
		c.losePower()
		s.Sleep(2 * time.Second)
		d.disk.SyncLatency.Typical = 30 * time.Millisecond // The leader changes before d has its copy.
		s.instance.placement.Nodes = []string{"a", "b", "d", "c"}
		s.publishPlacements()
		s.pollUntil(func() bool {
			status, _ := d.getStatus(s.instance.name)
			return status.Term != 0
		})
		s.instance.placement.Nodes = []string{"b", "a", "d", "c"}
		s.publishPlacements()
		s.pollUntil(func() bool { return s.readStatus(b).IsLeader })
		s.pollUntil(func() bool { return s.isVoter(a, d) })
		assert.False(t, s.isVoter(a, c))
	})
}

func TestPlacedVoterIsDemotedLastAmongUnresponsiveVoters(t *testing.T) {
	runScript(t, 6, func(s *script) {
		s.instance.placement.ReplicaCount = 5
		s.startAndConverge()
		a, d, e, f := s.hosts[0], s.hosts[3], s.hosts[4], s.hosts[5]
		d.kill()
		e.kill()
		s.Sleep(2 * time.Second)
		s.instance.placement.Nodes = []string{"a", "b", "c", "d", "f"}
		s.publishPlacements()
		s.pollUntil(func() bool { return s.isVoter(a, f) })
		assert.True(t, s.isVoter(a, d))
		assert.False(t, s.isVoter(a, e))
	})
}
