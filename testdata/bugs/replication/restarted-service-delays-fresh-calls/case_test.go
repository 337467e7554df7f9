package sim

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// TestKnownIssue restarts all nodes of a service with 100 callers after 10 s, on slow cores. The control keeps their normal speed.
func TestKnownIssue(t *testing.T) {
	const callerCount, slowdown, outageDuration, timeout = 100, 40, 10 * time.Second, 2 * time.Second
	runCallerFleetScript(t, 1217, callerCount, 1, func(f *callerFleet) error {
		var outageEnds []func()
		for _, m := range f.machines {
			if os.Getenv("CONTROL") != "1" {
				m.CPU.Slowdown = slowdown
			}
			outageEnds = append(outageEnds, m.BeginOutage())
			m.Kill()
		}
		f.Controller().Go(func() { _ = f.checkCallsFor(f.callers, outageDuration, time.Minute) }) // These calls are the backlog.
		f.Sleep(outageDuration)
		for index, m := range f.machines {
			outageEnds[index]()
			m.Start()
		}
		f.Sleep(timeout)
		if err := f.checkCallsFor(f.callers, 10*time.Second, timeout); err != nil {
			return fmt.Errorf("BUG: of the calls that began over %s after the restart, %w", timeout, err)
		}
		return nil
	})
}
