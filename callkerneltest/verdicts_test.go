package callkerneltest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

func TestFindFailureIncludesCleanupFunctions(t *testing.T) {
	seed, message, found := callkerneltest.FindFailure(t, callkerneltest.Options{Seeds: 2}, func(t testing.TB, _ *callkerneltest.Simulation) {
		t.Cleanup(func() { t.Error("second") })
		t.Cleanup(func() { t.Fatal("first") })
	})
	require.Equal(t, []any{uint64(1), "first\nsecond\n", true}, []any{seed, message, found})
}

func TestReadFaultRepeatsAClient(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 20, Parallel: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		instance := sim.AddInstance("booking-1", "booking", nil)
		sim.Start()
		for range 50 {
			require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				if err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS orders (id); INSERT INTO orders VALUES (1)")
					return err
				}); err != nil {
					return err
				}
				return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					return tx.QueryRowContext(ctx, "SELECT count(*) FROM orders").Scan(new(int))
				})
			}))
		}
	})
}

func TestResultOutlastsWaitUntilIdle(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 2}, func(t testing.TB, sim *callkerneltest.Simulation) {
		instance := sim.AddInstance("payments-1", "payments", func(_ context.Context, k *callkernel.Kernel) error {
			charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (callkernel.CommitFunc[int], error) {
				return nil, run.Sleep(ctx, "settlement", 8*time.Hour)
			})
			return nil
		})
		sim.Start()
		var id callkernel.CallID
		require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
				id, err = charge.Call(ctx, tx, 1)
				return err
			})
		}))
		sim.WaitUntilIdle()
		require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			_, err := charge.Wait(ctx, k, id)
			return err
		}))
	})
}

func TestSQLHasTheTimeAndTheRandomNumbersOfTheSeed(t *testing.T) {
	var draws []string
	for _, seed := range []uint64{1, 1, 2} {
		callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, FirstSeed: seed}, func(t testing.TB, sim *callkerneltest.Simulation) {
			instance := sim.AddInstance("booking-1", "booking", nil)
			sim.Start()
			var unixTime int64
			var draw string
			require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					return tx.QueryRowContext(ctx, "SELECT unixepoch(), random() || ' ' || hex(randomblob(3))").Scan(&unixTime, &draw)
				})
			}))
			require.WithinDuration(t, sim.Now(), time.Unix(unixTime, 0), time.Minute)
			draws = append(draws, draw)
		})
	}
	require.Regexp(t, `^-?\d+ [0-9A-F]{6}$`, draws[0])
	require.Equal(t, draws[0], draws[1])
	require.NotEqual(t, draws[0], draws[2])
}

func TestSkipInFindFailureEndsOnlyItsSeed(t *testing.T) {
	var isSkipped bool
	t.Run("search", func(t *testing.T) {
		defer func() { isSkipped = t.Skipped() }()
		_, _, found := callkerneltest.FindFailure(t, callkerneltest.Options{Seeds: 2}, func(t testing.TB, _ *callkerneltest.Simulation) { t.SkipNow() })
		require.False(t, found)
	})
	require.False(t, isSkipped)
}

func TestFaultsRepeatATransactionFunctionThatThenCommits(t *testing.T) {
	_, message, _ := callkerneltest.FindFailure(t, callkerneltest.Options{Seeds: 4}, func(t testing.TB, sim *callkerneltest.Simulation) {
		instance := sim.AddInstance("booking-1", "booking", nil)
		sim.Start()
		for range 50 {
			require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				executionCount := 0
				err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					executionCount++
					_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS orders (id); INSERT INTO orders VALUES (1)")
					return err
				})
				if err == nil && executionCount > 1 {
					t.Error("the function was repeated")
				}
				return err
			}))
		}
	})
	require.Contains(t, message, "the function was repeated")
}
