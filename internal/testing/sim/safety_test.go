package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

func TestCrashMarkerOfAnotherInstanceExcusesNoLateHook(t *testing.T) {
	runScript(t, func(s *script) {
		s.requireStateAfter(time.Minute, s.commitCall(newShortPlan(workload.Behavior{Failure: workload.FailureExit})), callkernel.StateFailed)
		require.Positive(t, s.GetCounter("suspect_marked"))
		id := s.commitCall(shortPlan)
		observedAt := s.Controller().Now().Wall
		s.Sleep(time.Second)

		history := s.history
		s.history = checker.History{{Kind: checker.KindStatus, Instance: s.caller.Name, CallID: id, State: callkernel.StateDone, Time: observedAt}}
		rows := checker.History{{Kind: checker.KindResultRow, Instance: s.caller.Name, CallID: id, Time: s.Controller().Now().Wall}}
		assert.ErrorContains(t, s.checkResultHookAtomicity(rows), "before its OnResult hook ran")
		s.history = history
	})
}
