package sim

import (
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

func TestCallsFinishAfterResetAtLongRoundTrip(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 1}, 3, func(f *fleet) error {
		const latency = 1100 * time.Millisecond
		previous := f.Network.Latency
		defer func() { f.Network.Latency = previous }()
		f.Network.Latency = world.Latency{Typical: latency}
		f.Sleep(30 * time.Second)
		for _, m := range f.machines {
			m.Host.ResetConnections()
		}
		for range 3 {
			if err := f.callInstance("trucks.0", 100*latency); err != nil {
				return err
			}
		}
		return nil
	})
}
