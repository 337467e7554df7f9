package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

// A tenth of a core is plenty for five calls a second.
func TestNodeOnBusyHostKeepsInstanceThatKeepsUp(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		preferred.IdleShare = 0
		for _, m := range f.listOtherMachines(preferred) {
			m.IdleShare = 0
		}
		f.callAllInstancesFor(10 * time.Second)
		preferred.ProbeWait = 500 * time.Millisecond
		defer newSlowLinkFault(20 * time.Millisecond).inject(preferred)()
		if err := errors.Join(f.checkServiceFor(30*time.Second, time.Second, 0), checkProblem(preferred, "not much slower")); err != nil {
			return err
		}
		defer f.delayWriter(200 * time.Millisecond)()
		f.callAllInstancesFor(5 * time.Second)
		if preferred.ProbeWait = 0; f.findRunningMachine() == preferred {
			return errors.New("the instance has stayed, although its calls wait")
		}
		return nil
	})
}

// delayWriter keeps the writer of the present kernel of soleInstance busy with transactions of the given duration.
func (f *fleet) delayWriter(duration time.Duration) (stop func()) {
	running, isStopped := f.findActivation(soleInstance), false
	running.process.Go(func() {
		for err := error(nil); err == nil && !isStopped; {
			err = running.kernel.Update(running.ctx, func(context.Context, *callkernel.Tx) error {
				return f.SleepContext(running.process.Context(), duration)
			})
		}
	})
	return func() { isStopped = true }
}

func TestInstanceReturnsToStarvedNodeOnlyOnceItsHostHasIdleTime(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		f.callAllInstancesFor(time.Second)
		repair := newSlowCPUFault(600).inject(preferred)
		f.callAllInstancesFor(slowLeaderTimeout)
		repair()
		preferred.IdleShare, preferred.TickDelay = 0.1, 10*time.Millisecond
		if err := errors.Join(f.checkServiceFor(2*time.Minute, time.Second, 0), checkProblem(preferred, "until its host has idle")); err != nil {
			return err
		}
		preferred.IdleShare = 0.5
		f.callAllInstancesFor(130 * time.Second)
		return f.waitUntilRunningOn(preferred, 0)
	})
}

func TestStarvedNodeShowsNoCountdownWhileItsHostIsBusyOnAndOff(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		f.callAllInstancesFor(time.Second)
		repair := newSlowCPUFault(600).inject(preferred)
		f.callAllInstancesFor(slowLeaderTimeout)
		repair()
		preferred.IdleShare, preferred.TickDelay = 0.1, 10*time.Millisecond
		f.callAllInstancesFor(time.Minute)
		for second := range 30 {
			if preferred.IdleShare = 0; second%12 < 6 {
				preferred.IdleShare = 0.5
			}
			f.callAllInstancesFor(time.Second)
			if err := checkProblem(preferred, "until its host has idle CPU time"); err != nil {
				return err
			}
		}
		return nil
	})
}

// Three nodes that share no group stand for those of one host, which becomes idle for all of them at once.
func TestStarvedNodesReturnOneAfterAnother(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks"}, 15, func(f *fleet) error {
		f.callAllInstancesFor(time.Second)
		var starved []*machine
		isNeighbor := map[string]bool{}
		for _, m := range f.machines {
			if isNeighbor[m.Name] || len(starved) == 3 {
				continue
			}
			for _, replica := range m.Process.Node.GetStats().Replicas {
				for _, member := range replica.Members {
					isNeighbor[member.Node] = true
				}
			}
			starved, m.ProbeWait, m.TickDelay, m.IdleShare = append(starved, m), 2*time.Second, 30*time.Millisecond, 0
		}
		f.callAllInstancesFor(20 * time.Second)
		for _, m := range starved {
			m.ProbeWait, m.TickDelay = 0, 10*time.Millisecond
		}
		f.callAllInstancesFor(50 * time.Second)
		var holds []time.Duration
		for _, m := range starved {
			holds = append(holds, m.Process.Node.GetStats().Health.AvoidedFor)
		}
		if len(holds) < 2 || slices.Min(holds) == 0 || slices.Max(holds)-slices.Min(holds) < 2*time.Second {
			return fmt.Errorf("the nodes would return after %v of idle time, expected distinct delays", holds)
		}
		return nil
	})
}

func TestInstanceThatIsBehindLeavesBusyHostSoon(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		preferred.IdleShare, preferred.InstanceCores = 0, 0.1
		defer f.delayWriter(time.Second)()
		f.callAllInstancesFor(30 * time.Second)
		if f.findRunningMachine() == preferred {
			return errors.New("the instance has stayed on its busy host")
		}
		return nil
	})
}

// Late ticks give every node the highest timeout factor. A starved peer is as unresponsive as one behind a broken link.
func TestUnresponsivenessBetweenCongestedNodesMovesNothingUnlessItLasts(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		leader := f.findPreferredMachine()
		followers := f.listOtherMachines(leader)
		for _, m := range f.machines {
			m.TickDelay = 20 * time.Millisecond
		}
		f.callAllInstancesFor(20 * time.Second)
		defer setLinkStates(leader, followers[0], network.LinkDown, network.LinkDown)()
		if err := f.checkServiceFor(60*time.Second, time.Second, 0); err != nil {
			return err
		}
		f.callAllInstancesFor(40 * time.Second)
		return f.waitUntilRunningOn(followers[1], 0)
	})
}

func TestSlightlyLateTicksCauseFewCPUProbes(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		f.findPreferredMachine().TickDelay = 10 * time.Millisecond
		f.callAllInstancesFor(100 * time.Second)
		if count := f.Counters["cpu_probe"]; count != 1 {
			return fmt.Errorf("the nodes made %d probes, expected 1", count)
		}
		return nil
	})
}

// Every probe waits, as on hosts without idle time, but only one node has a reason for one.
func TestCPUProbesDoNotSpreadThroughBusyService(t *testing.T) {
	const nodeCount, maxProbeCount = 20, 15
	runFleetScript(t, callkernel.Service{Name: "trucks"}, nodeCount, func(f *fleet) error {
		for _, m := range f.machines {
			m.ProbeWait = 300 * time.Millisecond
		}
		f.machines[0].TickDelay = 10 * time.Millisecond
		f.callAllInstancesFor(40 * time.Second)
		if count := f.Counters["cpu_probe"]; count > maxProbeCount {
			return fmt.Errorf("the nodes made %d probes, expected at most %d", count, maxProbeCount)
		}
		return nil
	})
}

// A full link delays some connections of the slow node for seconds.
func TestSuccessorOfSlowNodeDoesNotTakeItsUnresponsivenessForBrokenLink(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		slow := f.findPreferredMachine()
		defer newSlowLinkFault(200 * time.Millisecond).inject(slow)()
		f.callAllInstancesFor(slowLeaderTimeout)
		defer setLinkStates(f.findRunningMachine(), slow, network.LinkDown, network.LinkDown)()
		return f.checkServiceFor(10*time.Second, time.Second, 0)
	})
}
