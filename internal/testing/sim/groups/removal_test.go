package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// A transfer makes b increment its term without a pre-vote. A partition hides that term until the group has removed b.
func TestRemovedReplicaWithLaterTermIsDeleted(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 4, func(s *script) {
				s.startAndConverge()
				a, b := s.hosts[0], s.hosts[1]
				term := s.readStatus(a).Term
				s.instance.placement.Nodes = []string{"b", "a", "c"}
				s.publishPlacements()
				s.pollUntil(func() bool { return s.readStatus(b).Term > term })
				unblock := s.blockNode(b)
				s.instance.placement.Nodes = []string{"a", "c", "d"}
				s.publishPlacements()
				s.Sleep(20 * time.Second)
				assert.Len(t, s.readStatus(a).Members, 3)
				assert.False(t, s.isVoter(a, b))
				assert.Equal(t, term, s.readStatus(a).Term)

				if isRestarted {
					b.losePower()
					s.Sleep(time.Second)
					b.start()
				}
				unblock()
				assert.NoError(t, s.waitForConvergence())
				assert.Equal(t, term+2, s.readStatus(a).Term, "the deletion needs exactly one election after the term of b")
			})
		})
	}
}
