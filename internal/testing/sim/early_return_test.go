package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

// Congestion delays a return by 30 s, unless the node that has both instances cannot keep up with them.
func TestInstanceReturnsEarlyFromNodeThatIsBehind(t *testing.T) {
	for _, isBehind := range []bool{false, true} {
		runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 3, Keyed: true}, 3, func(f *fleet) error {
			for _, m := range f.machines {
				m.TickDelay = 20 * time.Millisecond
			}
			f.callAllInstancesFor(15 * time.Second)
			preferred := f.findRunningMachine()
			endOutage := preferred.BeginOutage()
			preferred.Kill()
			f.callAllInstancesFor(time.Second)
			endOutage()
			if isBehind {
				defer f.delayWriter(time.Second)()
			}
			f.callAllInstancesFor(12 * time.Second)
			if hasReturned := f.findRunningMachine() == preferred; hasReturned != isBehind {
				return fmt.Errorf("hasReturned is %t, expected %t", hasReturned, isBehind)
			}
			return nil
		})
	}
}

func TestRestartOfWholeServiceMovesNoInstance(t *testing.T) {
	const nodeCount = 6
	runFleetScript(t, callkernel.Service{Name: "trucks"}, nodeCount, func(f *fleet) error {
		f.callAllInstancesFor(5 * time.Second)
		var outageEnds []func()
		for _, m := range f.machines {
			outageEnds = append(outageEnds, m.BeginOutage())
			m.Kill()
		}
		f.Sleep(3 * time.Second)
		startCount := f.Counters["kernel_started"]
		for index, m := range f.machines {
			outageEnds[index]()
			m.Start()
		}
		f.callAllInstancesFor(15 * time.Second)
		err := f.checkBalanced()
		if count := f.Counters["kernel_started"] - startCount; count != nodeCount {
			return errors.Join(err, fmt.Errorf("%d kernels have started, expected %d", count, nodeCount))
		}
		return err
	})
}

// G11. The two nodes that return are congested before they reach each other, and the preferred one stays down.
func TestCongestedMajorityCommitsWithinTwoSecondsOfRestartWithoutPreferredNode(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		others := f.listOtherMachines(preferred)
		f.callAllInstancesFor(time.Second)
		defer preferred.BeginOutage()()
		repair := setLinkStates(others[0], others[1], network.LinkDown, network.LinkDown)
		for _, m := range f.machines {
			m.TickDelay = 20 * time.Millisecond
			m.Kill()
		}
		f.Sleep(15 * time.Second)
		repair()
		if err := f.WaitUntil(time.Minute, func() error { return checkResponding(others[0], others[1]) }); err != nil {
			return err
		}
		return f.WaitUntil(crashStallTimeout, func() error {
			if f.findActivation(soleInstance) == nil {
				return errors.New("no node runs the instance")
			}
			return nil
		})
	})
}

func checkResponding(observer, peer *machine) error {
	for _, node := range observer.Process.Node.GetStats().Membership.Nodes {
		if node.Node == peer.Name && node.Responding {
			return nil
		}
	}
	return fmt.Errorf("%s has no report of %s", observer.Name, peer.Name)
}
