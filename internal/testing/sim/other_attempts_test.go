package sim

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
)

var holdTruck = callkernel.NewMethod[int, int]("trucks", "hold-truck", callkernel.WithOptionalRoutingKey())

// The first attempt ignores its context for workDuration, and the call is cancelled after the takeover.
func TestOnAbortWaitsForAttemptOfPreviousLeader(t *testing.T) {
	const workDuration = 20 * time.Second
	partition := func(_ *fleet, leader *machine) func() { return cutLinks(leader.Instance, netfault.AllPeers) }
	kill := func(_ *fleet, leader *machine) func() {
		killNode(leader)
		return leader.Start
	}
	partitionAndRestartOthers := func(f *fleet, leader *machine) func() {
		repair := partition(f, leader)
		for _, other := range f.machines {
			if other != leader {
				f.Sleep(3 * time.Second)
				kill(f, other)()
			}
		}
		return repair
	}
	for name, test := range map[string]struct {
		inject                       func(f *fleet, leader *machine) (repair func())
		repairTime, earliest, latest time.Duration
	}{
		"short partition":   {partition, 8 * time.Second, workDuration, workDuration + 2*time.Second},
		"long partition":    {partition, 30 * time.Second, 30 * time.Second, 36 * time.Second},
		"restarted others":  {partitionAndRestartOthers, 30 * time.Second, 30 * time.Second, 36 * time.Second},
		"restarted process": {kill, 8 * time.Second, 8 * time.Second, 12 * time.Second},
		"lost process":      {kill, 90 * time.Second, 55 * time.Second, 63 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
				var abortTime time.Duration
				for _, m := range f.machines {
					m.beforeSetup = func(_ context.Context, k *callkernel.Kernel) error {
						process := m.Process
						holdTruck.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (callkernel.CommitFunc[int], error) {
							if run.Info().Attempt == 1 {
								process.Sleep(workDuration)
							}
							return nil, run.Sleep(ctx, "wait", time.Hour)
						})
						holdTruck.OnAbort(k, func(context.Context, *callkernel.AbortedRun, int) (callkernel.TxFunc, error) {
							abortTime = f.Elapsed()
							return nil, nil
						})
						return nil
					}
				}
				leader, caller := f.restartWithGracePeriod(time.Second), f.findActivation(f.caller.Name)
				startTime := f.Elapsed()
				var id callkernel.CallID
				err := caller.kernel.Update(caller.ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
					id, err = holdTruck.Call(ctx, tx, 1)
					return err
				})
				if err != nil {
					return err
				}
				f.Sleep(time.Second)
				repair := test.inject(f, leader)
				f.Sleep(4 * time.Second)
				err = caller.kernel.Update(caller.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := tx.Cancel(ctx, id)
					return err
				})
				f.Sleep(startTime + test.repairTime - f.Elapsed())
				repair()
				f.Sleep(time.Minute)
				if elapsed := abortTime - startTime; err == nil && (elapsed < test.earliest || elapsed > test.latest) {
					return fmt.Errorf("OnAbort ran after %s, expected %s to %s", elapsed, test.earliest, test.latest)
				}
				return err
			})
		})
	}
}

func TestPauseCountsAttemptOfPreviousLeader(t *testing.T) {
	const workDuration = 2 * time.Minute
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		for _, m := range f.machines {
			m.beforeSetup = func(_ context.Context, k *callkernel.Kernel) error {
				process := m.Process
				holdTruck.Handle(k, func(_ context.Context, run *callkernel.Run, _ int) (callkernel.CommitFunc[int], error) {
					if run.Info().Attempt == 1 {
						process.Sleep(workDuration)
					}
					return nil, nil
				})
				return nil
			}
		}
		leader, caller := f.restartWithGracePeriod(time.Second), f.findActivation(f.caller.Name)
		err := caller.kernel.Update(caller.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := holdTruck.Call(ctx, tx, 1)
			return err
		})
		f.Sleep(time.Second)
		repair := cutLinks(leader.Instance, netfault.AllPeers)
		f.Sleep(10 * time.Second)
		repair()
		for _, expectedCount := range []int{1, 0} {
			f.Sleep(workDuration * 2 / 3)
			callee := f.findActivation("trucks.0")
			pause, pauseErr := callee.kernel.Pause(callee.ctx, callkernel.PauseRequest{Method: holdTruck.String()})
			if err = cmp.Or(err, pauseErr); err == nil && pause.RunningAttempts != expectedCount {
				return fmt.Errorf("the pause has %d running attempts, expected %d", pause.RunningAttempts, expectedCount)
			}
		}
		return err
	})
}
