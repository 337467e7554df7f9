package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// limitToWireVersion5 makes each instance take the other for a peer of release b445def9.
func (s *script) limitToWireVersion5() {
	s.Network.ObserveFrame = func(_, _ string, encoded []byte) {
		frame, _ := wire.DecodeFrame(encoded) // An empty frame has no messages.
		for _, message := range frame.Messages {
			if hello, isHello := message.(*wire.Hello); isHello {
				hello.MaxVersion = wire.DecisionVersion
				require.Equal(s.t, len(encoded), copy(encoded, wire.AppendFrame(nil, frame)))
			}
		}
	}
	s.applyLimits()
}

func TestPeerOfVersion5RepairsLossesUnderOverload(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		s.limitToWireVersion5()
		s.callee.CPU.Slowdown = 40
		for _, member := range s.nodes {
			setOutboundFaults(member, netfault.Faults{Loss: 0.05})
		}
		plan := newLongPlan(workload.Behavior{Duration: 50 * time.Millisecond, ProgressReports: 1})
		plan.Copies, plan.Cancel = 9, workload.Cancel{Timing: workload.CancelAfterDelay, Delay: 40 * time.Millisecond}
		for range 20 {
			s.commitCalls(shortPlan, 100)
			s.startPlan(plan)
			s.Sleep(50 * time.Millisecond)
		}
		s.Sleep(20 * time.Second)
		boundCount, backlogCount := s.countOpenCalls(s.caller)
		assert.Zero(t, boundCount+backlogCount)
		assert.Positive(t, s.GetCounter("call_resent"))
		assert.Positive(t, s.GetCounter("status_resent"))
	})
}
