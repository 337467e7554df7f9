package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

func TestBurstOfResultsDelaysNoShortCall(t *testing.T) {
	const callCount, sleepDuration = 3000, 20 * time.Second
	for name, maxResidentCalls := range map[string]int{"resident": callCount, "evicted": 10} {
		t.Run(name, func(t *testing.T) {
			runScriptSeed(t, 1, func(s *script) {
				s.limits.MaxParkedAttempts = maxResidentCalls
				s.applyLimits()
				s.commitCalls(newLongPlan(workload.Behavior{Sleep: sleepDuration}), callCount)
				s.Sleep(sleepDuration - time.Second)
				s.caller.CPU.Slowdown = 400 // It then needs 2 ms for a result.
				s.Sleep(4 * time.Second)
				for range 3 {
					s.requireStateAfter(time.Second, s.commitCall(shortPlan), callkernel.StateDone)
				}
				boundCount, _ := s.countOpenCalls(s.caller)
				require.Positive(t, boundCount, "the burst must outlast the short calls")
				s.caller.CPU.Slowdown = 0
			})
		})
	}
}
