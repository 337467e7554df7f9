package main

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

// countOrders counts the orders since today that are due after dueDayCount days.
func countOrders(ctx context.Context, tx *callkernel.Tx, dueDayCount int) (rowCount int, err error) {
	var today time.Time
	if err := tx.QueryRowContext(ctx, "SELECT ordered_on FROM orders").Scan(&today); err != nil {
		return 0, err
	}
	dueOn := today.AddDate(0, 0, dueDayCount)
	if _, err := tx.ExecContext(ctx, "UPDATE orders SET due_on = ?", dueOn); err != nil {
		return 0, err
	}
	err = tx.QueryRowContext(ctx, "SELECT count(*) FROM orders WHERE ordered_on >= ? AND due_on = ?", today, dueOn).Scan(&rowCount)
	return rowCount, err
}

func declareService(int) serviceDeclaration {
	count := callkernel.NewMethod[int, int]("booking", "count")
	return serviceDeclaration{
		routes:           []callkernelhttp.Route{callkernelhttp.ExposeMethod(count, nil)},
		registerHandlers: func(k *callkernel.Kernel) { count.HandleTx(k, countOrders) },
		migrateTables: func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS orders (id INTEGER PRIMARY KEY, ordered_on DATE DEFAULT CURRENT_DATE, due_on DATE);
					INSERT OR IGNORE INTO orders (id) VALUES (1)`)
				return err
			})
		},
	}
}
