package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// loseRunningCall recovers the caller from an empty disk while the callee runs its call for duration.
func (s *script) loseRunningCall(o *operator, duration time.Duration) {
	s.requireStateAfter(time.Second, s.commitCall(newLongPlan(workload.Behavior{Duration: duration})), callkernel.StateRunning)
	require.NoError(s.t, o.emptyDisk(&backup{target: s.caller}))
	require.NoError(s.t, o.finishRecoveries())
	s.waitUntilServing()
}

// A DrainNotice would let peers bind calls to an instance that is about to be removed.
func TestReplayedDrainWaitDoesNotReopenFinishedDrain(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		runLossScript(t, func(s *script, o *operator) {
			s.loseRunningCall(o, 50*time.Second)
			setOutboundFaults(s.callee, netfault.Faults{Capture: 1})
			require.NoError(t, s.caller.drainKernel())

			var hasReplayedWait, hasSentNotice, isReplayDue bool
			s.Network.ObserveFrame = func(_, _ string, frame []byte) {
				hasReplayedWait = hasReplayedWait || containsMessage[*wire.DrainWait](frame)
				hasSentNotice = hasSentNotice || containsMessage[*wire.DrainNotice](frame)
				// The replay precedes the DrainAck of a new session. The callee may establish that session only after the Drain was sent.
				if isReplayDue || containsMessage[*wire.Drain](frame) {
					isReplayDue = false // The replayed frames are observed too.
					isReplayDue = s.callee.MessageFaults.ReplayCaptures(math.MaxInt) == 0
				}
			}
			// A call that waits for the drained instance makes its peer reconnect.
			s.callee.startPlan(workload.Plan{Call: workload.Call{Service: s.caller.Service}, Token: s.Random().Uint64()}, nil)
			if restarts {
				s.caller.Kill()
			} else {
				s.callee.MessageFaults.ReplayCaptures(math.MaxInt)
			}
			s.Sleep(10 * time.Second)
			assert.True(t, hasReplayedWait)
			assert.False(t, hasSentNotice, "restarts=%t", restarts)
			require.NoError(t, s.caller.Process.Kernel.CancelDrain(s.caller.Process.Context()))
		})
	}
}

func TestDrainWaitDoesNotMakeStoppingInstanceReconnect(t *testing.T) {
	runLossScript(t, func(s *script, o *operator) {
		s.loseRunningCall(o, 5*time.Minute)
		plan := newLongPlan(workload.Behavior{Duration: time.Minute})
		plan.Service = s.caller.Service // Its attempt makes the shutdown last for the whole grace period.
		s.requireStateAfter(time.Second, s.commitCall(plan), callkernel.StateRunning)
		ctx, cancel := s.caller.Process.WithTimeout(s.caller.Process.Context(), time.Second)
		defer cancel()
		require.Error(t, s.caller.Process.Kernel.Drain(ctx))

		dialCount := s.GetCounter("dial_started")
		s.caller.Restart()
		s.Sleep(s.limits.ShutdownGracePeriod * 9 / 10)
		assert.Equal(t, dialCount, s.GetCounter("dial_started"))
		s.Sleep(time.Minute)
		require.NoError(t, s.caller.Process.Kernel.CancelDrain(s.caller.Process.Context()))
	})
}
