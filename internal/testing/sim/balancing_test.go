package sim

import (
	"errors"
	"testing"
	"time"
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
