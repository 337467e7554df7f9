// Command program upgrades the database, and prints the number of rows whose created_at equals the value that it has scanned.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func main() {
	ctx := context.Background()
	directory, err := callkernel.LoadDirectory("directory.yaml")
	exitOnError(err)
	k, err := callkernel.Open(ctx, callkernel.Config{Instance: "payments-1", Path: "payments-1.db", Directory: directory, Insecure: true})
	exitOnError(err)
	lock, err := k.InitService(ctx, callkernel.InitOptions{})
	exitOnError(err)
	exitOnError(directory.SetLock(lock))
	if os.Getenv("CONTROL") == "1" { // As in docs/migrations.md, before Start.
		exitOnError(k.ConvertTimes(ctx, callkernel.TimeColumns{}))
	}
	exitOnError(k.Start(ctx))
	exitOnError(k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		createdAt, rowCount := time.Time{}, 0
		exitOnError(tx.QueryRowContext(ctx, "SELECT created_at FROM orders").Scan(&createdAt))
		if err := tx.QueryRowContext(ctx, "SELECT count(*) FROM orders WHERE created_at = ?", createdAt).Scan(&rowCount); err != nil {
			fmt.Println(err)
		} else {
			fmt.Println(rowCount, "rows")
		}
		return nil
	}))
}
