package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestOverloadEndsWithinBounds(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 200 senders and 20,000 calls")
	}
	seed := slices.IndexFunc(overloadVariants, func(variant overloadVariant) bool { return variant.name == "1.5x" })
	require.Empty(t, overloadScenario.runOnce(uint64(seed), nil).Failure)
}

func TestGoodputIsMeasuredAfterDrainThatEndsWithHandshakes(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 100 senders and 10,000 calls")
	}
	isRepeated, timeBeforeEnd := false, 7*time.Second
	scenario := Scenario{run: func(s *simulation) error {
		s.Controller().AfterFunc(overloadRampDuration, func() {
			// The callee is killed in the middle of the overload, so this handshake is timeBeforeEnd before its end.
			s.nodes[0].Process.OnKill(func() { s.Controller().AfterFunc(overloadDuration/2-timeBeforeEnd, s.nodes[1].Restart) })
		})
		err := overloadShape{senderCount: 100, slowdown: 40}.runVariant(s, overloadVariant{loadPercent: 90})
		isRepeated = s.Counters["overload_repeated"] == 1
		return err
	}}
	require.Empty(t, scenario.runOnce(1, nil).Failure)
	timeBeforeEnd = 5 * time.Second
	for seed := uint64(1); seed <= 8 && !isRepeated; seed++ { // In about one of four, the drain is long enough by itself.
		require.Empty(t, scenario.runOnce(seed, nil).Failure, "seed %d", seed)
	}
	assert.True(t, isRepeated)
}

func TestCallsOfShortRestartGoBeforeOlderBacklog(t *testing.T) {
	runScript(t, func(s *script) {
		s.appConfig.ConcurrencyLimit = 4
		s.applyLimits()
		plan := newLongPlan(workload.Behavior{Duration: 20 * time.Millisecond})
		s.commitCalls(plan, 1500)
		s.Sleep(time.Second)
		s.callee.Kill()
		endOutage := s.callee.BeginOutage()
		var ids []callkernel.CallID
		for range 100 {
			s.Sleep(30 * time.Millisecond)
			ids = append(ids, s.commitCall(plan))
		}
		endOutage()
		s.Sleep(2500 * time.Millisecond)
		for _, id := range ids {
			s.requireStateAfter(0, id, callkernel.StateDone)
		}
		_, backlogCount := s.countOpenCalls(s.caller)
		assert.Greater(t, backlogCount, 500)
	})
}

func TestMassCancelDelaysNeitherCallsNorLaterCancel(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		plan := newLongPlan(workload.Behavior{Duration: time.Minute})
		single := s.commitCall(plan)
		plan.Copies, plan.Cancel = 2999, workload.Cancel{Timing: workload.CancelAfterDelay, Delay: 5 * time.Second}
		s.startPlan(plan)
		s.Sleep(4 * time.Second)
		s.callee.CPU.Slowdown = 20
		s.Sleep(1100 * time.Millisecond)
		s.startCancel(single)
		id := s.commitCall(shortPlan)
		s.requireStateAfter(maxOverloadFreshP99, id, callkernel.StateDone)
		s.requireStateAfter(0, single, callkernel.StateCancelled)
		boundCount, _ := s.countOpenCalls(s.caller)
		assert.InDelta(t, 2000, boundCount, 999, "the mass cancel is under way")
	})
}

func TestPausedCalleeGetsProbesPerPeerAndNoResend(t *testing.T) {
	runScript(t, func(s *script) {
		s.applyLimits()
		s.callee.Process.Pause()
		s.commitCalls(shortPlan, 50)
		s.Sleep(10 * time.Second)
		s.callee.Process.Resume()
		s.Sleep(time.Second)
		assert.InDelta(t, 5, s.GetCounter("probe_sent"), 3)
		assert.Zero(t, s.GetCounter("call_resent")+s.GetCounter("status_resent"))
	})
}

func TestOneProbeRepairsManyLostCalls(t *testing.T) {
	runScript(t, func(s *script) {
		s.applyLimits()
		setOutboundFaults(s.caller, netfault.Faults{Loss: 1})
		s.commitCalls(shortPlan, 20)
		s.Sleep(50 * time.Millisecond)
		setOutboundFaults(s.caller, netfault.Faults{})
		s.Sleep(time.Second)
		boundCount, _ := s.countOpenCalls(s.caller)
		assert.Zero(t, boundCount)
		assert.EqualValues(t, 1, s.GetCounter("probe_sent"))
		assert.EqualValues(t, 20, s.GetCounter("call_resent"))
	})
}

func TestCalleeRepairsLostResultOfHeldCall(t *testing.T) {
	runScript(t, func(s *script) {
		s.appConfig.ConcurrencyLimit = 1
		s.applyLimits()
		s.commitCall(newLongPlan(workload.Behavior{Duration: 3 * time.Second}))
		id := s.commitCall(newLongPlan(workload.Behavior{}))
		heldCount := 0
		s.observeMessages(func(_, _ string, message wire.Message) {
			if reply, ok := message.(*wire.BatchProbeReply); ok {
				heldCount += len(reply.Held)
			}
		})
		s.Sleep(2900 * time.Millisecond)
		assert.Equal(t, 1, heldCount)
		setOutboundFaults(s.callee, netfault.Faults{Loss: 1})
		s.requireStateAfter(200*time.Millisecond, id, callkernel.StatePending)
		setOutboundFaults(s.callee, netfault.Faults{})
		s.requireStateAfter(2*time.Second, id, callkernel.StateDone)
	})
}
