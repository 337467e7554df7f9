package instance

import (
	"context"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/workload"
)

// QueryDatabase calls query on a snapshot of the database at path, without a kernel.
func QueryDatabase(ctx context.Context, path string, query func(workload.Querier) error) error {
	reader, err := database.OpenReader(path)
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := reader.Read(ctx, func(snapshot database.Querier) error { return query(snapshot.(*database.Tx)) }); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
