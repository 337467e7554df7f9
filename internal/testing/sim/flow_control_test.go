package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

func (s *script) commitCalls(plan workload.Plan, count int) {
	plan.Copies = count - 1
	s.commitCall(plan)
}

// applyLimits restarts the instances with the current limits and concurrency, and connects them.
func (s *script) applyLimits() {
	for _, member := range s.nodes {
		member.Restart()
	}
	s.waitUntilServing()
	s.requireStateAfter(5*time.Second, s.commitCall(shortPlan), callkernel.StateDone)
}

func (s *script) countOpenCalls(caller *node) (boundCount, backlogCount int) {
	stats, err := caller.GetStats()
	require.NoError(s.t, err)
	for _, method := range stats.Methods {
		boundCount, backlogCount = boundCount+method.BoundCalls, backlogCount+method.BacklogCalls
	}
	return boundCount, backlogCount
}

func TestSaturatedMethodKeepsBacklogUnboundAndBlocksNoOther(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		s.appConfig.ConcurrencyLimit = 2
		s.applyLimits()
		s.commitCalls(newLongPlan(workload.Behavior{Duration: time.Second}), 500)
		s.Sleep(3 * time.Second)
		_, backlogCount := s.countOpenCalls(s.caller)
		assert.Greater(t, backlogCount, 350)
		s.requireStateAfter(20*time.Millisecond, s.commitCall(shortPlan), callkernel.StateDone)
	})
}

func TestBacklogKeepsItsShareWhileFreshCallsOverloadTheCallee(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		s.appConfig.ConcurrencyLimit = 1
		s.applyLimits()
		plan := newLongPlan(workload.Behavior{Duration: 50 * time.Millisecond})
		s.commitCalls(plan, 100)
		last := s.commitCall(plan)
		for range 500 {
			s.commitCall(plan)
			s.Sleep(20 * time.Millisecond)
		}
		s.requireStateAfter(0, last, callkernel.StateDone)
	})
}

func TestCallMadeJustBeforeReconnectOvertakesBacklog(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		s.appConfig.ConcurrencyLimit = 1
		s.applyLimits()
		plan := newLongPlan(workload.Behavior{Duration: 20 * time.Millisecond})
		s.commitCalls(plan, 600)
		s.Sleep(5 * time.Second)
		s.caller.Host.ResetConnections()
		s.Sleep(time.Millisecond)
		backloggedCount := s.GetCounter("call_backlogged")
		s.requireStateAfter(200*time.Millisecond, s.commitCall(plan), callkernel.StateDone)
		assert.Equal(t, backloggedCount+1, s.GetCounter("call_backlogged"))
	})
}

func TestCalleeThatCannotCommitIsNotSentTheWholeBacklog(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		s.limits.WindowCalls = 32
		s.applyLimits()
		s.callee.Disk.FreeBytes = disk.NoOverwrites
		s.commitCalls(shortPlan, 300)
		s.Sleep(10 * time.Second)
		boundCount, _ := s.countOpenCalls(s.caller)
		assert.Less(t, boundCount, 2*s.limits.WindowCalls)
		s.callee.Disk.FreeBytes = disk.Unlimited
	})
}

// Each request takes most of the callee's byte budget, so only one turn can be open.
func TestTurnOfUnreachableCallerHoldsByteBudgetUntilItExpires(t *testing.T) {
	runScript(t, func(s *script) {
		s.limits.WindowBytes = 16 << 10
		other := s.addPeer("booking")
		s.applyLimits()
		plan := shortPlan
		plan.RequestBytes = 48 << 10
		s.caller.MessageFaults.SetPartitioned(netfault.AllPeers, netfault.Inbound, true)
		defer s.caller.MessageFaults.SetPartitioned(netfault.AllPeers, netfault.Inbound, false)
		s.commitCall(plan)

		s.caller = other
		id := s.commitCall(plan)
		assert.Empty(t, s.requireStateAfter(300*time.Millisecond, id, callkernel.StatePending).Instance)
		s.requireStateAfter(500*time.Millisecond, id, callkernel.StateDone)
	})
}

func TestBacklogDrainsOverDistantLossyLink(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		for _, member := range s.nodes {
			setOutboundFaults(member, netfault.Faults{Delay: 30 * time.Millisecond, Loss: 0.02})
		}
		s.commitCalls(shortPlan, 5000)
		s.Sleep(3 * time.Second)
		_, backlogCount := s.countOpenCalls(s.caller)
		assert.Zero(t, backlogCount, "turns of 64 calls would take 5 seconds")
	})
}

func TestBusyCallerLeasesWindowInsteadOfUsingBacklog(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		commitBursts := func() (backloggedCount uint64) {
			for range 10 {
				s.commitCalls(shortPlan, 200)
				s.Sleep(50 * time.Millisecond)
			}
			return s.GetCounter("call_backlogged")
		}
		afterRampUp := commitBursts()
		assert.Positive(t, afterRampUp)
		assert.Equal(t, afterRampUp, commitBursts())
	})
}

// A bound call never moves, so it would wait for a slot at one callee while another is idle.
func TestDelayedStartReportDoesNotMakeCalleeLookSlow(t *testing.T) {
	runScript(t, func(s *script) {
		other := s.addPeer("payments")
		plan, callCounts := newLongPlan(workload.Behavior{Duration: time.Minute}), map[string]int{}
		ids := []callkernel.CallID{s.commitCall(plan)}
		s.Sleep(time.Second)
		for range 5 {
			ids = append(ids, s.commitCall(plan))
		}
		for _, id := range ids {
			callCounts[s.requireStateAfter(time.Second, id, callkernel.StateRunning).Instance]++
		}
		require.InDelta(t, callCounts[s.callee.Name], callCounts[other.Name], 2)
	})
}

func TestBacklogResumesAfterUnresponsivenessBesideAcknowledgedLongCall(t *testing.T) {
	runScript(t, func(s *script) {
		s.limits.WitnessInterval = time.Hour // A report would end the unresponsiveness.
		s.applyLimits()
		s.requireStateAfter(time.Minute, s.commitCall(newLongPlan(workload.Behavior{Duration: 10 * time.Minute})), callkernel.StateRunning)
		s.caller.MessageFaults.SetPartitioned(netfault.AllPeers, netfault.Outbound, true)
		plan := shortPlan
		plan.RequestBytes = s.limits.WindowBytes / 8 // More than the standing credit, so the call stays unbound.
		id := s.commitCall(plan)
		s.Sleep(5 * time.Second)
		s.caller.MessageFaults.SetPartitioned(netfault.AllPeers, netfault.Outbound, false)
		s.requireStateAfter(5*time.Second, id, callkernel.StateDone)
	})
}

func TestUnkeyedCallLeavesSubsetThatGrantsNoTurn(t *testing.T) {
	runScript(t, func(s *script) {
		s.limits.SubsetSize = 1
		callees := []*node{s.callee, s.addPeer(s.callee.Service)}
		s.applyLimits()
		plan := shortPlan
		plan.RequestBytes = s.limits.WindowBytes / 8 // More than the standing credit, so the call needs a turn.
		for _, callee := range callees {
			s.Sleep(time.Minute)
			callee.Disk.FreeBytes = disk.NoOverwrites // It cannot store the caller's new epoch.
			s.caller.Restart()
			s.waitUntilServing()
			s.requireStateAfter(time.Minute, s.commitCall(plan), callkernel.StateDone)
			callee.Disk.FreeBytes = disk.Unlimited
		}
	})
}
