package apitest_test

import (
	"cmp"
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

// pauseCharges pauses the method charge for duration, and runs duringPause at the start of that.
func (c *virtualClient) pauseCharges(duration time.Duration, duringPause func()) {
	require.NoError(c.t, c.instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
		_, err := k.Pause(ctx, callkernel.PauseRequest{Method: "payments.charge"})
		return err
	}))
	duringPause()
	c.sim.Sleep(duration)
	require.NoError(c.t, c.instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
		_, err := k.Resume(ctx, "payments.charge")
		return err
	}))
}

// Each event happens after 10 s, and the context of its wait ends after 1 minute. The method is paused from 1 s until after that.
func TestWaitReturnsEventThatArrivedDuringPause(t *testing.T) {
	const eventDelay, waitTimeout = 10 * time.Second, time.Minute
	approval := callkernel.NewSignal[int]("approval")
	receiveApproval := func(ctx context.Context, run *callkernel.Run) error {
		_, err := run.Select(ctx, "approval", approval.Receive(new(int)))
		return err
	}
	for name, wait := range map[string]func(context.Context, *callkernel.Run) error{
		"child": func(ctx context.Context, run *callkernel.Run) error {
			_, err := refund.RunChild(ctx, run, "child", 1)
			return err
		},
		"signal": receiveApproval,
		"sleep":  func(ctx context.Context, run *callkernel.Run) error { return run.Sleep(ctx, "sleep", eventDelay) },
		"second wait with the same context": func(ctx context.Context, run *callkernel.Run) error {
			child, err := refund.CallChild(ctx, run, "child", 1)
			if err == nil {
				err = receiveApproval(ctx, run)
			}
			if err == nil {
				_, err = child.Wait(ctx)
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSingleInstance(t, nil, func(sim *callkerneltest.Simulation, k *callkernel.Kernel) {
				refund.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
					return nil, run.Sleep(ctx, "sleep", eventDelay)
				})
				charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
					return nil, callkernel.Permanent(wait(withVirtualTimeout(ctx, sim, waitTimeout), run))
				})
			}, func(c *virtualClient) {
				id := c.callCharge()
				c.sim.Sleep(time.Second)
				c.pauseCharges(2*waitTimeout, func() {
					c.sim.Sleep(eventDelay)
					require.NoError(c.t, c.update(func(ctx context.Context, tx *callkernel.Tx) error { return approval.Send(ctx, tx, id, 1) }))
				})
				require.NoError(c.t, c.waitForCharge(id))
			})
		})
	}
}

// withVirtualTimeout returns a context that is cancelled after timeout of virtual time.
func withVirtualTimeout(ctx context.Context, sim *callkerneltest.Simulation, timeout time.Duration) context.Context {
	timeoutCtx, cancel := context.WithCancel(ctx)
	sim.Go(func() {
		sim.Sleep(timeout)
		cancel()
	})
	return timeoutCtx
}

// The work before the step outlasts the attempt's permit, so each attempt waits for another one before it reaches the step.
func TestCrashingStepIsFoundBehindWaitForPermit(t *testing.T) {
	const maxCrashCount = 40
	for _, workDuration := range []time.Duration{60 * time.Millisecond, 1300 * time.Millisecond} {
		var client *virtualClient
		crashCount := 0
		runSingleInstance(t, nil, func(sim *callkerneltest.Simulation, k *callkernel.Kernel) {
			charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
				if err := sim.SleepContext(ctx, workDuration); err != nil || crashCount == maxCrashCount {
					return nil, err
				}
				_, err := callkernel.Do(ctx, run, "crash", func(ctx context.Context) (int, error) {
					crashCount++
					sim.Go(client.instance.Crash)
					return 0, sim.SleepContext(ctx, time.Hour)
				})
				return nil, err
			}, explicitMaxAttempts, callkernel.WithRateLimit(1, time.Second))
		}, func(c *virtualClient) {
			client = c
			require.ErrorIs(c.t, c.waitForCharge(c.callCharge()), callkernel.ErrProcessCrashed)
		})
	}
}

// The context of the second step ends while that waits: for the end of a pause, or for a permit.
func TestStepThatTheKernelHasDelayedUsesUpNoAttempt(t *testing.T) {
	const stepTimeout = 5 * time.Second
	for name, test := range map[string]struct {
		period   time.Duration
		isPaused bool
	}{"pause": {100 * time.Millisecond, true}, "permit": {time.Minute, false}} {
		t.Run(name, func(t *testing.T) {
			var stepNames []string
			runSingleInstance(t, nil, func(sim *callkerneltest.Simulation, k *callkernel.Kernel) {
				charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (_ intCommit, err error) {
					for _, name := range []string{"authorize", "capture"} {
						if _, err = callkernel.Do(withVirtualTimeout(ctx, sim, stepTimeout), run, name, func(ctx context.Context) (int, error) {
							stepNames = append(stepNames, name)
							return 0, sim.SleepContext(ctx, 2*time.Second)
						}); err != nil {
							break
						}
					}
					return nil, err
				}, callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 1}), callkernel.WithRateLimit(1, test.period))
			}, func(c *virtualClient) {
				id := c.callCharge()
				for len(stepNames) == 0 {
					c.sim.Sleep(time.Second)
				}
				if test.isPaused {
					c.pauseCharges(4*stepTimeout, func() {})
				}
				require.NoError(c.t, c.waitForCharge(id))
				require.Equal(c.t, []string{"authorize", "capture"}, stepNames)
			})
		})
	}
}

func TestHandlerTakesPermitAfterWaitForCall(t *testing.T) {
	const callCount, period = 5, 10 * time.Second
	var requestTimes []time.Time
	runSingleInstance(t, nil, func(sim *callkerneltest.Simulation, k *callkernel.Kernel) {
		outageEnd := sim.Now().Add(100 * period)
		refund.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
			return nil, run.Sleep(ctx, "outage", outageEnd.Sub(sim.Now()))
		})
		charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
			_, err := refund.CallAndWait(ctx, k, 1, callkernel.WithIdempotencyKey(run.IdempotencyKey()))
			requestTimes = append(requestTimes, sim.Now())
			return nil, err
		}, callkernel.WithRateLimit(1, period))
	}, func(c *virtualClient) {
		for range callCount {
			c.callCharge()
		}
		c.sim.WaitUntilIdle()
		require.Len(c.t, requestTimes, callCount)
		for index := 1; index < callCount; index++ {
			require.GreaterOrEqual(c.t, requestTimes[index].Sub(requestTimes[index-1]), period)
		}
	})
}

// The work between two waits stands for the time that a replayed step waits for a busy writer.
func TestReplayRestartsAttemptTimeout(t *testing.T) {
	const stepCount, attemptTimeout = 10, time.Second
	for name, wait := range map[string]func(context.Context, *callkernel.Run, string) error{
		"sleep": func(ctx context.Context, run *callkernel.Run, name string) error {
			return run.Sleep(ctx, name, time.Second)
		},
		"child": func(ctx context.Context, run *callkernel.Run, name string) error {
			_, err := refund.RunChild(ctx, run, name, 1)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			finalWorkDuration := time.Duration(0)
			runSingleInstance(t, nil, func(sim *callkerneltest.Simulation, k *callkernel.Kernel) {
				refund.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil })
				charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (_ intCommit, err error) {
					for index := 0; index < stepCount && err == nil; index++ {
						err = cmp.Or(sim.SleepContext(ctx, attemptTimeout/2), wait(ctx, run, strconv.Itoa(index)))
					}
					return nil, cmp.Or(err, run.Sleep(ctx, "last", time.Hour), sim.SleepContext(ctx, finalWorkDuration))
				}, callkernel.WithAttemptTimeout(attemptTimeout))
			}, func(c *virtualClient) {
				for _, expectedErr := range []error{nil, callkernel.ErrAttemptTimeout} {
					id := c.callCharge()
					c.sim.Sleep(time.Minute)
					c.instance.Crash()
					require.ErrorIs(c.t, c.waitForCharge(id), expectedErr)
					finalWorkDuration = 2 * attemptTimeout
				}
			})
		})
	}
}

func TestCancelClosesRunOfRemovedHandlerWithoutAbortHook(t *testing.T) {
	runSingleInstance(t, nil, func(_ *callkerneltest.Simulation, k *callkernel.Kernel) { handleLong(charge, sleepForHours)(k) }, func(c *virtualClient) {
		id := c.callCharge()
		c.sim.Sleep(time.Minute)
		c.instance.Deploy(nil)
		require.NoError(c.t, c.cancelCall(id))
		c.sim.WaitUntilIdle()
	})
}

// ErrCancelled would say that the refund has no effect. Only a wait whose own context has ended may hide the result.
func TestWaitOfCancelledHandlerWithRateLimitReportsNoCancelOfItsCall(t *testing.T) {
	for _, outlastsCancel := range []bool{true, false} {
		var waitErrs []error
		runSingleInstance(t, nil, func(_ *callkerneltest.Simulation, k *callkernel.Kernel) {
			refund.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
				return nil, run.Sleep(ctx, "sleep", time.Minute)
			})
			charge.Handle(k, func(ctx context.Context, _ *callkernel.Run, _ int) (intCommit, error) {
				if outlastsCancel {
					ctx = context.WithoutCancel(ctx)
				}
				_, err := refund.CallAndWait(ctx, k, 1)
				waitErrs = append(waitErrs, err)
				return nil, err
			}, callkernel.WithRateLimit(1, time.Hour))
		}, func(c *virtualClient) {
			id := c.callCharge()
			c.sim.Sleep(10 * time.Minute)
			require.Empty(c.t, waitErrs, "the handler waits for a permit")
			require.NoError(c.t, c.cancelCall(id))
			c.sim.WaitUntilIdle()
			require.Len(c.t, waitErrs, 1)
			require.NotErrorIs(c.t, waitErrs[0], callkernel.ErrCancelled)
			require.Equal(c.t, outlastsCancel, waitErrs[0] == nil)
		})
	}
}
