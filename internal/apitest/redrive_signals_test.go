package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

func TestNextRedriveGetsSignalsOfRefusedRedrive(t *testing.T) {
	const signalCount = 300 // It exceeds one batch of SignalStorage.ListSignals.
	approval := callkernel.NewSignal[int]("approval")
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		declineCharge, declineRelease := declineOnce(), declineOnce()
		instance := sim.AddInstance("payments-1", "payments", func(_ context.Context, k *callkernel.Kernel) error {
			charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
				err := declineCharge()
				for expected := 0; expected <= signalCount && err == nil; expected++ {
					var actual int
					if actual, err = approval.Wait(ctx, run, fmt.Sprint("approval-", expected)); err == nil && actual != expected {
						err = callkernel.Permanent(fmt.Errorf("signal %d has payload %d", expected, actual))
					}
				}
				return nil, err
			})
			charge.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
				return func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := release.Call(ctx, tx, 1)
					return err
				}, sim.SleepContext(ctx, time.Minute)
			})
			release.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, declineRelease() })
			return nil
		})
		sim.Start()
		require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			redriveAndSignal := func(failedID callkernel.CallID, firstPayload, endPayload int) (id callkernel.CallID) {
				require.NoError(t, k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
					id, err = tx.Redrive(ctx, failedID, callkernel.RedriveOptions{})
					for payload := firstPayload; payload < endPayload; payload++ {
						err = errors.Join(err, approval.Send(ctx, tx, id, payload))
					}
					return err
				}))
				return id
			}
			findFailedCall := func(method string) callkernel.CallID {
				for status, err := range k.FindCalls(ctx, callkernel.CallFilter{Method: method, Redrivable: true}) {
					require.NoError(t, err)
					return status.CallID
				}
				return callkernel.CallID{}
			}
			_, err := charge.CallAndWait(ctx, k, 1)
			require.ErrorIs(t, err, errDeclined)
			id := findFailedCall(charge.String())
			for _, payloads := range [][2]int{{0, signalCount - 1}, {signalCount - 1, signalCount}} {
				id = redriveAndSignal(id, payloads[0], payloads[1])
				_, err = charge.Wait(ctx, k, id)
				require.ErrorIs(t, err, callkernel.ErrRedriveRefused)
			}
			redriveAndSignal(findFailedCall(release.String()), 0, 0)
			if _, err = charge.Wait(ctx, k, redriveAndSignal(id, signalCount, signalCount+1)); err != nil {
				return err
			}
			return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				var rowCount int
				require.NoError(t, tx.QueryRowContext(ctx, `SELECT count(*) FROM callkernel_signals`).Scan(&rowCount))
				require.Zero(t, rowCount)
				return nil
			})
		}))
	})
}
