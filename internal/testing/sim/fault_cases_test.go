package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// These are faults that users of other outboxes, job queues and workflow engines have reported.

func TestDuplicateIsRefusedAfterGCRestartAndClockStep(t *testing.T) {
	runScript(t, func(s *script) {
		setOutboundFaults(s.caller, netfault.Faults{Capture: 1})
		s.requireStateAfter(time.Second, s.commitCall(shortPlan), callkernel.StateDone)
		s.caller.MessageFaults.Heal()
		s.waitForGC()
		s.callee.Kill()
		s.callee.Clock.SetOffset(30 * 24 * time.Hour)
		s.Sleep(time.Minute)

		s.caller.MessageFaults.ReplayCaptures(math.MaxInt)
		s.Sleep(time.Second)
		assert.EqualValues(t, 1, s.GetCounter("duplicate_refused"))
	})
}

func TestCrashAtEveryPointOfOneCall(t *testing.T) {
	plans := []workload.Plan{shortPlan, newLongPlan(workload.Behavior{Steps: 1})}
	if testing.Short() {
		plans = plans[:1]
	}
	for _, plan := range plans {
		for _, losesPower := range []bool{false, true} {
			pointIndex := 0
			for crashAtPoint(t, plan, pointIndex, losesPower) {
				pointIndex++
			}
			assert.GreaterOrEqual(t, pointIndex, 12, "three commits have four points each")
		}
	}
}

// crashAtPoint crashes whichever side reaches the pointIndex-th point of plan, if there is one.
func crashAtPoint(t *testing.T, plan workload.Plan, pointIndex int, losesPower bool) (hasCrashed bool) {
	runScriptSeed(t, uint64(pointIndex), func(s *script) {
		s.ReachPoint = func(instance *cluster.Instance, _ cluster.Point) {
			pointIndex--
			if pointIndex == -1 {
				hasCrashed = true
				instance.Kill()
				if losesPower {
					instance.Disk.LosePower()
				}
			}
		}
		s.startPlan(plan)
		s.Sleep(500 * time.Millisecond)
		s.ReachPoint = nil
	})
	return hasCrashed
}

func TestBatchOfNewAndDuplicateCallsIsAnswered(t *testing.T) {
	runScript(t, func(s *script) {
		setOutboundFaults(s.caller, netfault.Faults{Capture: 1, Duplication: 1})
		s.commitCall(shortPlan)
		s.waitForGC()
		running := s.commitCall(newLongPlan(workload.Behavior{Duration: time.Minute}))
		s.requireStateAfter(100*time.Millisecond, s.commitCall(shortPlan), callkernel.StateDone)

		s.callee.Process.Pause()
		refusedCount, answeredCount := s.GetCounter("duplicate_refused"), s.GetCounter("duplicate_answered")
		fresh := s.commitCall(shortPlan)
		s.caller.MessageFaults.ReplayCaptures(math.MaxInt)
		s.Sleep(20 * time.Millisecond)
		s.callee.Process.Resume()

		s.requireStateAfter(time.Second, fresh, callkernel.StateDone)
		assert.Greater(t, s.GetCounter("duplicate_refused"), refusedCount)
		assert.Greater(t, s.GetCounter("duplicate_answered"), answeredCount)
		assert.Equal(t, 1, s.requireStateAfter(time.Minute, running, callkernel.StateDone).Attempt)
	})
}

func TestCancelSurvivesPartitionAndRestartOfBothSides(t *testing.T) {
	runScript(t, func(s *script) {
		id := s.commitCall(newLongPlan(workload.Behavior{Duration: time.Hour}))
		s.requireStateAfter(time.Second, id, callkernel.StateRunning)
		setOutboundFaults(s.caller, netfault.Faults{Loss: 1})
		s.startCancel(id)
		s.Sleep(time.Second)
		s.caller.Kill()
		s.callee.Kill()
		s.requireStateAfter(time.Minute, id, callkernel.StateRunning)

		s.caller.MessageFaults.Heal()
		s.requireStateAfter(5*time.Second, id, callkernel.StateCancelled)
	})
}

func TestCancelRacesCompletion(t *testing.T) {
	runScript(t, func(s *script) {
		for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 500 * time.Microsecond {
			plan := newLongPlan(workload.Behavior{Duration: 10 * time.Millisecond, IgnoresContext: true})
			plan.Cancel = workload.Cancel{Timing: workload.CancelAfterDelay, Delay: delay}
			s.startPlan(plan)
			s.Sleep(time.Second)
		}
		assert.Positive(t, s.GetCounter("cancel_stopped_run"))
		assert.Positive(t, s.GetCounter("cancel_after_finish"))
	})
}

func TestCancelEndsRetryBackoff(t *testing.T) {
	runScript(t, func(s *script) {
		s.appConfig.Retry.InitialBackoff = time.Hour
		s.callee.Restart()
		id := s.commitCall(newShortPlan(workload.Behavior{Failure: workload.FailureTransient, FailedAttempts: 1}))
		require.Error(t, s.requireStateAfter(time.Minute, id, callkernel.StateRunning).Err)

		s.startCancel(id)
		s.requireStateAfter(time.Second, id, callkernel.StateCancelled)
		s.callee.Kill()
		s.Sleep(2 * time.Hour) // A second attempt would commit an effect.
	})
}

func TestRollbacksAndReorderingLeaveNoSequenceGap(t *testing.T) {
	runScript(t, func(s *script) {
		setOutboundFaults(s.caller, netfault.Faults{Reordering: 0.7, ReorderDelay: time.Second})
		const callCount = 30
		for index := range callCount {
			plan := shortPlan
			plan.Rollbacks = index % 3
			s.startPlan(plan)
		}
		s.Sleep(time.Minute)
		assert.EqualValues(t, callCount, s.caller.app.GetCounters().Done)
	})
}

func TestHandlerThatKillsItsProcessFailsAlone(t *testing.T) {
	fatal := workload.Behavior{Failure: workload.FailureExit}
	for _, plan := range []workload.Plan{newShortPlan(fatal), newLongPlan(fatal)} {
		runScript(t, func(s *script) {
			earlier := s.commitCall(newLongPlan(workload.Behavior{Duration: time.Minute}))
			id := s.commitCall(plan)
			later := s.commitCall(shortPlan)
			assert.ErrorIs(t, s.requireStateAfter(10*time.Minute, id, callkernel.StateFailed).Err, callkernel.ErrProcessCrashed)
			s.requireStateAfter(0, earlier, callkernel.StateDone)
			s.requireStateAfter(0, later, callkernel.StateDone)
		})
	}
}

func TestUndeliverableCallsDelayNoOtherCall(t *testing.T) {
	runScript(t, func(s *script) {
		services := []string{"stopped", "paused", "outdated"}
		var peers []*node
		for _, service := range services {
			s.addService(workload.Target{Service: service, Weight: 1})
			peers = append(peers, s.addPeer(service))
		}
		peers[2].omitsHandlers = true
		for _, member := range s.nodes {
			member.Restart()
		}
		s.waitUntilServing()
		peers[0].Stop()
		peers[1].Process.Pause()
		for _, service := range services {
			s.commitCall(workload.Plan{Call: workload.Call{Service: service}})
		}
		s.Sleep(10 * time.Second)

		eventCount := s.EventCount()
		s.requireStateAfter(50*time.Millisecond, s.commitCall(shortPlan), callkernel.StateDone)
		s.Sleep(time.Minute)
		assert.Less(t, s.EventCount()-eventCount, uint64(6000), "events in a minute")

		peers[0].Start()
		peers[1].Process.Resume()
		peers[2].deployRelease(true)
	})
}

func TestLongCallRestartsPromptlyAfterCrashAndOnlyThen(t *testing.T) {
	runScript(t, func(s *script) {
		id := s.commitCall(newLongPlan(workload.Behavior{Duration: 30 * time.Minute}))
		s.Sleep(time.Second)
		s.callee.Kill()
		s.waitUntilServing()
		assert.Equal(t, 2, s.requireStateAfter(time.Second, id, callkernel.StateRunning).Attempt)
		assert.Equal(t, 2, s.requireStateAfter(30*time.Minute, id, callkernel.StateDone).Attempt)
	})
}

func TestClockStepWhileTimersFireLosesNone(t *testing.T) {
	for _, step := range []time.Duration{time.Millisecond, time.Hour, 24 * time.Hour} {
		for _, offset := range []time.Duration{step, -step} {
			runScript(t, func(s *script) {
				for index := range 10 {
					plan := shortPlan
					plan.Delay = time.Second + time.Duration(index)*time.Millisecond
					plan.Timer.Delay = plan.Delay
					s.startPlan(plan)
				}
				s.Sleep(time.Second)
				s.ReachPoint = func(*cluster.Instance, cluster.Point) { s.caller.Clock.SetOffset(offset) }
				s.Sleep(step + time.Minute)
				assert.EqualValues(t, 10, s.caller.app.GetCounters().Done)
			})
		}
	}
}

func TestShutdownIsNotCancel(t *testing.T) {
	runScript(t, func(s *script) {
		withinGracePeriod := s.commitCall(newLongPlan(workload.Behavior{Duration: 500 * time.Millisecond}))
		interrupted := s.commitCall(newLongPlan(workload.Behavior{Duration: time.Minute}))
		s.Sleep(100 * time.Millisecond)
		s.caller.Restart()
		s.callee.Restart()
		assert.Equal(t, 2, s.requireStateAfter(2*time.Minute, interrupted, callkernel.StateDone).Attempt)
		assert.Equal(t, 1, s.requireStateAfter(0, withinGracePeriod, callkernel.StateDone).Attempt)
	})
}

func TestCallsWaitForReleaseThatHasTheirHandler(t *testing.T) {
	runScript(t, func(s *script) {
		started := s.commitCall(newLongPlan(workload.Behavior{Duration: time.Minute}))
		s.Sleep(time.Second)
		s.callee.deployRelease(false)
		s.waitUntilServing()
		expired := s.requireStateAfter(s.limits.RejectionTimeout+time.Minute, s.commitCall(shortPlan), callkernel.StateFailed)
		assert.ErrorIs(t, expired.Err, callkernel.ErrUnknownMethod)
		rejected := s.commitCall(shortPlan)
		s.requireStateAfter(time.Minute, rejected, callkernel.StatePending)

		s.callee.deployRelease(true)
		s.requireStateAfter(2*time.Minute, started, callkernel.StateDone)
		s.requireStateAfter(0, rejected, callkernel.StateDone)
	})
}
