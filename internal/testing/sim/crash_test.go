package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

func TestQueuedCallsThatKillTheProcessLateAllFailInTime(t *testing.T) {
	const fatalCount, healthyCount = 24, 6
	runScript(t, func(s *script) {
		s.appConfig.ConcurrencyLimit = 3
		s.callee.Restart()
		for index := range fatalCount + healthyCount {
			behavior := workload.Behavior{Duration: time.Duration(index%7+1) * 200 * time.Millisecond, Failure: workload.FailureExit}
			if index%5 == 0 {
				behavior = workload.Behavior{Duration: 20 * time.Second}
			}
			s.startPlan(newLongPlan(behavior))
		}
		s.Sleep(livenessTimeout)
		assert.LessOrEqual(t, s.GetCounter("fault_handler_exit"), uint64(12*fatalCount))
		assert.EqualValues(t, fatalCount, s.caller.app.GetCounters().Failed)
		assert.EqualValues(t, healthyCount, s.caller.app.GetCounters().Done)
	})
}

func TestCallThatKillsTheProcessIsSuspendedByDefaultUntilItIsCancelled(t *testing.T) {
	fatal := workload.Behavior{Failure: workload.FailureExit}
	for _, plan := range []workload.Plan{newShortPlan(fatal), newLongPlan(fatal)} {
		runScript(t, func(s *script) {
			s.appConfig.OmitsMaxAttempts = true
			s.callee.Restart()
			earlier := s.commitCall(newLongPlan(workload.Behavior{Duration: time.Minute}))
			id := s.commitCall(plan)
			s.requireStateAfter(10*time.Minute, earlier, callkernel.StateDone)
			assert.ErrorIs(t, s.requireStateAfter(6*time.Hour, id, callkernel.StateRunning).Err, callkernel.ErrProcessCrashed)
			assert.LessOrEqual(t, s.GetCounter("fault_handler_exit"), uint64(30))
			s.requireStateAfter(time.Minute, s.commitCall(shortPlan), callkernel.StateDone)
			s.startCancel(id)
			s.requireStateAfter(time.Minute, id, callkernel.StateCancelled)
		})
	}
}

func TestCallThatKillsTheProcessAlternatelyEarlyAndLateFails(t *testing.T) {
	crashDelays := []time.Duration{50 * time.Millisecond, 150 * time.Millisecond}
	runScript(t, func(s *script) {
		s.startPlan(newLongPlan(workload.Behavior{Duration: time.Hour, Failure: workload.FailureExit}))
		for crashCount := 0; crashCount < 40 && s.caller.app.GetCounters().Failed == 0; s.Sleep(5 * time.Millisecond) {
			stats, err := s.callee.GetStats()
			if err == nil && slices.ContainsFunc(stats.Methods, func(method callkernel.MethodStats) bool { return method.ActiveAttempts > 0 }) {
				s.Sleep(crashDelays[crashCount%len(crashDelays)])
				s.callee.Kill()
				crashCount++
			}
		}
		assert.EqualValues(t, 1, s.caller.app.GetCounters().Failed)
	})
}
