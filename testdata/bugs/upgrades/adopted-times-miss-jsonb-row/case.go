// Command program upgrades the database, and prints the number of rows whose document has the time that old.go has stored.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func main() {
	ctx, directory := context.Background(), loadDirectory("directory.yaml")
	k, err := callkernel.Open(ctx, callkernel.Config{Instance: "payments-1", Path: "payments-1.db", Directory: directory, Insecure: true})
	exitOnError(err)
	lock, err := k.InitService(ctx, callkernel.InitOptions{})
	exitOnError(err)
	exitOnError(directory.SetLock(lock))
	exitOnError(k.Start(ctx))
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		format, rowCount := 0, 0
		exitOnError(k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return tx.QueryRowContext(ctx, "SELECT (SELECT version FROM callkernel_meta), count(*) FROM slots WHERE details ->> 'starts_at' = ?",
				time.Date(2027, time.January, 11, 8, 0, 0, 0, time.UTC)).Scan(&format, &rowCount)
		}))
		if format >= 8 {
			fmt.Println(rowCount)
			return
		}
	}
	exitOnError(fmt.Errorf("the database has not reached format 8 within 30 s"))
}
