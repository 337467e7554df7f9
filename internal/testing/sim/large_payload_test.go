package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	largePayloadBytes = 3 << 19
	largeSyncDuration = 40 * time.Millisecond
)

func newLargePlan(requestBytes, responseBytes int) workload.Plan {
	plan := newShortPlan(workload.Behavior{ResponseBytes: responseBytes})
	plan.RequestBytes = requestBytes
	return plan
}

func TestResultThatWaitedForLargeCommitIsSentBeforeItsPayload(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitCall(shortPlan)
		s.Sleep(time.Second)
		s.callee.Disk.SyncLatency.Typical = largeSyncDuration
		var areLarge []bool
		s.observeMessages(func(_, _ string, message wire.Message) {
			if status, ok := message.(*wire.Status); ok && status.State.IsFinal() {
				areLarge = append(areLarge, len(status.Response) > largePayloadBytes/2)
			}
		})
		s.commitCall(newLargePlan(0, largePayloadBytes))
		s.Sleep(largeSyncDuration / 8)
		s.commitCall(shortPlan)
		s.Sleep(time.Second)
		assert.Equal(t, []bool{false, true}, areLarge)
	})
}

func TestSmallResultOvertakesQueuedLargeFrame(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitCall(shortPlan)
		s.Sleep(time.Second)
		setOutboundFaults(s.callee, netfault.Faults{Delay: largeSyncDuration})
		var finishTimes [2]time.Duration
		for index, plan := range []workload.Plan{newLargePlan(0, largePayloadBytes), shortPlan} {
			id, process := s.commitCall(plan), s.caller.Process
			process.Go(func() {
				for _, err := range process.Kernel.WatchStatus(process.Context(), id) {
					assert.NoError(t, err)
					finishTimes[index] = s.Elapsed()
				}
			})
			s.Sleep(largeSyncDuration / 4)
		}
		// Both results arrive during this commit.
		s.caller.Disk.SyncLatency.Typical = 4 * largeSyncDuration
		s.commitCall(shortPlan)
		s.Sleep(3 * time.Second)
		setOutboundFaults(s.callee, netfault.Faults{})
		assert.Greater(t, finishTimes[0]-finishTimes[1], largeSyncDuration, "the large result has a later commit")
	})
}

func TestLargeAndSmallCallsFinishUnderFaults(t *testing.T) {
	runScript(t, func(s *script) {
		for _, member := range s.nodes {
			setOutboundFaults(member, netfault.Faults{Delay: time.Millisecond, Loss: 0.05})
		}
		for range 4 {
			for range 4 {
				s.startPlan(newLargePlan(largePayloadBytes, largePayloadBytes))
				for range 5 {
					s.startPlan(shortPlan)
					s.Sleep(time.Duration(s.Random().Int64N(int64(2 * time.Millisecond))))
				}
			}
			killed := s.nodes[s.Random().IntN(len(s.nodes))]
			killed.Kill()
			killed.Start()
			s.waitUntilServing()
		}
		for _, member := range s.nodes {
			setOutboundFaults(member, netfault.Faults{})
		}
	})
}
