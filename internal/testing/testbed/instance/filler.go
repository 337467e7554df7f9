package instance

import (
	"context"

	"github.com/gulmarfreight/callkernel"
)

const (
	fillerRowBytes      = 16 << 10
	fillerRowsPerCommit = 256
)

// writeFiller brings a table of random, incompressible rows to about byteCount.
func writeFiller(ctx context.Context, kernel *callkernel.Kernel, byteCount int64) (err error) {
	for isFull := false; err == nil && !isFull; {
		err = kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			if _, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS filler (content BLOB NOT NULL)"); err != nil {
				return err
			}
			var rowCount int64
			err := tx.QueryRowContext(ctx, "SELECT coalesce(max(rowid), 0) FROM filler").Scan(&rowCount)
			isFull = rowCount*fillerRowBytes >= byteCount
			for index := 0; index < fillerRowsPerCommit && err == nil && !isFull; index++ {
				_, err = tx.ExecContext(ctx, "INSERT INTO filler VALUES (randomblob(?))", fillerRowBytes)
			}
			return err
		})
	}
	return err
}
