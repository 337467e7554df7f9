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

func TestCallIsFoundAndRedrivenDaysAfterItsFailure(t *testing.T) {
	t.Parallel()
	export := callkernel.NewMethod[int, int]("customs", "export")
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 10}, func(t testing.TB, sim *callkerneltest.Simulation) {
		isInOutage, registrations := true, map[string]bool{}
		booking := sim.AddInstance("booking-1", "booking", nil)
		sim.AddInstance("customs-1", "customs", func(_ context.Context, k *callkernel.Kernel) error {
			export.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (callkernel.CommitFunc[int], error) {
				_, err := callkernel.Do(ctx, run, "register", func(context.Context) (bool, error) {
					registrations[run.IdempotencyKey()] = true
					return true, nil
				})
				if err == nil && isInOutage {
					err = callkernel.Permanent(errors.New("the registry is down"))
				}
				return nil, err
			})
			return nil
		})
		sim.Start()
		require.NoError(t, booking.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := export.Call(ctx, tx, 1, callkernel.WithIdempotencyKey("order-1"), callkernel.WithLabel("order", "1"))
				return err
			})
		}))
		sim.WaitUntilIdle()
		isInOutage = false
		sim.Sleep(48 * time.Hour)

		var found []callkernel.Status
		findCalls := func(ctx context.Context, k *callkernel.Kernel) error {
			found = nil
			for status, err := range k.FindCalls(ctx, callkernel.CallFilter{Labels: map[string]string{"order": "1"}}) {
				if err != nil {
					return err
				}
				found = append(found, status)
			}
			return nil
		}
		require.NoError(t, booking.RunClient(findCalls))
		require.NoError(t, booking.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			_, err := k.RedriveCalls(ctx, []callkernel.CallID{found[0].CallID, found[0].CallID}, callkernel.RedriveOptions{})
			return err
		}))
		sim.WaitUntilIdle()
		require.NoError(t, booking.RunClient(findCalls))
		require.Len(t, found, 2)
		require.Equal(t, []callkernel.State{callkernel.StateFailed, callkernel.StateDone}, []callkernel.State{found[0].State, found[1].State})
		require.Len(t, registrations, 1)
	})
}
