package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestReplicaIsReplacedOnlyIfItStaysUnreadable(t *testing.T) {
	for failureCount, expectedCount := range map[int]int{1: 0, 2: 1} {
		runScript(t, 3, func(s *script) {
			s.limits.VerifyInterval = time.Second
			s.startAndConverge()
			s.hosts[0].process.failingReadCount = failureCount
			s.Sleep(5 * time.Second)
			assert.EqualValues(t, expectedCount, s.getCounters(0).DamagedReplicas)
			assert.NoError(t, s.waitForConvergence())
		})
	}
}
