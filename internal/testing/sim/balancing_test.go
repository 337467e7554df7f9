package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func TestInstanceLeavesBusyHostAndReturns(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		others := f.listOtherMachines(preferred)
		preferred.IdleShare, preferred.InstanceCores, others[0].IdleShare, others[1].IdleShare = 0.05, 0.1, 0.3, 0.5
		if err := errors.Join(f.checkServiceFor(10*time.Second, time.Second, 0), f.checkServiceFor(45*time.Second, time.Second, 1),
			f.waitUntilRunningOn(others[1], 0)); err != nil {
			return err
		}
		preferred.IdleShare, others[1].IdleShare, others[1].InstanceCores = 0.15, 0.4, 0.1
		if err := f.checkServiceFor(4*time.Minute, time.Second, 0); err != nil {
			return err
		}
		preferred.IdleShare = 0.9
		return errors.Join(f.checkServiceFor(30*time.Second, time.Second, 0), f.checkServiceFor(3*time.Minute, time.Second, 1),
			f.waitUntilRunningOn(preferred, 0))
	})
}

func TestInstanceReturnsToBusyHostWhenItsDelegateFails(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		others := f.listOtherMachines(preferred)
		preferred.IdleShare, others[0].IdleShare = 0, 0
		if err := errors.Join(f.checkServiceFor(55*time.Second, time.Second, 1), f.waitUntilRunningOn(others[1], 0)); err != nil {
			return err
		}
		endOutage := others[1].BeginOutage()
		others[1].Kill()
		err := errors.Join(f.checkServiceFor(time.Minute, time.Second, 2), f.waitUntilRunningOn(preferred, 0))
		preferred.IdleShare = 0.9
		endOutage()
		return err
	})
}

// Each of twelve instances would leave its saturated host for the same node, which has the capacity for two.
func TestIdleNodeAcceptsOneInstanceAtATime(t *testing.T) {
	const instanceCores = 0.2
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 18}, 3, func(f *fleet) error {
		f.Sleep(5 * time.Second)
		idle := f.machines[0]
		for _, m := range f.listOtherMachines(idle) {
			m.IdleShare, m.InstanceCores = 0, 6*instanceCores
		}
		startCount, takeoverCount := idle.Process.Node.GetStats().Takeovers, uint64(0)
		for range 120 {
			takeoverCount = idle.Process.Node.GetStats().Takeovers - startCount
			idle.IdleShare = max(0.55-instanceCores*float64(takeoverCount), 0)
			f.startCallsFor(time.Second)
		}
		if takeoverCount != 2 {
			return fmt.Errorf("the idle node took %d instances over, expected 2", takeoverCount)
		}
		return nil
	})
}
