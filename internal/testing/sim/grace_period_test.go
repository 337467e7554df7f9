package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// commitFleetCall returns once the other service has committed the call of plan.
func (f *fleet) commitFleetCall(plan workload.Plan) callkernel.CallID {
	caller := f.findActivation(f.caller.Name)
	plan.Observation = workload.ObserveNothing
	return caller.app.Perform(caller.ctx, plan).CallID
}

func (f *fleet) newLongPlan(behavior workload.Behavior) workload.Plan {
	plan := f.newPlan(soleInstance)
	plan.Method, plan.Behavior = workload.MethodLong, behavior
	return plan
}

func (f *fleet) checkDoneInAttempt(id callkernel.CallID, expectedAttempt int) error {
	caller := f.findActivation(f.caller.Name)
	status, err := caller.kernel.GetStatus(caller.ctx, id)
	if err == nil && (status.State != callkernel.StateDone || status.Attempt != expectedAttempt) {
		return fmt.Errorf("the call is %s in attempt %d, expected done in attempt %d", status.State, status.Attempt, expectedAttempt)
	}
	return err
}

// restartWithGracePeriod returns the node that then runs soleInstance.
func (f *fleet) restartWithGracePeriod(gracePeriod time.Duration) *machine {
	f.limits.ShutdownGracePeriod = gracePeriod
	for _, m := range f.machines {
		m.Kill()
	}
	f.Sleep(30 * time.Second)
	return f.findPreferredMachine()
}

func TestPlannedMovesLetAttemptsFinishAndServeShortCalls(t *testing.T) {
	for name, test := range map[string]struct {
		service          callkernel.Service
		announcesRestart bool
	}{"Shutdown": {listedTrucks, false}, "ShutdownForRestart": {discoveredTrucks, true}} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, test.service, 3, func(f *fleet) error {
				preferred := f.restartWithGracePeriod(time.Minute)
				preferred.announcesRestart = test.announcesRestart
				for _, beginMove := range []func(){preferred.Stop, preferred.Start} {
					previous, id := f.findRunningMachine(), f.commitFleetCall(f.newLongPlan(workload.Behavior{Duration: 25 * time.Second}))
					f.Sleep(time.Second)
					beginMove()
					err := f.checkServiceFor(20*time.Second, 500*time.Millisecond, 0)
					f.Sleep(8 * time.Second)
					if err := errors.Join(err, f.checkDoneInAttempt(id, 1), f.checkFailoverFrom(previous)); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
}

func TestNodeLeavesForGoodAfterLongGracePeriod(t *testing.T) {
	runFleetScript(t, discoveredTrucks, 4, func(f *fleet) error {
		leader := f.restartWithGracePeriod(time.Minute)
		id := f.commitFleetCall(f.newLongPlan(workload.Behavior{Duration: 40 * time.Second}))
		f.Sleep(time.Second)
		leader.isInDNS = false
		leader.Stop()
		f.Sleep(time.Minute)
		if leader.IsRunning() {
			return errors.New("Shutdown has not returned")
		}
		return errors.Join(leader.shutdownErr, f.checkDoneInAttempt(id, 1))
	})
}

func TestMoveEndsAttemptAfterGracePeriod(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		leader := f.restartWithGracePeriod(5 * time.Second)
		id := f.commitFleetCall(f.newLongPlan(workload.Behavior{Duration: 20 * time.Second}))
		f.Sleep(time.Second)
		leader.Stop()
		defer leader.Start()
		f.Sleep(6 * time.Second)
		err := f.checkFailoverFrom(leader)
		f.Sleep(25 * time.Second)
		return errors.Join(err, f.checkDoneInAttempt(id, 2))
	})
}
