package sim

import (
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

func TestBrokenLinkBetweenBusyNodesOfOneServiceIsNoticedSoon(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		leader := f.findPreferredMachine()
		followers := f.listOtherMachines(leader)
		f.startCallsFor(5 * time.Second)
		f.Sleep(time.Second)
		defer setLinkStates(leader, followers[0], network.LinkDown, network.LinkDown)()
		return f.waitUntilRunningOn(followers[1], 2300*time.Millisecond)
	})
}

// Neither fault delays the answers of the penalized node, so its link does not get the longest test, which takes 35 s.
func TestBrokenLinkToNodeThatHasPausedOrHasSlowDiskIsNoticedSoon(t *testing.T) {
	for _, fault := range []slowFault{newPauseFault(2*time.Second, 2*time.Second), newSlowDiskFault(200 * time.Millisecond)} {
		t.Run(fault.name, func(t *testing.T) {
			runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
				penalized := f.findPreferredMachine()
				repair := fault.inject(penalized)
				f.callAllInstancesFor(slowLeaderTimeout)
				repair()
				f.callAllInstancesFor(25 * time.Second)
				if err := checkProblem(penalized, fault.problem); err != nil {
					return err
				}
				leader := f.findRunningMachine()
				f.startCallsFor(5 * time.Second)
				defer setLinkStates(leader, penalized, network.LinkDown, network.LinkDown)()
				return f.WaitUntil(6*time.Second, func() error { return checkProblem(leader, "cannot reach "+penalized.Name) })
			})
		})
	}
}
