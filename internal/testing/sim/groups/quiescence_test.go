package groups

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func (s *script) countQuiescentNodes() (count int) {
	for _, h := range s.hosts {
		if h.process.node.GetQuiescentTick() != 0 {
			count++
		}
	}
	return count
}

// startAndQuiesce returns phase after a time at which all nodes were quiescent.
func (s *script) startAndQuiesce(phase time.Duration) {
	s.startAndConverge()
	s.isQuiet = true
	s.Sleep(s.limits.QuiescenceTimeout + 5*time.Second)
	assert.Equal(s.t, len(s.hosts), s.countQuiescentNodes())
	s.Sleep(phase)
}

func (s *script) getHomeTerm() uint64 {
	status, _ := s.hosts[0].getStatus(s.instance.name)
	return status.Term
}

func runAtEachPhase(t *testing.T, body func(s *script)) {
	for phase := time.Duration(0); phase < time.Second; phase += 130 * time.Millisecond {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				s.startAndQuiesce(phase)
				body(s)
			})
		})
	}
}

func TestIdleNodeSendsOneFramePerPeerAndSecond(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndQuiesce(0)
		term, before := s.getHomeTerm(), s.getCounters(0).FramesSent
		s.Sleep(time.Minute)
		assert.InDelta(t, 2*60, s.getCounters(0).FramesSent-before, 2)
		assert.Equal(t, term, s.getHomeTerm())
	})
}

func TestLoadAfterQuiescenceCausesNoElectionAndRestoresTimeout(t *testing.T) {
	runAtEachPhase(t, func(s *script) {
		term := s.getHomeTerm()
		s.isQuiet = false
		s.timeNextCommit()
		s.Sleep(2 * time.Second)
		assert.Zero(s.t, s.countQuiescentNodes())
		assert.Equal(s.t, term, s.getHomeTerm())
		s.hosts[0].process.Pause()
		assert.InDelta(s.t, 1.2, s.timeNextCommit().Seconds(), 0.45)
	})
}

func TestQuiescentLeaderIsReplaced(t *testing.T) {
	t.Run("silent", func(t *testing.T) {
		runAtEachPhase(t, func(s *script) {
			s.hosts[0].process.Pause()
			s.isQuiet = false
			assert.Less(s.t, s.timeNextCommit(), 3500*time.Millisecond)
		})
	})
	t.Run("crashed", func(t *testing.T) {
		runAtEachPhase(t, func(s *script) {
			s.hosts[0].kill()
			s.isQuiet = false
			assert.Less(s.t, s.timeNextCommit(), 150*time.Millisecond)
		})
	})
}
