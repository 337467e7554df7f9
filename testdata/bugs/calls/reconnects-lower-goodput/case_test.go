package sim

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestKnownIssue measures an overloaded callee in the seconds after its restart, which the scenario overload leaves out.
// The control omits the restart.
func TestKnownIssue(t *testing.T) {
	scenario := Scenario{Name: t.Name(), run: func(s *simulation) error {
		r := &overloadRun{simulation: s, overloadShape: overloadShape{senderCount: 200, slowdown: 40}, overloadVariant: overloadVariants[0]}
		if err := r.startCluster(); err != nil {
			return err
		}
		r.monitor = newOverloadMonitor(s, r.callee.Name, r.getCapacity())
		r.offerLoad(baseLoadPercent, r.newDeadline(overloadRampDuration), r.startUnobservedCall)
		r.offerLoad(baseLoadPercent, r.monitor.hasSettled, r.startUnobservedCall)
		r.offerLoad(r.loadPercent, r.newDeadline(overloadDuration/2), r.startUnobservedCall)
		if os.Getenv("CONTROL") != "1" {
			r.callee.Kill()
			r.Controller().AfterFunc(overloadKillDuration, r.callee.BeginOutage())
		}
		restartedAt := r.Elapsed() + overloadKillDuration
		r.offerLoad(r.loadPercent, r.newDeadline(overloadDuration/2), r.startUnobservedCall)
		if percent := r.monitor.getWorstPercent(restartedAt, r.Elapsed()); percent < minGoodputPercent {
			return fmt.Errorf("BUG: the goodput of the worst %d s is %d%% of the capacity, expected at least %d%%", goodputWindow, percent, minGoodputPercent)
		}
		return nil
	}}
	require.Empty(t, scenario.runOnce(1213, nil).Failure)
}
