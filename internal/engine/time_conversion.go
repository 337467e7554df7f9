package engine

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// ConvertTimes is the function of Migrate that the root package documents as Kernel.ConvertTimes.
func (tx *Tx) ConvertTimes(ctx context.Context, columns database.TimeColumns) error {
	if !tx.engine.HasFormat(record.Format8) {
		return base.Errorf(base.CodeUnsupportedVersion, "nothing was converted, because the database keeps a format that the previous release can run, "+
			"which needs the earlier text of times; call ConvertTimes again once every node of the service is upgraded and the database has format %d",
			record.Format8)
	}
	return tx.sql.ConvertTimes(ctx, columns)
}
