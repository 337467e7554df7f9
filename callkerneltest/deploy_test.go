package callkerneltest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

var (
	bookLoad    = callkernel.NewMethod[int, int]("booking", "book")
	takeDeposit = callkernel.NewMethod[int, int]("payments", "deposit")
)

// newBookingRelease returns a release that takes a deposit as the step stepName, and then waits for a day.
func newBookingRelease(stepName string, declare func(*callkernel.Run)) callkerneltest.KernelFunc {
	return func(_ context.Context, k *callkernel.Kernel) error {
		bookLoad.Handle(k, func(ctx context.Context, run *callkernel.Run, cents int) (callkernel.CommitFunc[int], error) {
			declare(run)
			if _, err := takeDeposit.RunChild(ctx, run, stepName, cents); err != nil {
				return nil, err
			}
			return nil, run.Sleep(ctx, "pickup", 24*time.Hour)
		})
		return nil
	}
}

// newDeployScenario opens a run under the first release, and deploys each of releases two days after the previous one.
func newDeployScenario(releases ...callkerneltest.KernelFunc) callkerneltest.Scenario {
	return func(t testing.TB, sim *callkerneltest.Simulation) {
		depositIDs := map[callkernel.CallID]bool{}
		booking := sim.AddInstance("booking-1", "booking", newBookingRelease("charge", func(*callkernel.Run) {}))
		sim.AddInstance("payments-1", "payments", func(_ context.Context, k *callkernel.Kernel) error {
			takeDeposit.HandleTx(k, func(ctx context.Context, _ *callkernel.Tx, cents int) (int, error) {
				info, _ := callkernel.GetCallInfo(ctx)
				depositIDs[info.CallID] = true
				return cents, nil
			})
			return nil
		})
		sim.Start()
		require.NoError(t, booking.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := bookLoad.Call(ctx, tx, 1500, callkernel.WithIdempotencyKey("load-1"))
				return err
			})
		}))
		sim.Sleep(time.Hour)
		for _, release := range releases {
			booking.Deploy(release)
			sim.Sleep(48 * time.Hour)
		}
		sim.WaitUntilIdle()
		require.Len(t, depositIDs, 1)
	}
}

func TestDeployFindsUndeclaredRename(t *testing.T) {
	scenario := newDeployScenario(newBookingRelease("charge-deposit", func(*callkernel.Run) {}))
	_, message, found := callkerneltest.FindFailure(t, callkerneltest.Options{Seeds: 1}, scenario)
	require.True(t, found)
	require.Contains(t, message, "may repeat the saved step")
	require.Contains(t, message, "charge-deposit")
}

func TestDeployOfDeclaredRenameOrRollbackFinishesOpenRun(t *testing.T) {
	undeclared := newBookingRelease("charge-deposit", func(*callkernel.Run) {})
	declared := newBookingRelease("charge-deposit", func(run *callkernel.Run) { run.DeclareRenamedStep("charge", "charge-deposit") })
	options := callkerneltest.Options{Seeds: 10}
	t.Run("declared", func(t *testing.T) { callkerneltest.Run(t, options, newDeployScenario(declared)) })
	t.Run("rollback", func(t *testing.T) {
		callkerneltest.Run(t, options, newDeployScenario(undeclared, newBookingRelease("charge", func(*callkernel.Run) {})))
	})
}
