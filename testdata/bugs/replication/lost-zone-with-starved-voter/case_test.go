package sim

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

// TestKnownIssue cuts off the leader of an instance with 100 callers, one of whose followers has long been starved. Every later commit
// needs that follower. The control keeps its normal speed.
func TestKnownIssue(t *testing.T) {
	const callerCount, slowdown, timeout = 100, 600, 3 * time.Second
	runCallerFleetScript(t, 1217, callerCount, 1, func(f *callerFleet) error {
		leader := f.findRunningMachine()
		followers := f.listOtherMachines(leader)
		if os.Getenv("CONTROL") != "1" {
			defer newSlowCPUFault(slowdown).inject(followers[0])()
		}
		if err := f.checkCallsFor(f.callers, 10*time.Second, timeout); err != nil {
			return fmt.Errorf("before the partition: %w", err)
		}
		for _, other := range append(followers, f.callers...) {
			defer setLinkStates(leader, other, network.LinkDown, network.LinkDown)()
		}
		if err := f.checkCallsFor(f.callers, 5*time.Second, timeout); err != nil {
			return fmt.Errorf("BUG: after the partition: %w", err)
		}
		return nil
	})
}
