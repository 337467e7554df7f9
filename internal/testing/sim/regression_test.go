package sim

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Each test is a failed seed reduced to its steps. The seed itself would select another run after the
// next change to the kernel.

func TestFullDiskAtCalleeDoesNotFailRunningCall(t *testing.T) {
	runScript(t, func(s *script) {
		id := s.commitCall(newLongPlan(workload.Behavior{Duration: 100 * time.Second, ProgressReports: 99}))
		s.Sleep(time.Second)
		s.callee.Disk.FreeBytes = disk.NoOverwrites
		s.requireStateAfter(5*time.Minute, id, callkernel.StateRunning)
		s.callee.Disk.FreeBytes = disk.Unlimited
		assert.Equal(t, 1, s.requireStateAfter(5*time.Minute, id, callkernel.StateDone).Attempt)
	})
}

func TestHandshakeOnFullDiskDoesNotLoop(t *testing.T) {
	runScript(t, func(s *script) {
		s.callee.Disk.FreeBytes = disk.NoOverwrites
		s.caller.Restart()
		s.Sleep(5 * time.Second)
		assert.InDelta(t, 250, s.GetCounter("batch_rolled_back"), 249)
		s.callee.Disk.FreeBytes = disk.Unlimited
	})
}

func TestShortKeyRetentionDoesNotRewriteKeysContinually(t *testing.T) {
	runScript(t, func(s *script) {
		s.limits.IdempotencyKeyRetention = time.Second
		s.caller.Restart()
		s.waitUntilServing()
		plan := shortPlan
		plan.Resubmissions = 1
		s.commitCall(plan)
		s.Sleep(30 * time.Minute)
		stats, err := s.caller.GetStats()
		require.NoError(t, err)
		assert.Less(t, stats.Storage.Syncs, uint64(100))
	})
}

func TestCallPinnedToRemovedInstanceFails(t *testing.T) {
	runScript(t, func(s *script) {
		removed := s.addPeer("payments")
		s.callee.Stop()
		s.Sleep(5 * time.Second)
		firstID := s.commitCall(shortPlan)
		s.requireStateAfter(time.Minute, firstID, callkernel.StateDone)
		s.callee.Start()
		require.NoError(t, removed.drainKernel())
		s.removeNode(removed)
		s.Sleep(time.Second)
		var pinnedID callkernel.CallID
		require.NoError(t, s.caller.Process.Kernel.Update(s.caller.Process.Context(), func(ctx context.Context, tx *callkernel.Tx) (err error) {
			pinnedID, err = callkernel.NewMethod[int, int]("payments", "release").Call(ctx, tx, 1, callkernel.WithSameInstanceAs(firstID))
			return err
		}))
		status := s.requireStateAfter(s.limits.RejectionTimeout+time.Minute, pinnedID, callkernel.StateFailed)
		assert.ErrorIs(t, status.Err, callkernel.ErrUnknownService)
	})
}

func TestResultHooksCommitWithFinalStatesBeyondBatchSize(t *testing.T) {
	runScript(t, func(s *script) {
		s.limits.BatchSize = 1
		s.caller.Restart()
		s.waitUntilServing()
		s.callee.Process.Pause()
		for range 8 {
			s.startPlan(shortPlan)
		}
		s.Sleep(50 * time.Millisecond)
		s.callee.Process.Resume() // The results share one frame, and checkResultHookAtomicity judges them.
	})
}

func TestReplayedDrainMessageDoesNotBlockCalls(t *testing.T) {
	runScript(t, func(s *script) {
		setOutboundFaults(s.callee, netfault.Faults{Capture: 1})
		s.callee.Restart()
		s.Sleep(time.Minute)
		require.Positive(t, s.callee.MessageFaults.ReplayCaptures(math.MaxInt))
		s.Sleep(time.Second)
		s.requireStateAfter(time.Second, s.commitCall(shortPlan), callkernel.StateDone)
	})
}

func TestDrainWaitsForCallerWhoseHandshakeWasNotStored(t *testing.T) {
	runScript(t, func(s *script) {
		remaining := s.callee
		s.callee = s.addPeer("payments")
		remaining.deployRelease(false)
		s.Sleep(5 * time.Second)
		s.callee.Disk.FreeBytes = disk.NoOverwrites
		s.caller = s.addPeer("booking")
		id := s.commitCall(shortPlan)
		s.Sleep(time.Second)
		s.caller.Stop()
		s.Sleep(time.Second)
		s.callee.Disk.FreeBytes = disk.Unlimited

		remaining.deployRelease(true)
		s.Sleep(5 * time.Second)
		require.NoError(t, s.callee.drainKernel())
		s.removeNode(s.callee)
		s.caller.Start()
		s.requireStateAfter(time.Minute, id, callkernel.StateDone)
	})
}

func TestCrashCountIsLinearInFatalCalls(t *testing.T) {
	const callCount = 8
	runScript(t, func(s *script) {
		s.appConfig.ConcurrencyLimit = 1
		s.callee.Restart()
		plan := newLongPlan(workload.Behavior{Duration: 50 * time.Millisecond, Failure: workload.FailureExit})
		plan.Copies = callCount - 1
		s.startPlan(plan)
		s.Sleep(10 * time.Minute)
		assert.EqualValues(t, callCount, s.caller.app.GetCounters().Failed)
		assert.LessOrEqual(t, s.GetCounter("fault_handler_exit"), uint64(7*callCount))
	})
}

func TestHandlersThatKillTheProcessLateAllFail(t *testing.T) {
	const callCount = 4
	for _, concurrencyLimit := range []int{1, callCount} {
		runScript(t, func(s *script) {
			s.appConfig.ConcurrencyLimit = concurrencyLimit
			s.callee.Restart()
			plan := newLongPlan(workload.Behavior{Duration: 130 * time.Millisecond, Failure: workload.FailureExit})
			plan.Copies = callCount - 1
			s.startPlan(plan)
			s.Sleep(10 * time.Minute)
			assert.EqualValues(t, callCount, s.caller.app.GetCounters().Failed)
		})
	}
}

func TestCrashAfterDrainOfCallerRestoresNoRun(t *testing.T) {
	runScript(t, func(s *script) {
		s.caller = s.addPeer("booking")
		s.requireStateAfter(100*time.Millisecond, s.commitCall(shortPlan), callkernel.StateDone)
		require.NoError(t, s.caller.drainKernel())
		s.callee.Kill()
		s.removeNode(s.caller)
	})
}

func TestAttemptTimeoutSurvivesWaitThatEndsInItsOwnTransaction(t *testing.T) {
	runScript(t, func(s *script) {
		s.callee.Disk.SyncLatency.Typical = 600 * time.Millisecond // The timeout falls into the second commit.
		plan := newLongPlan(workload.Behavior{Failure: workload.FailureTimeout, Children: []workload.Call{{Service: "booking"}}})
		plan.Method = workload.MethodTimed
		for range 10 {
			s.startPlan(plan)
			s.Sleep(300 * time.Millisecond)
		}
	})
}

func TestBacklogOnFullDiskDoesNotLoop(t *testing.T) {
	runScript(t, func(s *script) {
		s.callee.Stop()
		s.Sleep(5 * time.Second)
		s.commitCall(workload.Plan{Call: shortPlan.Call, Copies: 200})
		s.Sleep(time.Minute)
		s.Network.ObserveFrame = func(_, _ string, frame []byte) {
			if containsMessage[*wire.Grant](frame) {
				s.caller.Disk.FreeBytes, s.Network.ObserveFrame = disk.NoOverwrites, nil
			}
		}
		s.callee.Start()
		s.Sleep(5 * time.Second)
		assert.InDelta(t, 250, s.GetCounter("turn_granted"), 248)
		s.caller.Disk.FreeBytes = disk.Unlimited
	})
}

func TestCallerNoticesPowerLossOfCalleeThatShutsDown(t *testing.T) {
	runScript(t, func(s *script) {
		s.limits.WitnessInterval = time.Hour // A report would reveal the power loss.
		s.caller.Restart()
		s.Sleep(time.Minute)
		s.ReachPoint = func(instance *cluster.Instance, point cluster.Point) {
			if instance == s.callee.Instance && point == cluster.Point(base.AfterSend) {
				s.ReachPoint, instance.Host.IsPoweredOff = nil, true
				instance.Kill()
			}
		}
		s.callee.Stop()
		s.Sleep(time.Second)
		s.commitCall(shortPlan)
		s.Sleep(time.Minute)
		assert.EqualValues(t, 1, s.GetCounter("session_timed_out"))
		s.limits.WitnessInterval, s.callee.Host.IsPoweredOff = time.Second, false
		s.callee.Start()
	})
}

func containsMessage[T wire.Message](encoded []byte) bool {
	frame, _ := wire.DecodeFrame(encoded)
	return slices.ContainsFunc(frame.Messages, func(message wire.Message) bool {
		_, ok := message.(T)
		return ok
	})
}

func TestGCOfTinySegmentsEnds(t *testing.T) {
	runScript(t, func(s *script) {
		s.limits.SegmentRecords, s.limits.Retention, s.limits.IdempotencyKeyRetention = 2, 20*time.Millisecond, time.Second
		s.callee.Restart()
		s.caller.Restart()
		s.waitUntilServing()
		for range 20 {
			s.commitCall(shortPlan)
		}
		s.Sleep(20 * time.Second)
		eventCount := s.EventCount()
		s.Sleep(time.Second)
		require.Less(t, s.EventCount()-eventCount, uint64(10))
	})
}

func TestLateCrashesOfManyCallsFailNoOtherCall(t *testing.T) {
	const fatalCount, healthyCount = 12, 4
	runScript(t, func(s *script) {
		for index := range fatalCount + healthyCount {
			behavior := workload.Behavior{Duration: time.Minute}
			if index < fatalCount {
				behavior = workload.Behavior{Duration: time.Duration(index+1) * 200 * time.Millisecond, Failure: workload.FailureExit}
			}
			s.startPlan(newLongPlan(behavior))
		}
		s.Sleep(6 * time.Hour)
		assert.EqualValues(t, healthyCount, s.caller.app.GetCounters().Done)
	})
}

func TestFatalCallIsStoppedAmongManyLongCalls(t *testing.T) {
	const healthyCount = 200
	runScriptSeed(t, 1, func(s *script) {
		healthy := newLongPlan(workload.Behavior{Duration: 10 * time.Minute})
		healthy.Copies = healthyCount - 1
		s.startPlan(healthy)
		s.startPlan(newLongPlan(workload.Behavior{Duration: 50 * time.Millisecond, Failure: workload.FailureExit}))
		s.Sleep(15 * time.Minute)
		assert.EqualValues(t, healthyCount, s.caller.app.GetCounters().Done)
		require.LessOrEqual(t, s.GetCounter("fault_handler_exit"), uint64(10))
	})
}

func TestUnfinishedHandshakeDoesNotBlockUnkeyedCalls(t *testing.T) {
	for fullIndex := range 2 { // One of the two is the caller's first choice.
		runScript(t, func(s *script) {
			full := []*node{s.callee, s.addPeer("payments")}[fullIndex]
			full.Disk.FreeBytes = disk.NoOverwrites
			s.limits.SubsetSize = 1
			s.caller = s.addPeer("booking")
			s.requireStateAfter(5*time.Second, s.commitCall(shortPlan), callkernel.StateDone)
			full.Disk.FreeBytes = disk.Unlimited
		})
	}
}

func TestSecondDrainNeedsNewConfirmations(t *testing.T) {
	runScript(t, func(s *script) {
		process := s.callee.Process
		require.NoError(t, process.Kernel.Drain(process.Context()))
		s.caller.Process.Pause()
		require.NoError(t, process.Kernel.CancelDrain(process.Context()))
		ctx, cancel := process.WithTimeout(process.Context(), time.Second)
		defer cancel()
		assert.ErrorContains(t, process.Kernel.Drain(ctx), "must still confirm")
		s.caller.Process.Resume()
		require.NoError(t, process.Kernel.CancelDrain(process.Context()))
	})
}

func TestStalledWindowDoesNotBlockUnkeyedCalls(t *testing.T) {
	for fullIndex := range 2 { // One of the two is the caller's first choice.
		runScript(t, func(s *script) {
			full := []*node{s.callee, s.addPeer("payments")}[fullIndex]
			s.limits.SubsetSize, s.limits.WindowCalls = 1, 4
			for _, member := range s.nodes {
				member.Restart()
			}
			s.Sleep(10 * time.Second)
			full.Disk.FreeBytes = disk.NoOverwrites
			for range 30 {
				s.startPlan(shortPlan)
			}
			s.Sleep(10 * time.Second)
			require.Positive(t, s.caller.app.GetCounters().Done)
			full.Disk.FreeBytes = disk.Unlimited
		})
	}
}
