package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

func TestOverloadedCallerDoesNotProbeForQueuedResults(t *testing.T) {
	runScript(t, func(s *script) {
		s.limits.BatchSize = 1
		s.applyLimits()
		probeCount := s.GetCounter("probe_sent")
		// Each result waits in the caller's queue for a second, behind the later transactions.
		s.caller.Disk.SyncLatency.Typical = 50 * time.Millisecond
		for range 20 {
			s.startPlan(shortPlan)
		}
		s.Sleep(10 * time.Second)
		assert.Equal(t, probeCount, s.GetCounter("probe_sent"))
	})
}

func TestConnectionOutlastsShortPauseOnly(t *testing.T) {
	runScript(t, func(s *script) {
		s.applyLimits()
		countTimeoutsAfterPause := func(duration time.Duration) uint64 {
			s.callee.Process.Pause()
			id := s.commitCall(shortPlan)
			s.Sleep(duration)
			s.callee.Process.Resume()
			s.requireStateAfter(3*time.Second, id, callkernel.StateDone)
			return s.GetCounter("session_timed_out")
		}
		assert.Zero(t, countTimeoutsAfterPause(10*time.Second))
		assert.Positive(t, countTimeoutsAfterPause(20*time.Second))
	})
}
