package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
)

// callerFleet is a fleet whose calling service has one instance for each of callers.
type callerFleet struct {
	*fleet
	callers []*machine
}

// runCallerFleetScript is runFleetScript for three nodes that run soleInstance, to which each of callerCount instances has made a call.
func runCallerFleetScript(t *testing.T, seed uint64, callerCount, callerReplicaCount int, script func(*callerFleet) error) {
	t.Helper()
	scenario := Scenario{Name: t.Name(), run: func(s *simulation) error {
		trucks, err := newFleet(s, callkernel.Service{Name: "trucks", Instances: 1, Keyed: true}, 3)
		if err != nil {
			return err
		}
		f, entries := &callerFleet{trucks, []*machine{trucks.caller}}, s.Directory()
		for len(f.callers) < callerCount {
			added := f.newMachine(fmt.Sprint("booking-", len(f.callers)+1), "booking")
			f.callers, f.instanceNames, entries = append(f.callers, added), append(f.instanceNames, added.Name), append(entries, added.Entry)
		}
		entries[0].Shards, s.Services = "", append(s.Services, callkernel.Service{Name: "booking", Replicas: callerReplicaCount})
		s.PublishDirectory(entries)
		for _, instance := range f.Instances {
			instance.Start()
		}
		if err := f.waitUntilSettled(f.checkIdle); err != nil {
			return err
		}
		f.Sleep(10 * time.Second)
		if err := errors.Join(f.checkCallsFor(f.callers, 2*time.Second, time.Second), script(f)); err != nil {
			return err
		}
		return f.waitUntilSettled(f.checkIdle)
	}}
	require.Empty(t, scenario.runOnce(seed, nil).Failure, "seed %d", seed)
}

// checkCallsFor makes the instance of each of callers call soleInstance twice a second for duration. Each call must be done within timeout,
// unless its caller has moved.
func (f *callerFleet) checkCallsFor(callers []*machine, duration, timeout time.Duration) error {
	var maxLatency time.Duration
	openCount := 0
	for index, end := 0, f.Elapsed()+duration; f.Elapsed() < end; index++ {
		if caller, start := f.findActivation(callers[index%len(callers)].Name), f.Elapsed(); caller != nil {
			openCount++
			caller.process.Go(func() {
				if caller.app.Perform(caller.ctx, f.newPlan(soleInstance)).State == callkernel.StateDone || !caller.isStarted() {
					openCount, maxLatency = openCount-1, max(maxLatency, f.Elapsed()-start)
				}
			})
		}
		f.Sleep(500 * time.Millisecond / time.Duration(len(callers)))
	}
	return f.WaitUntil(timeout, func() error {
		if openCount > 0 || maxLatency > timeout {
			return fmt.Errorf("%d calls are not done, and the slowest other one took %s, expected at most %s", openCount, maxLatency, timeout)
		}
		return nil
	})
}

// cutLinksToCallers breaks the links between the node of soleInstance and callers.
func (f *callerFleet) cutLinksToCallers(callers []*machine) (repair func()) {
	leader := f.findRunningMachine()
	for _, caller := range callers {
		repair = cutLinks(leader.Instance, caller.Name)
	}
	return repair
}

func TestOnlyNodeWithManyBrokenLinksHandsOver(t *testing.T) {
	for seed := range uint64(3) {
		runCallerFleetScript(t, seed, 8, 3, func(f *callerFleet) error {
			startCount, repair := f.Counters["kernel_started"], f.cutLinksToCallers(f.callers[:4])
			err := f.checkCallsFor(f.callers, 30*time.Second, 2*time.Second)
			repair()
			err = errors.Join(err, f.checkCallsFor(f.callers, 20*time.Second, time.Second))
			if moveCount := f.Counters["kernel_started"] - startCount; moveCount != 2 {
				return fmt.Errorf("instances moved %d times, expected only the departure and the return of %s", moveCount, soleInstance)
			}
			return err
		})
	}
}

func TestSingleBrokenLinkBetweenReplicatedServicesIsAvoidedAtOnce(t *testing.T) {
	for _, direction := range []netfault.Direction{netfault.Outbound, netfault.Inbound} {
		runCallerFleetScript(t, 1, 4, 3, func(f *callerFleet) error {
			leader := f.findRunningMachine()
			leader.MessageFaults.SetPartitioned(f.caller.Name, direction, true)
			defer leader.MessageFaults.Heal()
			return f.checkCallsFor(f.callers, 30*time.Second, 2*time.Second)
		})
	}
}

func TestCallersMoveIfNodeWithManyBrokenLinksCannotHandOver(t *testing.T) {
	runCallerFleetScript(t, 1, 4, 3, func(f *callerFleet) error {
		leader := f.findRunningMachine()
		leader.schemaVersion = 1
		leader.Restart()
		if err := errors.Join(f.checkCallsFor(f.callers, 20*time.Second, time.Second), f.waitUntilRunningOn(leader, 0)); err != nil {
			return err
		}
		defer f.cutLinksToCallers(f.callers[:2])()
		return f.checkCallsFor(f.callers, 30*time.Second, 5*time.Second)
	})
}

func TestNodeDoesNotWaitForSingleCopyWithManyBrokenLinks(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		f.findPreferredMachine()
		defer f.caller.MessageFaults.Heal()
		err := f.callInstance(soleInstance, time.Second)
		for range 2 {
			cutLinks(f.caller.Instance, f.findRunningMachine().Name)
			err = errors.Join(err, f.checkServiceFor(10*time.Second, 2*time.Second, 1))
		}
		return err
	})
}

// A node that runs no instance still needs its links for queries.
func TestQueryFromNodeWithManyBrokenLinksIsAnswered(t *testing.T) {
	runCallerFleetScript(t, 1, 4, 3, func(f *callerFleet) error {
		leader := f.findRunningMachine()
		cutLinks(f.caller.Instance, f.callers[1].Name)
		f.Sleep(10 * time.Second)
		defer cutLinks(f.caller.Instance, leader.Name)()
		if err := errors.Join(f.checkCallsFor(f.callers, 20*time.Second, 2*time.Second), f.waitUntilRunningOn(leader, 0)); err != nil {
			return err
		}
		return f.runOnNode(f.caller, func(ctx context.Context, node *callkernel.Node) error {
			_, err := countBookings.RunAt(ctx, node, "1", 1)
			return err
		})
	})
}

// recentCallerCount is the number of most recent peers that every start of a kernel asks for proof of lost commits.
const recentCallerCount = 32

// returnToPreferredMachine fails soleInstance over, leaves all but the last recentCallerCount callers idle, and calls beforeMove
// just before the planned move back. It returns the previous leader.
func (f *callerFleet) returnToPreferredMachine(beforeMove func()) (*machine, error) {
	preferred := f.findRunningMachine()
	endOutage := preferred.BeginOutage()
	preferred.Kill()
	f.Sleep(time.Second)
	err := f.checkCallsFor(f.callers[len(f.callers)-recentCallerCount:], 2*time.Second, time.Second)
	previous := f.findRunningMachine()
	endOutage()
	preferred.Start()
	f.Sleep(2 * time.Second)
	err = errors.Join(err, f.waitUntilRunningOn(previous, 0))
	beforeMove()
	return previous, errors.Join(err, f.waitUntilRunningOn(preferred, 5*time.Second))
}

func TestLeaderDialsNoIdlePeerAfterPlannedMove(t *testing.T) {
	runCallerFleetScript(t, 1, recentCallerCount+8, 1, func(f *callerFleet) error {
		if _, err := f.returnToPreferredMachine(func() {}); err != nil {
			return err
		}
		f.Sleep(30 * time.Second)
		running := f.findActivation(soleInstance)
		stats, err := running.kernel.GetStats(running.ctx)
		if count := stats.Events["session_established"]; count != recentCallerCount {
			return fmt.Errorf("the new leader made %d handshakes, expected %d", count, recentCallerCount)
		}
		return errors.Join(err, f.checkCallsFor(f.callers, time.Second, 50*time.Millisecond))
	})
}

func TestLeaderDialsIdlePeerThatHasMissedCloseOfItsStream(t *testing.T) {
	for _, test := range []struct {
		unreachablePeer string
		timeout         time.Duration
	}{{"booking-1", 10 * time.Second}, {netfault.AllPeers, 2 * time.Second}} {
		runCallerFleetScript(t, 1, recentCallerCount+1, 1, func(f *callerFleet) error {
			previous, err := f.returnToPreferredMachine(func() { f.cutLinksToCallers(f.callers[:1]) })
			defer cutLinks(previous.Instance, test.unreachablePeer)()
			return errors.Join(err, f.callInstance(soleInstance, test.timeout))
		})
	}
}
