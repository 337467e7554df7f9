package apitest_test

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

// The values of shortenRetentions.
const (
	shortRetention        = time.Minute
	shortFailureRetention = time.Hour
	shortKeyRetention     = 24 * time.Hour
)

// runSingleInstance runs client in virtual time, on one instance whose handlers register adds.
func runSingleInstance(
	t *testing.T, configure func(*callkernel.Config), register func(*callkerneltest.Simulation, *callkernel.Kernel), client func(*virtualClient),
) {
	t.Helper()
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true, Configure: configure}, func(t testing.TB, sim *callkerneltest.Simulation) {
		instance := sim.AddInstance("payments-1", "payments", func(_ context.Context, k *callkernel.Kernel) error {
			register(sim, k)
			return nil
		})
		sim.Start()
		client(&virtualClient{t: t, sim: sim, instance: instance})
	})
}

func shortenRetentions(config *callkernel.Config) {
	config.Retention, config.FailureRetention, config.IdempotencyKeyRetention = shortRetention, shortFailureRetention, shortKeyRetention
}

// virtualClient uses an instance of a simulation without faults.
type virtualClient struct {
	t        testing.TB
	sim      *callkerneltest.Simulation
	instance *callkerneltest.Instance
}

func (c *virtualClient) update(function callkernel.TxFunc) error {
	return c.instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error { return k.Update(ctx, function) })
}

func (c *virtualClient) callCharge(options ...callkernel.CallOption) (id callkernel.CallID) {
	require.NoError(c.t, c.update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = charge.Call(ctx, tx, 1, options...)
		return err
	}))
	return id
}

func (c *virtualClient) redriveCall(failedID callkernel.CallID) (id callkernel.CallID) {
	require.NoError(c.t, c.update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = tx.Redrive(ctx, failedID, callkernel.RedriveOptions{})
		return err
	}))
	return id
}

func (c *virtualClient) cancelCall(id callkernel.CallID) error {
	return c.update(func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.Cancel(ctx, id)
		return err
	})
}

func (c *virtualClient) waitForCharge(id callkernel.CallID) error {
	return c.instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
		_, err := charge.Wait(ctx, k, id)
		return err
	})
}

func (c *virtualClient) getStatus(id callkernel.CallID) (status callkernel.Status, _ error) {
	err := c.instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) (err error) {
		status, err = k.GetStatus(ctx, id)
		return err
	})
	return status, err
}

func (c *virtualClient) requireExpired(id callkernel.CallID) {
	_, err := c.getStatus(id)
	require.ErrorIs(c.t, err, callkernel.ErrExpired)
}

// The OnAbort hook takes longer than FailureRetention, so the failed run outlasts its failed compensation.
func TestRedriveIsRefusedAfterItsFailedCompensationHasExpired(t *testing.T) {
	for _, isRefundRedriven := range []bool{false, true} {
		for _, isOfAbortHook := range []bool{false, true} {
			var refundID callkernel.CallID
			decline, declineRefund, reserveCount := declineOnce(), declineOnce(), 0
			callRefund := func(ctx context.Context, tx *callkernel.Tx) (err error) {
				refundID, err = refund.Call(ctx, tx, 1)
				return err
			}
			runSingleInstance(t, func(config *callkernel.Config) {
				shortenRetentions(config)
				config.Retention = 10 * time.Minute
			}, func(sim *callkerneltest.Simulation, k *callkernel.Kernel) {
				charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
					_, err := reserve.RunChild(ctx, run, "reserve", 1)
					return nil, cmp.Or(err, decline())
				})
				reserve.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { reserveCount++; return 0, nil })
				refund.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, declineRefund() })
				reserve.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, _ intResult) error {
					if isOfAbortHook {
						return nil
					}
					return callRefund(ctx, tx)
				})
				charge.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (_ callkernel.TxFunc, err error) {
					if isOfAbortHook {
						err = k.Update(ctx, callRefund)
					}
					return nil, cmp.Or(err, sim.SleepContext(ctx, shortFailureRetention+2*time.Minute))
				})
			}, func(c *virtualClient) {
				id := c.callCharge()
				require.ErrorIs(c.t, c.waitForCharge(id), errDeclined)
				c.sim.Sleep(shortFailureRetention + 3*time.Minute)
				c.instance.Crash()
				if isRefundRedriven {
					c.redriveCall(refundID)
					require.NoError(c.t, c.waitForCharge(c.redriveCall(id)))
					require.Equal(c.t, 2, reserveCount)
					return
				}
				err := c.waitForCharge(c.redriveCall(id))
				require.ErrorIs(c.t, err, callkernel.ErrRedriveRefused)
				require.ErrorContains(c.t, err, refundID.String())
				c.sim.Sleep(30 * time.Minute)
				c.requireExpired(refundID)
				status, err := c.getStatus(id)
				require.NoError(c.t, err)
				err = c.waitForCharge(c.redriveCall(status.RedrivenAs))
				require.ErrorIs(c.t, err, callkernel.ErrRedriveRefused)
				require.Equal(c.t, 1, reserveCount)
			})
		}
	}
}

func TestRedriveRepeatsCompensatedChildThatHasExpired(t *testing.T) {
	var holdIDs []callkernel.CallID
	decline := declineOnce()
	runSingleInstance(t, shortenRetentions, func(sim *callkerneltest.Simulation, k *callkernel.Kernel) {
		charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
			if len(holdIDs) > 0 {
				if err := sim.SleepContext(ctx, 2*shortFailureRetention); err != nil {
					return nil, err
				}
			}
			hold, err := reserve.CallChild(ctx, run, "hold", 1)
			if err != nil {
				return nil, err
			}
			holdIDs = append(holdIDs, hold.ID())
			if _, err = hold.Wait(ctx); err == nil {
				_, err = release.RunChild(ctx, run, "confirm", 1, callkernel.WithSameInstanceAs(hold.ID()))
			}
			return nil, callkernel.Permanent(err)
		})
		reserve.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil })
		reserve.OnCompensate(k, func(context.Context, *callkernel.Tx, intResult) error { return nil })
		release.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, decline() })
	}, func(c *virtualClient) {
		id := c.callCharge()
		require.ErrorIs(c.t, c.waitForCharge(id), errDeclined)
		require.NoError(c.t, c.waitForCharge(c.redriveCall(id)))
		require.Len(c.t, holdIDs, 2)
		c.requireExpired(holdIDs[0])
	})
}

// failTwiceThenSleep registers a handler of charge whose third run stays open.
func failTwiceThenSleep() func(*callkerneltest.Simulation, *callkernel.Kernel) {
	runCount := 0
	return func(_ *callkerneltest.Simulation, k *callkernel.Kernel) {
		charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
			if runCount++; runCount <= 2 {
				return nil, callkernel.Permanent(errDeclined)
			}
			return nil, run.Sleep(ctx, "sleep", 100*shortKeyRetention)
		})
	}
}

func TestKeyKeepsTheRedrivesOfItsCall(t *testing.T) {
	runSingleInstance(t, shortenRetentions, failTwiceThenSleep(), func(c *virtualClient) {
		ids := []callkernel.CallID{c.callCharge(callkernel.WithIdempotencyKey("key"))}
		for index := range 2 {
			require.ErrorIs(c.t, c.waitForCharge(ids[index]), errDeclined)
			ids = append(ids, c.redriveCall(ids[index]))
		}
		c.sim.Sleep(3 * shortFailureRetention)
		require.NoError(c.t, c.cancelCall(ids[0]))
		status, err := c.getStatus(ids[2])
		require.NoError(c.t, err)
		require.True(c.t, status.CancelRequested)
		require.ErrorIs(c.t, c.waitForCharge(ids[2]), callkernel.ErrCancelled)
		c.sim.Sleep(3 * shortKeyRetention)
		for _, id := range ids {
			c.requireExpired(id)
		}
	})
}

func TestCancelReportsExpiredRedrive(t *testing.T) {
	decline := declineOnce()
	runSingleInstance(t, shortenRetentions, func(_ *callkerneltest.Simulation, k *callkernel.Kernel) {
		charge.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, decline() })
	}, func(c *virtualClient) {
		id := c.callCharge()
		require.ErrorIs(c.t, c.waitForCharge(id), errDeclined)
		redriveID := c.redriveCall(id)
		require.NoError(c.t, c.waitForCharge(redriveID))
		c.sim.Sleep(shortFailureRetention / 2)
		c.requireExpired(redriveID)
		err := c.cancelCall(id)
		require.ErrorIs(c.t, err, callkernel.ErrExpired)
		require.ErrorContains(c.t, err, redriveID.String())
	})
}

func TestRefusedChildFailsParentWhateverWaitsForIt(t *testing.T) {
	for name, waitForChild := range map[string]func(context.Context, *callkernel.Kernel, *callkernel.Run, callkernel.CallID) error{
		"status in a step": func(ctx context.Context, k *callkernel.Kernel, run *callkernel.Run, id callkernel.CallID) error {
			_, err := callkernel.Do(ctx, run, "wait", func(ctx context.Context) (_ int, err error) {
				for status, watchErr := range k.WatchStatus(ctx, id) {
					err = cmp.Or(watchErr, status.Err)
				}
				return 0, callkernel.Permanent(err)
			})
			return err
		},
		"another context": func(_ context.Context, k *callkernel.Kernel, _ *callkernel.Run, id callkernel.CallID) error {
			_, err := charge.Wait(context.Background(), k, id) //nolint:contextcheck // That is the trigger.
			return err
		},
		"polling": func(ctx context.Context, k *callkernel.Kernel, _ *callkernel.Run, id callkernel.CallID) error {
			for ; ; time.Sleep(time.Millisecond) {
				if status, err := k.GetStatus(ctx, id); err != nil || status.State.IsFinal() {
					return errors.Join(err, status.Err)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkRefusedChildFailsParent(t, func(ctx context.Context, k *callkernel.Kernel, run *callkernel.Run, request int) error {
				child, err := charge.CallChild(ctx, run, "charge", request)
				if err != nil {
					return err
				}
				return waitForChild(ctx, k, run, child.ID())
			}, callkernel.Permanent)
		})
	}
}

// The OnAbort hook outlasts FailureRetention, so the failed run outlasts the signal of a re-drive that has expired while it waited.
func TestRedriveIsRefusedAfterItsKeptSignalsHaveExpired(t *testing.T) {
	approval, decline := callkernel.NewSignal[int]("approval"), declineOnce()
	runSingleInstance(t, shortenRetentions, func(sim *callkerneltest.Simulation, k *callkernel.Kernel) {
		charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (_ intCommit, err error) {
			if err = decline(); err == nil {
				_, err = approval.Wait(ctx, run, "approval")
			}
			return nil, err
		})
		charge.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
			return nil, sim.SleepContext(ctx, 2*shortFailureRetention)
		})
	}, func(c *virtualClient) {
		id := c.callCharge(callkernel.WithIdempotencyKey("key"), callkernel.WithTimeout(time.Minute))
		require.ErrorIs(c.t, c.waitForCharge(id), errDeclined)
		id = c.redriveCall(id)
		require.NoError(c.t, c.update(func(ctx context.Context, tx *callkernel.Tx) error { return approval.Send(ctx, tx, id, 1) }))
		require.ErrorIs(c.t, c.waitForCharge(id), callkernel.ErrDeadlineExceeded)
		c.sim.Sleep(2 * shortFailureRetention)
		require.ErrorContains(c.t, c.update(func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.Redrive(ctx, id, callkernel.RedriveOptions{})
			return err
		}), "signals")
	})
}
