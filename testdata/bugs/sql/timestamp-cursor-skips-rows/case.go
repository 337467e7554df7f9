package main

import (
	"context"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

var (
	list   = callkernel.NewMethod[bool, string]("shop", "list")
	routes = []callkernelhttp.Route{callkernelhttp.ExposeMethod(list, nil)}
)

func setUpInstance(ctx context.Context, k *callkernel.Kernel) error {
	list.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, usesDefault bool) (_ string, err error) {
		if usesDefault {
			_, err = tx.ExecContext(ctx, "INSERT INTO orders DEFAULT VALUES")
		} else {
			_, err = tx.ExecContext(ctx, "INSERT INTO orders VALUES (?)", time.Now().Truncate(time.Second))
		}
		if err != nil {
			return "", err
		}
		var cursor time.Time
		if err := tx.QueryRowContext(ctx, "SELECT created_at FROM orders").Scan(&cursor); err != nil {
			return "", err
		}
		var rowCounts []int
		for _, condition := range []string{
			"(created_at, rowid) > (?, 0)",
			"created_at > ?1 OR created_at = ?1 AND rowid > 0",
			"created_at < ?1 OR created_at = ?1 AND rowid < 2",
			"? BETWEEN created_at AND '9999-01-01'",
			"created_at >= coalesce(?, '')",
		} {
			var rowCount int
			if err := tx.QueryRowContext(ctx, "SELECT count(*) FROM orders WHERE "+condition, cursor).Scan(&rowCount); err != nil {
				return "", err
			}
			rowCounts = append(rowCounts, rowCount)
		}
		return fmt.Sprint("row_counts=", rowCounts), nil
	})
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE orders (created_at DATETIME DEFAULT CURRENT_TIMESTAMP)")
		return err
	})
}
