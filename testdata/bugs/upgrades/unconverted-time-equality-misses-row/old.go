// Command old creates the database under b445def9.
package main

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func main() {
	ctx := context.Background()
	directory, err := callkernel.LoadDirectory("directory.yaml")
	if err != nil {
		log.Fatal(err)
	}
	k, err := callkernel.Open(ctx, callkernel.Config{Instance: "payments-1", Path: "payments-1.db", Directory: directory, Insecure: true})
	if err != nil {
		log.Fatal(err)
	}
	if err := errors.Join(k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE orders (created_at DATETIME DEFAULT CURRENT_TIMESTAMP, due_at DATETIME);
			INSERT INTO orders (due_at) VALUES (?)`, time.Now())
		return err
	}), k.Start(ctx), k.Shutdown(ctx)); err != nil {
		log.Fatal(err)
	}
}
