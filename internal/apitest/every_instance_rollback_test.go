package apitest_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

func TestScheduleThatRegainsEveryInstanceRepeatsNoTick(t *testing.T) {
	t.Parallel()
	newRelease := func(isOnEveryInstance bool) callkerneltest.KernelFunc {
		return func(ctx context.Context, k *callkernel.Kernel) error {
			callkernel.DeclareSchedule(k, callkernel.Schedule{
				Name: "sweep", Cron: "0 * * * *", EveryInstance: isOnEveryInstance, Missed: callkernel.FireAllMissed, Overlap: callkernel.AllowOverlap,
			}, recordTick)
			return setUpDepot(ctx, k)
		}
	}
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1}, func(t testing.TB, sim *callkerneltest.Simulation) {
		service := sim.AddService(callkernel.Service{Name: "depots", Instances: 2}, 3, newRelease(true))
		sim.Start()
		sim.Sleep(90 * time.Minute)
		service.Deploy(0, newRelease(false))
		sim.Sleep(2 * time.Hour)
		service.Deploy(0, newRelease(true))
		sim.Sleep(10 * time.Minute)
		allVisits, err := readVisits(service)
		require.NoError(t, err)
		require.Len(t, strings.Fields(strings.Join(allVisits, " ")), 4, "two ticks at 1:00, one at 2:00 and one at 3:00: %q", allVisits)
	})
}
