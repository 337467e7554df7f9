package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// Two stale replicas hear each other first. Neither their members nor their placed nodes include a present voter.
func TestStaleReplicasAskTheLeaderThatAddsThem(t *testing.T) {
	runScript(t, 6, func(s *script) {
		s.startAndConverge()
		images := []disk.Snapshot{s.hosts[0].disk.TakeDurableSnapshot(), s.hosts[1].disk.TakeDurableSnapshot()}
		s.restartWithPlacement(s.hosts, 3, "d", "e", "f", "a", "b", "c")
		s.Sleep(30 * time.Second)
		for index, image := range images {
			s.hosts[index].kill()
			s.hosts[index].disk.RestoreSnapshot(image)
		}
		s.restartWithPlacement(s.hosts[:3], 3, "a", "b", "c", "d", "e", "f")
		s.restartWithPlacement(s.hosts[3:], 3, "a", "b", "c", "d", "e", "f")
		s.Sleep(time.Minute)
		assert.NoError(t, s.checkPlacement(s.instance))
	})
}
