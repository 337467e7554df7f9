package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
)

func TestClockStepDuringBackoffOfRejectedCallDoesNotDelayIt(t *testing.T) {
	runScript(t, func(s *script) {
		s.callee.deployRelease(false)
		s.Sleep(5 * time.Second)
		id := s.commitCall(shortPlan)
		require.ErrorIs(t, s.requireStateAfter(5*time.Second, id, callkernel.StatePending).Err, callkernel.ErrUnknownMethod)

		s.caller.Clock.SetOffset(-720 * time.Hour)
		s.callee.deployRelease(true)
		s.requireStateAfter(10*time.Second, id, callkernel.StateDone)
	})
}

func TestClockStepDoesNotRepeatDelayOfCallThatDrainRejects(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitCall(shortPlan)
		s.Sleep(10 * time.Second) // A drain accepts calls while a run lacks its ack.
		setOutboundFaults(s.caller, netfault.Faults{Delay: 300 * time.Millisecond})
		plan := shortPlan
		plan.Delay = 100 * time.Millisecond
		id := s.commitCall(plan)
		s.Sleep(200 * time.Millisecond)
		ctx, cancel := s.callee.Process.WithTimeout(s.callee.Process.Context(), 50*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, s.callee.Process.Kernel.Drain(ctx), callkernel.ErrDraining)

		s.caller.Clock.SetOffset(-720 * time.Hour)
		setOutboundFaults(s.caller, netfault.Faults{})
		require.ErrorIs(t, s.requireStateAfter(10*time.Second, id, callkernel.StatePending).Err, callkernel.ErrDraining)
		require.NoError(t, s.callee.Process.Kernel.CancelDrain(s.callee.Process.Context()))
		s.requireStateAfter(10*time.Second, id, callkernel.StateDone)
	})
}
