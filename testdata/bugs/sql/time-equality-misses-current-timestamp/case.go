// Command program prints the number of rows whose created_at equals the value that it has scanned from the only row.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func main() {
	ctx, isControl := context.Background(), os.Getenv("CONTROL") == "1"
	directory, err := callkernel.LoadDirectory("directory.yaml")
	exitOnError(err)
	k, err := callkernel.Open(ctx, callkernel.Config{Instance: "payments-1", Path: "payments-1.db", Directory: directory, Insecure: true, Development: true})
	exitOnError(err)
	exitOnError(k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE orders (created_at DATETIME DEFAULT CURRENT_TIMESTAMP); INSERT INTO orders DEFAULT VALUES")
		return err
	}))
	exitOnError(k.Start(ctx))
	operand, rowCount := "?", 0
	if isControl {
		operand = "datetime(?)"
	}
	exitOnError(k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		var createdAt time.Time
		exitOnError(tx.QueryRowContext(ctx, "SELECT created_at FROM orders").Scan(&createdAt))
		return tx.QueryRowContext(ctx, "SELECT count(*) FROM orders WHERE created_at = "+operand, createdAt).Scan(&rowCount)
	}))
	fmt.Println(rowCount, "rows")
}
