package callkerneltest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

var (
	unloadTruck = callkernel.NewMethod[int, int]("docks", "unload")
	reserveDock = callkernel.NewMethod[int, int]("docks", "reserve")
)

// unloadAndWait starts the simulation, calls unloadTruck on instance, and returns the call's error once everything has ended.
func unloadAndWait(sim *callkerneltest.Simulation, instance *callkerneltest.Instance) error {
	sim.Start()
	defer sim.WaitUntilIdle()
	return instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
		var id callkernel.CallID
		err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			id, err = unloadTruck.Call(ctx, tx, 1, callkernel.WithIdempotencyKey("truck-1"))
			return err
		})
		if err == nil {
			_, err = unloadTruck.Wait(ctx, k, id)
		}
		return err
	})
}

func TestDefaultRetriesReachMaxBackoff(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 5, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		var starts []time.Time
		docks := sim.AddInstance("docks-1", "docks", func(_ context.Context, k *callkernel.Kernel) error {
			unloadTruck.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) {
				starts = append(starts, sim.Now())
				return 0, errors.New("the dock is busy")
			})
			return nil
		})
		require.ErrorIs(t, unloadAndWait(sim, docks), callkernel.ErrHandlerFailed)
		// Jitter subtracts up to half of the 30 seconds.
		require.InDelta(t, 22.5, starts[len(starts)-1].Sub(starts[len(starts)-2]).Seconds(), 7.6)
	})
}

func TestFunctionWithoutRetryLimitOutlastsKillsAtItsStart(t *testing.T) {
	for _, victim := range []string{"handler", "OnCompensate", "OnAbort"} {
		t.Run(victim, func(t *testing.T) {
			callkerneltest.Run(t, callkerneltest.Options{Seeds: 3, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
				const killCount = 12
				var docks *callkerneltest.Instance
				var starts []time.Time
				reachFunction := func(name string) {
					if name != victim {
						return
					}
					if starts = append(starts, sim.Now()); len(starts) <= killCount {
						docks.Crash()
					}
				}
				docks = sim.AddInstance("docks-1", "docks", func(_ context.Context, k *callkernel.Kernel) error {
					registerUnloading(k, reachFunction)
					return nil
				})
				require.ErrorIs(t, unloadAndWait(sim, docks), errDockClosed)
				require.Len(t, starts, killCount+1)
				require.Greater(t, starts[killCount].Sub(starts[killCount-1]), 15*time.Second, "the fifth backoff")
			})
		})
	}
}

var errDockClosed = callkernel.NewError("dock_closed", "")

// registerUnloading registers a handler that fails after a child and DisableCancel, and both of its hooks.
func registerUnloading(k *callkernel.Kernel, reachFunction func(name string)) {
	reserveDock.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil })
	reserveDock.OnCompensate(k, func(context.Context, *callkernel.Tx, callkernel.Result[int, int]) error {
		reachFunction("OnCompensate")
		return nil
	})
	unloadTruck.Handle(k, func(ctx context.Context, run *callkernel.Run, request int) (callkernel.CommitFunc[int], error) {
		_, err := reserveDock.RunChild(ctx, run, "reserve", request)
		if err = errors.Join(err, run.DisableCancel(ctx)); err != nil {
			return nil, err
		}
		reachFunction("handler")
		return nil, callkernel.Permanent(errDockClosed)
	})
	unloadTruck.OnAbort(k, func(context.Context, *callkernel.AbortedRun, int) (callkernel.TxFunc, error) {
		reachFunction("OnAbort")
		return nil, nil
	})
}
