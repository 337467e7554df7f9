package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestFailoverSeedsPassAndRepeat(t *testing.T) {
	seedCount := uint64(12)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		result := failoverScenario.RunSeed(seed, nil)
		require.Empty(t, result.Failure)
		require.Equal(t, result, failoverScenario.RunSeed(seed, nil))
	}
}

// runFleetScript runs script on a started fleet, and then requires that to settle.
func runFleetScript(t *testing.T, trucks callkernel.Service, nodeCount int, script func(*fleet) error) {
	t.Helper()
	scenario := Scenario{Name: t.Name(), run: func(s *simulation) error {
		f, err := newFleet(s, trucks, nodeCount)
		if err == nil {
			err = f.startFleet()
		}
		if err == nil {
			err = script(f)
		}
		if err != nil {
			return err
		}
		return f.waitUntilSettled(f.checkIdle)
	}}
	require.Empty(t, scenario.runOnce(1, nil).Failure)
}

func TestReplicasThatHaveLeftDNSFindEachOtherAfterRestart(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 1, DNS: "trucks:7000"}, 3, func(f *fleet) error {
		f.machines[1].isInDNS, f.machines[2].isInDNS = false, false
		for _, m := range f.machines {
			m.Kill()
		}
		return nil
	})
}

func TestLargeListedServiceFailsOverAndForwardsRequests(t *testing.T) {
	const nodeCount = 40
	runFleetScript(t, callkernel.Service{Name: "trucks"}, nodeCount, func(f *fleet) error {
		defer f.machines[7].BeginOutage()()
		f.machines[7].Kill()
		if err := f.callInstance(f.machines[7].Name, time.Second); err != nil {
			return err
		}
		process := f.machines[0].Process
		for key := range 5 {
			if err := f.submitBooking(process.Context(), process.Node, key); err != nil {
				return err
			}
		}
		return nil
	})
}
