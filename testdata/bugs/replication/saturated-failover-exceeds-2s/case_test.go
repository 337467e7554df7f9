package sim

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// TestKnownIssue kills the leader of an instance with 100 callers, whose nodes have slow cores. The control keeps their normal speed.
func TestKnownIssue(t *testing.T) {
	const callerCount, slowdown, failoverTimeout = 100, 40, 2 * time.Second
	runCallerFleetScript(t, 1217, callerCount, 1, func(f *callerFleet) error {
		for _, instance := range f.Instances {
			if instance.Service == "trucks" && os.Getenv("CONTROL") != "1" {
				instance.CPU.Slowdown = slowdown
			}
		}
		if err := f.checkCallsFor(f.callers, 3*time.Second, failoverTimeout); err != nil {
			return fmt.Errorf("before the kill: %w", err)
		}
		leader := f.findRunningMachine()
		leader.Kill()
		endOutage := leader.BeginOutage()
		defer endOutage()
		if err := f.checkCallsFor(f.callers, 5*time.Second, failoverTimeout); err != nil {
			return fmt.Errorf("BUG: after the kill: %w", err)
		}
		return nil
	})
}
