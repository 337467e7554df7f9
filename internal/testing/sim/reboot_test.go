package sim

import (
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// The reboot leaves no restart proof, so the node would wait for the lost one unless Shutdown had it demoted.
func TestPlannedRebootSoonAfterLossOfNodeNeedsNoOperator(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 1}, 3, func(f *fleet) error {
		lost, rebooted := f.machines[0], f.machines[1]
		lost.Host.IsPoweredOff = true
		lost.Kill()
		defer lost.BeginOutage()()
		f.Sleep(2 * time.Second)
		rebooted.Stop()
		f.Sleep(10 * time.Second)
		rebooted.Disk.LosePower()
		rebooted.Start()
		return f.callInstance("trucks.0", 5*time.Second)
	})
}
