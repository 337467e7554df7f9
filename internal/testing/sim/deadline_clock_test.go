package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const clockTestTimeout = 10 * time.Minute

// restartWithEvictions makes every running call and sleeping run wait on disk.
func (f *fleet) restartWithEvictions() {
	f.limits.MaxParkedAttempts, f.limits.MinEvictedSleep, f.limits.BatchSize, f.ChecksInvariants = 1, time.Second, 2, true
	f.limits.Retention, f.limits.RetentionBytes = time.Hour, 1<<30
	f.caller.Kill()
	f.restartWithGracePeriod(time.Second)
}

// failOverBetweenWrongClocks repeatedly steps the wall clocks of all nodes, and then kills the leader of soleInstance. The last clocks
// are wrong by finalOffset.
func (f *fleet) failOverBetweenWrongClocks(finalOffset time.Duration) error {
	for round := range 4 {
		for _, m := range f.machines {
			if m.Clock.SetOffset(f.drawOffset(48*time.Hour) - 24*time.Hour); round == 3 {
				m.Clock.SetOffset(finalOffset)
			}
		}
		f.Sleep(world.DrawElement(f.Random(), 0, 5*time.Second, 70*time.Second))
		leader := f.findRunningMachine()
		killNode(leader)
		if err := f.waitForFailoverFrom(leader); err != nil {
			return err
		}
		leader.Start()
		f.Sleep(15 * time.Second)
	}
	return nil
}

// checkEndTime requires that countOpen falls from expectedCount to 0 within a second of deadline.
func (f *fleet) checkEndTime(deadline time.Duration, expectedCount int, countOpen func(callkernel.Stats) int) error {
	for _, sample := range []struct {
		at       time.Duration
		expected int
	}{{deadline - time.Second, expectedCount}, {deadline + time.Second, 0}} {
		f.Sleep(sample.at - f.Elapsed())
		leader := f.findActivation(soleInstance)
		stats, err := leader.kernel.GetStats(leader.ctx)
		if count := countOpen(stats); err != nil || count != sample.expected {
			return errors.Join(err, fmt.Errorf("%d are open at %s from the deadline, expected %d", count, sample.at-deadline, sample.expected))
		}
	}
	return nil
}

// countUncancelledCalls counts the calls of soleInstance among ids that are open without a cancel request.
func (f *fleet) countUncancelledCalls(ids []callkernel.CallID) (count int) {
	leader := f.findActivation(soleInstance)
	for _, id := range ids {
		if status, err := leader.kernel.GetStatus(leader.ctx, id); err != nil || !status.State.IsFinal() && !status.CancelRequested {
			count++
		}
	}
	return count
}

func TestCallerKeepsTimeoutsThroughFailoversBetweenWrongClocks(t *testing.T) {
	for _, finalOffset := range []time.Duration{-30 * time.Hour, 30 * time.Hour} {
		t.Run(finalOffset.String(), func(t *testing.T) {
			runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
				f.restartWithEvictions()
				deadline := f.Elapsed() + clockTestTimeout
				var ids []callkernel.CallID
				for index := range 10 { // Half of the calls run at the callee. The others wait for it, or for their ordering key.
					if index == 5 {
						deadline = f.Elapsed() + clockTestTimeout
						f.Sleep(300 * time.Millisecond)
						killNode(f.caller)
					}
					plan := workload.Plan{Token: f.Random().Uint64(), Call: workload.Call{
						Service: "booking", Method: workload.MethodLong, Behavior: workload.Behavior{Sleep: time.Hour}, Timeout: clockTestTimeout,
					}}
					if plan.Observation = workload.ObserveNothing; index%2 == 1 {
						plan.OrderingKey = "key"
					}
					leader := f.findActivation(soleInstance)
					ids = append(ids, leader.app.Perform(leader.ctx, plan).CallID)
				}
				defer f.caller.Start()
				if err := f.failOverBetweenWrongClocks(finalOffset); err != nil {
					return err
				}
				return f.checkEndTime(deadline, len(ids), func(callkernel.Stats) int { return f.countUncancelledCalls(ids) })
			})
		})
	}
}

func TestCalleeKeepsTimeoutsThroughFailoversBetweenWrongClocks(t *testing.T) {
	for _, finalOffset := range []time.Duration{-30 * time.Hour, 30 * time.Hour} {
		t.Run(finalOffset.String(), func(t *testing.T) {
			runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
				f.restartWithEvictions()
				const runCount = 6
				deadline := f.Elapsed() + clockTestTimeout
				for index := range runCount { // A run that sleeps is evicted, and one that works is not.
					behavior := []workload.Behavior{{Sleep: 1000 * time.Hour}, {Duration: time.Hour}}[index%2]
					f.commitFleetCall(withTimeout(f.newLongPlan(behavior), clockTestTimeout))
				}
				f.Sleep(3 * time.Second)
				killNode(f.caller)
				defer f.caller.Start()
				if err := f.failOverBetweenWrongClocks(finalOffset); err != nil {
					return err
				}
				return f.checkEndTime(deadline, runCount, func(stats callkernel.Stats) (count int) {
					for _, method := range stats.Methods {
						count += method.OpenRuns
					}
					return count
				})
			})
		})
	}
}
