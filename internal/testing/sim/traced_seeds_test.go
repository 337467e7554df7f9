package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

func TestSuccessorThatFirstMeetsDrainedInstanceGetsItsShards(t *testing.T) {
	for seed := range uint64(8) {
		runScriptSeed(t, seed, func(s *script) {
			require.NoError(t, s.callee.drainKernel())
			s.callee.isLeaving = true
			setOutboundFaults(s.callee, netfault.Faults{Loss: 0.5})
			successor := s.addNode("payments")
			s.rollOutDirectory(callkernel.AssignShards(append(s.Directory(), successor.Entry)...), time.Millisecond)
			successor.Start()
			for isConnected := false; !isConnected; s.Sleep(time.Millisecond) {
				stats, _ := successor.GetStats() // It may not have started.
				for _, peer := range stats.Peers {
					isConnected = isConnected || peer.Instance == s.callee.Name && peer.Connected
				}
			}
			setOutboundFaults(s.callee, netfault.Faults{Loss: 1})
			s.removeNode(s.callee)
			s.Sleep(time.Minute)
			stats, err := successor.GetStats()
			require.NoError(t, err)
			assert.Equal(t, "0-1023", stats.OwnedShards, "seed %d", seed)
		})
	}
}

func TestKeyOfOpenCallIsNotRenewedAtEachShortRetention(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		s.limits.Retention, s.limits.IdempotencyKeyRetention = 10*time.Millisecond, 10*time.Millisecond
		s.caller.Restart()
		s.Sleep(time.Minute)
		plan := newLongPlan(workload.Behavior{Duration: 20 * time.Second})
		plan.Resubmissions = 1
		s.requireStateAfter(5*time.Second, s.commitCall(plan), callkernel.StateRunning)
		pointCount := 0
		s.ReachPoint = func(instance *cluster.Instance, point cluster.Point) {
			if instance == s.caller.Instance && point == "after_commit" {
				pointCount++
			}
		}
		s.Sleep(10 * time.Second)
		s.ReachPoint = nil
		assert.Positive(t, pointCount)
		assert.Less(t, pointCount, 100, "commits of the caller in 10 seconds")
	})
}
