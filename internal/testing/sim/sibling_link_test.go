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
