package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/envelope"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// limitToWireVersion2 makes each instance take the other for a peer of version 2, and fails for a delivery
// message or an envelope of a later version.
func (s *script) limitToWireVersion2() {
	s.Network.ObserveFrame = func(_, _ string, encoded []byte) {
		frame, _ := wire.DecodeFrame(encoded) // An empty frame has no messages.
		for _, message := range frame.Messages {
			switch message := message.(type) {
			case *wire.Hello:
				message.MaxVersion = 2
				require.Equal(s.t, len(encoded), copy(encoded, wire.AppendFrame(nil, frame)))
			case *wire.Call:
				assert.Equal(s.t, message.Request, envelope.Open(message.Request).Body)
			case *wire.Status:
				assert.Equal(s.t, message.Response, envelope.Open(message.Response).Body)
			case *wire.BatchProbe, *wire.BatchProbeReply, *wire.Throttle, *wire.ClockQuery, *wire.ClockReport:
				s.t.Errorf("a peer of version 2 was sent a %T", message)
			case *wire.LeaseRequest:
				assert.Zero(s.t, message.Calls)
			case *wire.Demand:
				assert.False(s.t, message.HasSpareCredit)
			}
		}
	}
	s.applyLimits()
}

func TestPeerOfVersion2RepairsLossesUnderOverload(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		s.limitToWireVersion2()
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
