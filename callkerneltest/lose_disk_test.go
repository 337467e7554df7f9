package callkerneltest_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

func setUpRecordedCharges(ctx context.Context, k *callkernel.Kernel) error {
	charge.Handle(k, func(ctx context.Context, run *callkernel.Run, order int) (callkernel.CommitFunc[int], error) {
		return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
			_, err := tx.ExecContext(ctx, "INSERT INTO charges VALUES (?)", order)
			return order, err
		}, run.Sleep(ctx, "settlement", time.Duration(order)*24*time.Hour)
	})
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS charges (order_number INTEGER)")
		return err
	})
}

func TestLostDisksLoseNoRowAndNoOpenRun(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 10, Parallel: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		booking := sim.AddInstance("booking-1", "booking", nil)
		var payments []*callkerneltest.Instance
		for number := 1; number <= 3; number++ {
			payments = append(payments, sim.AddInstance(fmt.Sprint("payments-", number), "payments", setUpRecordedCharges))
		}
		sim.Start()
		for order := range orderCount {
			sim.Go(func() {
				assert.NoError(t, booking.RunClient(func(ctx context.Context, k *callkernel.Kernel) error { return chargeOrder(ctx, k, order) }))
			})
		}
		sim.Sleep(time.Hour) // The first order is charged, and the others sleep.
		for _, instance := range payments {
			instance.LoseDisk()
		}
		sim.WaitUntilIdle()

		chargeCount := 0
		for _, instance := range payments {
			var rowCount int
			require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					return tx.QueryRowContext(ctx, "SELECT count(*) FROM charges").Scan(&rowCount)
				})
			}))
			chargeCount += rowCount
		}
		require.Equal(t, orderCount, chargeCount)
	})
}
