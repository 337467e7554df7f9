package groups

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// One node is destroyed while another, which has no restart proof, shuts down. That may need an operator, but loses no commit.
func TestLossDuringShutdownWithoutProofKeepsEveryCommit(t *testing.T) {
	var overlapCount, forcedCount uint64
	for _, indexes := range [][2]int{{0, 1}, {0, 2}, {1, 0}, {1, 2}, {2, 0}, {2, 1}} {
		for _, delay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond, 500 * time.Millisecond} {
			for _, isPartitioned := range []bool{false, true} { // A partition prolongs the shutdown, and leaves the latest commits on two nodes.
				runScript(t, 3, func(s *script) {
					stopping, destroyed := s.hosts[indexes[0]], s.hosts[indexes[1]]
					stopping.lacksProof, s.hasLostData, s.mayNeedOperator = true, true, true
					s.startAndConverge()
					if isPartitioned {
						s.blockNode(stopping)
					}
					stopping.process.stop()
					if s.Sleep(delay); stopping.process != nil {
						overlapCount++
					}
					destroyed.losePower()
					destroyed.disk.RestoreSnapshot(nil)
					s.Sleep(15 * time.Second)
					s.heal()
					assert.NoError(t, cmp.Or(s.waitForConvergence(), s.checkDisksHaveEveryCommit()),
						"hosts %v, delay %s, isPartitioned %t", indexes, delay, isPartitioned)
					forcedCount += s.counters["forced_continuations"]
				})
			}
		}
	}
	t.Logf("%d losses during a shutdown, %d forced continuations", overlapCount, forcedCount)
	assert.Positive(t, overlapCount)
	assert.Positive(t, forcedCount)
}

// checkDisksHaveEveryCommit cuts the power of every host, and reads the databases after a restart that permits no operator.
func (s *script) checkDisksHaveEveryCommit() error {
	for _, h := range s.hosts {
		h.losePower()
	}
	s.hasLostData, s.mayNeedOperator = false, false
	err := s.waitForConvergence()
	s.isQuiet = true
	return cmp.Or(err, s.WaitUntil(time.Minute, s.checkReplicasAreEqual))
}
