package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

var (
	awaitDuration = callkernel.NewMethod[string, int]("trucks", "await-duration", callkernel.WithOptionalRoutingKey())
	durationTimer = callkernel.NewTimer[string]("duration-timer")
	unsentSignal  = callkernel.NewSignal[int]("unsent")
)

// registerDurations makes each later kernel of trucks record in endTimes when a wait of clockTestTimeout has ended, by its kind.
func (f *fleet) registerDurations(endTimes map[string]time.Duration) {
	for _, m := range f.machines {
		m.beforeSetup = func(_ context.Context, k *callkernel.Kernel) error {
			awaitDuration.Handle(k, func(ctx context.Context, run *callkernel.Run, kind string) (_ callkernel.CommitFunc[int], err error) {
				switch kind {
				case "Sleep":
					err = run.Sleep(ctx, "wait", clockTestTimeout)
				case "After":
					_, err = run.Select(ctx, "wait", unsentSignal.Receive(new(int)), callkernel.After(clockTestTimeout))
				}
				if err == nil {
					endTimes[kind] = f.Elapsed()
				}
				return nil, err
			})
			durationTimer.OnFire(k, func(_ context.Context, _ *callkernel.Tx, _ callkernel.TimerID, kind string) error {
				endTimes[kind] = f.Elapsed()
				return nil
			})
			return nil
		}
	}
}

func TestDurationsAreKeptThroughFailoversBetweenWrongClocks(t *testing.T) {
	for _, finalOffset := range []time.Duration{-30 * time.Hour, 30 * time.Hour} {
		t.Run(finalOffset.String(), func(t *testing.T) {
			runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
				endTimes := map[string]time.Duration{}
				f.registerDurations(endTimes)
				f.restartWithEvictions()
				leader, expectedEnd := f.findActivation(soleInstance), f.Elapsed()+clockTestTimeout
				err := leader.kernel.Update(leader.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, sleepErr := awaitDuration.Call(ctx, tx, "Sleep")
					_, selectErr := awaitDuration.Call(ctx, tx, "After")
					_, delayErr := awaitDuration.Call(ctx, tx, "WithDelay", callkernel.WithDelay(clockTestTimeout), callkernel.WithTimeout(time.Minute))
					_, timerErr := durationTimer.Set(ctx, tx, clockTestTimeout, "Timer.Set")
					return errors.Join(sleepErr, selectErr, delayErr, timerErr)
				})
				f.Sleep(3 * time.Second)
				if err := errors.Join(err, f.failOverBetweenWrongClocks(finalOffset)); err != nil {
					return err
				}
				f.Sleep(expectedEnd + 5*time.Second - f.Elapsed())
				for _, kind := range []string{"Sleep", "After", "WithDelay", "Timer.Set"} {
					assert.InDelta(t, expectedEnd.Seconds(), endTimes[kind].Seconds(), 2, "the end of %s", kind)
				}
				return nil
			})
		})
	}
}

func TestForwardedTimesFollowTheClockOfTheSubmitter(t *testing.T) {
	for _, leaderOffset := range []time.Duration{-3 * time.Minute, 3 * time.Minute} {
		runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
			endTimes := map[string]time.Duration{}
			f.registerDurations(endTimes)
			f.restartWithGracePeriod(time.Second)
			leader := f.findRunningMachine()
			leader.Clock.SetOffset(leaderOffset)
			return f.runOnNode(f.listOtherMachines(leader)[0], func(ctx context.Context, node *callkernel.Node) error {
				submitTime, now := f.Elapsed(), f.getTrueTime()
				_, err := awaitDuration.SubmitAndWait(ctx, node, "deadline", "Sleep", callkernel.WithDeadline(now.Add(time.Minute)))
				assert.Equal(t, callkernel.CodeDeadlineExceeded, callkernel.GetCode(err))
				assert.InDelta(t, 60, (f.Elapsed() - submitTime).Seconds(), 1, "the deadline with a leader offset of %s", leaderOffset)
				_, err = awaitDuration.SubmitAndWait(ctx, node, "start", "WithStartTime", callkernel.WithStartTime(now.Add(2*time.Minute)))
				assert.InDelta(t, 120, (endTimes["WithStartTime"] - submitTime).Seconds(), 1, "the start with a leader offset of %s", leaderOffset)
				return err
			})
		})
	}
}

func TestRolloutBetweenSkewedClocksKeepsTimeout(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		const timeout = 20 * time.Minute
		f.Network.Latency.Typical = 5 * time.Millisecond
		for index, m := range f.machines {
			m.Clock.SetOffset(time.Duration(index) * 2 * timeout)
			m.announcesRestart = true
		}
		f.Sleep(2 * time.Second)
		plan := withTimeout(f.newLongPlan(workload.Behavior{Sleep: 2 * timeout}), timeout)
		plan.Token, plan.Observation = f.Random().Uint64(), workload.ObserveNothing
		first := f.findActivation(soleInstance)
		id := first.app.Perform(first.ctx, plan).CallID
		for round := range 12 {
			leader := f.findRunningMachine()
			followers := f.listOtherMachines(leader)
			for _, m := range []*machine{followers[0], followers[1], leader} {
				previous := m.Process
				for m.Stop(); previous.IsAlive(); {
					f.Sleep(time.Millisecond)
				}
				m.Start()
				for end := f.Elapsed() + time.Minute; checkReady(f.machines...) != nil || f.findActivation(soleInstance) == nil; f.Sleep(time.Millisecond) {
					if f.Elapsed() > end {
						return fmt.Errorf("round %d: %w", round, checkReady(f.machines...))
					}
				}
			}
			if err := f.runOnNode(leader, func(ctx context.Context, node *callkernel.Node) error {
				status, err := node.GetStatus(ctx, id)
				if status.State.IsFinal() || status.CancelRequested {
					return fmt.Errorf("the timeout of %s has ended in round %d, after %s: %w", timeout, round, f.Elapsed(), status.Err)
				}
				return err
			}); err != nil {
				return err
			}
		}
		f.Sleep(timeout)
		return nil
	})
}

func TestTicksContinueAfterRestartThatCorrectsTheClock(t *testing.T) {
	runScheduleScript(t, 1, callkernel.Schedule{Cron: "*/5 * * * *", Overlap: callkernel.AllowOverlap}, func(s *scheduleScript) {
		s.Start()
		s.Sleep(3 * time.Minute)
		s.instance.Clock.SetOffset(24 * time.Hour)
		s.Sleep(3 * time.Minute)
		s.restartWithClock(0, 10*time.Minute)
		assert.Equal(t, "01 00:05, 01 00:10, 01 00:15", s.listTicks())
	})
}
