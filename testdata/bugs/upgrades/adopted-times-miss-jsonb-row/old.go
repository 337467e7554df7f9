// Command old creates the database under b445def9. Its argument is the SQL function that builds the document of the row.
package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func main() {
	ctx := context.Background()
	k, err := callkernel.Open(ctx, callkernel.Config{Instance: "payments-1", Path: "payments-1.db", Directory: loadDirectory("directory.yaml"), Insecure: true})
	exitOnError(err)
	exitOnError(errors.Join(k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE slots (details); INSERT INTO slots VALUES ("+os.Args[1]+"('starts_at', ?))",
			time.Date(2027, time.January, 11, 8, 0, 0, 0, time.UTC))
		return err
	}), k.Start(ctx), k.Shutdown(ctx)))
}
