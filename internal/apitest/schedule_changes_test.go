package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

func TestQueuedTickWaitsForTheTickOfAnEarlierPolicy(t *testing.T) {
	t.Parallel()
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 2}, func(t testing.TB, sim *callkerneltest.Simulation) {
		startedTicks := map[int64]bool{}
		newSetUp := func(declaration callkernel.Schedule) callkerneltest.KernelFunc {
			return func(_ context.Context, k *callkernel.Kernel) error {
				closeBooks.Handle(k, func(ctx context.Context, run *callkernel.Run, tick callkernel.Tick) (intCommit, error) {
					startedTicks[tick.Time.Unix()] = true
					return nil, run.Sleep(ctx, "work", 100*time.Minute)
				})
				declaration.Name, declaration.Cron = "books", "@hourly"
				callkernel.DeclareSchedule(k, declaration, closeBooks)
				return nil
			}
		}
		instance := sim.AddInstance("booking-1", "booking", newSetUp(callkernel.Schedule{}))
		sim.Start()
		for len(startedTicks) == 0 {
			sim.Sleep(time.Minute)
		}
		instance.Deploy(newSetUp(callkernel.Schedule{Overlap: callkernel.QueueOverlap, Missed: callkernel.FireAllMissed}))
		sim.Sleep(80 * time.Minute)
		require.Len(t, startedTicks, 1)
		sim.Sleep(30 * time.Minute)
		require.Len(t, startedTicks, 2)
	})
}
