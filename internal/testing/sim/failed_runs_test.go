package sim

import (
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// A release without the handler stores the expired run as a failed run that awaits OnAbort. The next release shows that the
// handler is short and has no such hook. checkGarbageCollected finds the row if it still awaits the hook.
func TestFailedRunExpiresAfterItsHandlerTurnsOutShort(t *testing.T) {
	runScript(t, func(s *script) {
		plan := newShortPlan(workload.Behavior{Failure: workload.FailureTransient})
		plan.Timeout = 20 * time.Second
		id := s.commitCall(plan)
		s.requireStateAfter(time.Second, id, callkernel.StateRunning)
		s.callee.deployRelease(false)
		s.requireStateAfter(time.Minute, id, callkernel.StateCancelled)
		s.callee.deployRelease(true)
		s.Sleep(2 * time.Minute)
	})
}
