package node

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// Purge implements engine.Engine.Purge.
func (k *Kernel) Purge(ctx context.Context, request *base.PurgeRequest) (report base.PurgeReport, _ error) {
	err := k.runConfirmed(ctx, func(current *engine.Engine) (err error) {
		report, err = current.Purge(ctx, request)
		return err
	})
	return report, err
}
