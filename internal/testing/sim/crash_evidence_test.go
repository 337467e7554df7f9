package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

func (f *fleet) startHealthyLongHandler() {
	f.findPreferredMachine()
	plan := f.newPlan(soleInstance)
	plan.Method, plan.Behavior = workload.MethodLong, workload.Behavior{Duration: 40 * time.Second}
	f.startPlan(plan)
}

func (f *fleet) waitForFailoverFrom(previous *machine) error {
	return f.WaitUntil(crashStallTimeout, func() error { return f.checkFailoverFrom(previous) })
}

func (f *fleet) checkFailoverFrom(previous *machine) error {
	if running := f.findRunningMachine(); running == nil || running == previous {
		return errors.New("no other node runs the instance: " + describeReplicas(f.Instances, soleInstance))
	}
	return nil
}

func TestSpacedCrashesDuringOneHandlerDelayNoFailover(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		f.startHealthyLongHandler()
		for range 6 {
			f.Sleep(15 * time.Second)
			victim := f.findRunningMachine()
			killNode(victim)
			if err := f.waitForFailoverFrom(victim); err != nil {
				return err
			}
			victim.Start()
		}
		return nil
	})
}

func TestConnectionResetsAreNoCrashes(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		f.startHealthyLongHandler()
		for range 6 {
			f.Sleep(6 * time.Second)
			leader := f.findRunningMachine()
			leader.Host.ResetConnections()
			f.Sleep(f.Network.Latency.Typical * 2)
			var repairs []func()
			for _, follower := range f.listOtherMachines(leader) {
				follower.Host.ResetConnections()
				repairs = append(repairs, setLinkStates(leader, follower, network.LinkDown, network.LinkDown))
			}
			if err := f.waitForFailoverFrom(leader); err != nil {
				return err
			}
			for _, repair := range repairs {
				repair()
			}
		}
		assert.Zero(t, f.GetCounter("suspect_marked"))
		return nil
	})
}

func TestResetsOfSuccessiveLeadersAreNoCrashes(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		f.startHealthyLongHandler()
		f.Sleep(6 * time.Second)
		var repairs []func()
		repairLinks := func() {
			for _, repair := range repairs {
				repair()
			}
			repairs = nil
		}
		for range 9 {
			leader := f.findRunningMachine()
			repairLinks() // The leader is cut off before it can hear its predecessor.
			leader.Host.ResetConnections()
			for _, follower := range f.listOtherMachines(leader) {
				follower.Host.ResetConnections()
				repairs = append(repairs, setLinkStates(leader, follower, network.LinkDiscarding, network.LinkDiscarding))
			}
			// The majority needs the link that has just been repaired, whose discarded handshake has to be repeated.
			if err := f.WaitUntil(5*time.Second, func() error { return f.checkFailoverFrom(leader) }); err != nil {
				return err
			}
		}
		repairLinks()
		assert.Zero(t, f.GetCounter("suspect_marked"))
		f.Sleep(15 * time.Second)
		victim := f.findRunningMachine()
		killNode(victim)
		defer victim.Start()
		return f.waitForFailoverFrom(victim)
	})
}
