package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

func withTimeout(plan workload.Plan, timeout time.Duration) workload.Plan {
	plan.Timeout = timeout
	return plan
}

func TestCallThatArrivesAfterItsDeadlineDoesNotStart(t *testing.T) {
	for name, prepare := range map[string]func(s *script){
		"first call of a connection": func(*script) {},
		"idle connection":            func(s *script) { s.Sleep(10 * time.Minute) },
		"callee's clock behind":      func(s *script) { s.callee.Clock.SetOffset(-time.Hour) },
		"restarted callee": func(s *script) {
			s.callee.Restart()
			s.Sleep(10 * time.Second)
			s.requireStateAfter(5*time.Second, s.commitCall(shortPlan), callkernel.StateDone)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.requireStateAfter(time.Second, s.commitCall(shortPlan), callkernel.StateDone)
				prepare(s)
				setOutboundFaults(s.caller, netfault.Faults{Delay: 1500 * time.Millisecond})
				late := []callkernel.CallID{
					s.commitCall(withTimeout(shortPlan, 300*time.Millisecond)),
					s.commitCall(withTimeout(newLongPlan(workload.Behavior{}), 300*time.Millisecond)),
				}
				timely := s.commitCall(withTimeout(shortPlan, 1700*time.Millisecond))
				s.requireStateAfter(5*time.Second, timely, callkernel.StateDone)
				for _, id := range late {
					assert.Zero(t, s.requireStateAfter(0, id, callkernel.StateCancelled).Attempt)
				}
				s.caller.MessageFaults.Heal()
			})
		})
	}
}

func TestDeadlineIsNotEarlyAfterSlowClockQueryOrClockStep(t *testing.T) {
	runScript(t, func(s *script) {
		plan := withTimeout(newLongPlan(workload.Behavior{Duration: 200 * time.Millisecond}), 300*time.Millisecond)
		s.requireStateAfter(2*time.Second, s.commitCall(plan), callkernel.StateDone)
		setOutboundFaults(s.callee, netfault.Faults{Delay: 3 * time.Second})
		s.requireStateAfter(10*time.Second, s.commitCall(plan), callkernel.StateDone)
		s.callee.MessageFaults.Heal()
		for _, offset := range []time.Duration{time.Hour, -time.Hour} {
			s.caller.Clock.SetOffset(offset)
			s.callee.Clock.SetOffset(-offset)
			s.requireStateAfter(2*time.Second, s.commitCall(plan), callkernel.StateDone)
		}
	})
}
