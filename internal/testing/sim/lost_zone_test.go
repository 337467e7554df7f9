package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

// The nodes of one of three zones stop at once, and close no connection.
func TestEveryInstanceServesWithinThreeSecondsOfLostZone(t *testing.T) {
	const zones, timeout = "abcabcabc", 3 * time.Second
	for seed := range uint64(2) {
		assert.Empty(t, runOperatorScript(seed, callkernel.Service{Name: "trucks", Instances: 18, Keyed: true}, len(zones), func(o *orchestrator) error {
			o.changeNodeList(func() {
				for index, m := range o.machines {
					m.Zone = zones[index : index+1]
				}
			})
			o.Sleep(time.Minute)
			o.callAllInstancesFor(5 * time.Second)
			for _, m := range o.machines {
				if m.CPU.Slowdown = 5; m.Zone == "c" { // Each has a fifth of a core.
					m.Process.Pause()
					defer m.Process.Resume()
				}
			}
			start := o.Elapsed()
			unserved := slices.Clone(o.instanceNames[1:])
			caller := o.findActivation(o.caller.Name)
			for _, name := range o.instanceNames[1:] {
				caller.process.Go(func() {
					if caller.app.Perform(caller.ctx, o.newPlan(name)).State == callkernel.StateDone {
						unserved = slices.DeleteFunc(unserved, func(other string) bool { return other == name })
					}
				})
			}
			if o.Sleep(timeout); len(unserved) > 0 {
				return fmt.Errorf("%v have not served their calls after %s", unserved, o.Elapsed()-start)
			}
			return nil
		}))
	}
}

// Late ticks raise the election timeout to 5 s. That protects a leader whose process is starved, but not one whose host is gone.
func TestCongestedFollowersWaitOnlyForLeaderWhoseHostAcknowledgesPackets(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		leader := f.findPreferredMachine()
		for _, m := range f.machines {
			m.TickDelay = 20 * time.Millisecond
		}
		f.callAllInstancesFor(15 * time.Second)
		leader.Process.Pause()
		f.callAllInstancesFor(3 * time.Second)
		leader.Process.Resume()
		if f.callAllInstancesFor(20 * time.Second); f.findRunningMachine() != leader {
			return errors.New("a pause of 3 s has deposed the congested leader")
		}
		for _, other := range append(f.listOtherMachines(leader), f.caller) {
			defer setLinkStates(leader, other, network.LinkDown, network.LinkDown)()
		}
		return f.callInstance(soleInstance, 2*time.Second)
	})
}
