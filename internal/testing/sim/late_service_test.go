package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The new instance dials only its own confirmers and witnesses. Any other instance that it had not met could be replaced with an empty one.
func TestInstancesMeetTheConfirmersOfServiceThatIsAddedLater(t *testing.T) {
	runScript(t, func(s *script) {
		for range 15 {
			s.addPeer("payments")
		}
		added := s.addPeer("audit")
		s.Sleep(10 * time.Second)
		stats, err := added.GetStats()
		require.NoError(t, err)
		assert.Len(t, stats.Peers, len(s.nodes)-1)
	})
}
