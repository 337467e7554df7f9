package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

var keyedTrucks = callkernel.Service{Name: "trucks", Instances: 1, Keyed: true}

func TestSlowNodesSeedsPassAndRepeat(t *testing.T) {
	for seed := range uint64(2) {
		result := slowNodesScenario.RunSeed(seed, nil)
		require.Empty(t, result.Failure)
		require.Equal(t, result, slowNodesScenario.RunSeed(seed, nil))
	}
}

func TestSlowLeaderLosesItsInstanceUntilItHasRecovered(t *testing.T) {
	for _, fault := range []slowFault{
		newSlowDiskFault(200 * time.Millisecond), newSlowDiskFault(500 * time.Millisecond), newSlowLinkFault(200 * time.Millisecond),
		newSlowCPUFault(600), newPauseFault(3*time.Second, 3*time.Second), newPauseFault(900*time.Millisecond, 900*time.Millisecond),
	} {
		t.Run(fault.name, func(t *testing.T) {
			runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
				preferred := f.findPreferredMachine()
				f.callAllInstancesFor(time.Second)
				if err := f.checkSlowLeader(preferred, fault); err != nil {
					return err
				}
				f.callAllInstancesFor(10 * time.Second)
				err := checkProblem(preferred, "The node is slow")
				f.callAllInstancesFor(50 * time.Second)
				if problem := preferred.Process.Node.GetStats().Problem; problem != "" {
					return fmt.Errorf("the recovered node reports %q", problem)
				}
				return errors.Join(err, f.waitUntilRunningOn(preferred, 0))
			})
		})
	}
}

func TestUniformlySlowServiceMovesNothing(t *testing.T) {
	for _, fault := range []slowFault{newSlowDiskFault(400 * time.Millisecond), newSlowLinkFault(200 * time.Millisecond), newSlowCPUFault(600)} {
		runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
			f.callAllInstancesFor(5 * time.Second)
			return f.checkSlowService(fault)
		})
	}
}

// Every majority includes a slow disk, so a move would gain nothing.
func TestLeaderStaysIfOneFollowerIsAsSlow(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred, fault := f.findPreferredMachine(), newSlowDiskFault(200*time.Millisecond)
		defer fault.inject(preferred)()
		defer fault.inject(f.listOtherMachines(preferred)[0])()
		return f.checkServiceFor(30*time.Second, 2*time.Second, 0)
	})
}

// The node's frames wait behind the work of its instance, which uses its whole core.
func TestInstanceThatSaturatesItsNodeStays(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		preferred.InstanceCores = 1
		defer newSlowLinkFault(200 * time.Millisecond).inject(preferred)()
		return errors.Join(f.checkServiceFor(30*time.Second, 2*time.Second, 0), checkProblem(preferred, "their own work saturates its cores"))
	})
}

// A transaction of 9 s stands for the queue of a starved writer, behind which the handover waits.
func TestSlowNodeDoesNotWaitForItsWriter(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred, old := f.findPreferredMachine(), f.findActivation(soleInstance)
		defer newSlowLinkFault(200 * time.Millisecond).inject(preferred)()
		f.callAllInstancesFor(2500 * time.Millisecond)
		old.process.Go(func() {
			_ = old.kernel.Update(old.ctx, func(context.Context, *callkernel.Tx) error { // The instance moves meanwhile.
				return f.SleepContext(old.process.Context(), 9*time.Second)
			})
		})
		f.Sleep(100 * time.Millisecond)
		return f.callInstance(soleInstance, 6*time.Second)
	})
}

// The disk is slow only while its node runs the instance.
func TestSlowNodeStaysAwayTwiceAsLongAfterEachRelapse(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred, fault := f.findPreferredMachine(), newSlowDiskFault(200*time.Millisecond)
		callWhile := func(isRunning bool) time.Duration {
			start := f.Elapsed()
			for (f.findRunningMachine() == preferred) == isRunning && f.Elapsed()-start < 3*time.Minute {
				f.callAllInstancesFor(200 * time.Millisecond)
			}
			return f.Elapsed() - start
		}
		for _, hold := range []time.Duration{30 * time.Second, time.Minute, 2 * time.Minute} {
			repair := fault.inject(preferred)
			callWhile(true)
			repair()
			if absence := callWhile(false); absence < hold || absence > hold+6*time.Second {
				return fmt.Errorf("the instance returned after %s, expected a hold of %s", absence, hold)
			}
		}
		return nil
	})
}

// The preferred node restarts with a slow disk, and would get the instance before its verdict.
func TestLeaderDoesNotStopForSlowSuccessor(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		endOutage := preferred.BeginOutage()
		preferred.Kill()
		f.callAllInstancesFor(5 * time.Second)
		defer newSlowDiskFault(450 * time.Millisecond).inject(preferred)()
		endOutage()
		return f.checkServiceFor(40*time.Second, 100*time.Millisecond, 0)
	})
}

// A listed node is connected only to its neighbors. A further node gets a slow link every 2 s, and no two of them share a group.
func TestMovesOfSlowNodesShareTheBudgetOfTheirService(t *testing.T) {
	const nodeCount, slowCount, expectedCount = 30, 5, 3
	runFleetScript(t, callkernel.Service{Name: "trucks"}, nodeCount, func(f *fleet) error {
		f.callAllInstancesFor(5 * time.Second)
		var slow []*machine
		isNeighbor := map[string]bool{}
		for _, m := range f.machines {
			if isNeighbor[m.Name] || len(slow) == slowCount {
				continue
			}
			for _, replica := range m.Process.Node.GetStats().Replicas {
				for _, member := range replica.Members {
					isNeighbor[member.Node] = true
				}
			}
			slow = append(slow, m)
			defer newSlowLinkFault(200 * time.Millisecond).inject(m)()
			f.callAllInstancesFor(2 * time.Second)
		}
		listKeepers := func() []*machine {
			return slices.DeleteFunc(slices.Clone(slow), func(m *machine) bool { return len(m.Process.Node.ListKernels()) == 0 })
		}
		f.callAllInstancesFor(10 * time.Second)
		if keepers := listKeepers(); len(slow) != slowCount || len(keepers) != slowCount-expectedCount {
			return fmt.Errorf("%d of %d slow nodes keep their instances, expected %d moves", len(keepers), len(slow), expectedCount)
		}
		err := checkProblem(listKeepers()[0], "move budget")
		f.callAllInstancesFor(55 * time.Second)
		if count := len(listKeepers()); count != slowCount-expectedCount-1 {
			return fmt.Errorf("%d slow nodes keep their instances, expected one further move within a minute", count)
		}
		return err
	})
}

// One follower is 30 ms away.
func TestCommitsReturnToNearFollowerAfterItsRestart(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		followers := f.listOtherMachines(f.findPreferredMachine())
		near, distant := followers[0], followers[1]
		defer newSlowLinkFault(30 * time.Millisecond).inject(distant)()
		f.callAllInstancesFor(2 * time.Second)
		endOutage := near.BeginOutage()
		near.Kill()
		f.callAllInstancesFor(5 * time.Second)
		endOutage()
		f.callAllInstancesFor(3 * time.Second)
		return f.checkServiceFor(10*time.Second, 20*time.Millisecond, 0)
	})
}

// The round trip grows like the queue of a link that carries slightly less than its load.
func TestLeaderLeavesBeforeQueueOfItsLinkOverflows(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		defer preferred.MessageFaults.Heal()
		f.callAllInstancesFor(2 * time.Second)
		for roundTrip := 80 * time.Millisecond; !preferred.Process.Node.GetStats().Health.IsSlow; roundTrip += 20 * time.Millisecond {
			if roundTrip > 300*time.Millisecond {
				return fmt.Errorf("the node is not slow at a round trip of %s", roundTrip)
			}
			preferred.MessageFaults.SetRoundTrip(roundTrip)
			f.callAllInstancesFor(200 * time.Millisecond)
		}
		return nil
	})
}

func TestShortStepOfRoundTripMovesNothing(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		f.callAllInstancesFor(2 * time.Second)
		repair := newSlowLinkFault(200 * time.Millisecond).inject(preferred)
		f.callAllInstancesFor(1500 * time.Millisecond)
		repair()
		return f.checkServiceFor(10*time.Second, time.Second, 0)
	})
}
