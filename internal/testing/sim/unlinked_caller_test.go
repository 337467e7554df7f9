package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// The leader has no stream to the caller, and for some instances no link that it could probe.
func TestLeaderThatNewCallerCannotReachHandsOver(t *testing.T) {
	for index := range 6 {
		runFleetScript(t, callkernel.Service{Name: "trucks"}, 16, func(f *fleet) error {
			f.Sleep(30*time.Second + time.Duration(index)*170*time.Millisecond)
			caller := f.findActivation(f.caller.Name)
			stats, err := caller.kernel.GetStats(caller.ctx)
			unconnected := slices.DeleteFunc(slices.Clone(f.instanceNames[1:]), func(name string) bool {
				return slices.ContainsFunc(stats.Peers, func(peer callkernel.PeerStats) bool { return peer.Instance == name && peer.Connected })
			})
			defer cutLinks(f.findActivation(unconnected[index]).process.Instance, f.caller.Name)()
			return errors.Join(err, f.callInstance(unconnected[index], 2*time.Second))
		})
	}
}
