package node

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// Purge implements engine.Engine.Purge, and then lets the replication log erase the entries that it keeps for the archive.
func (k *Kernel) Purge(ctx context.Context, request *base.PurgeRequest) (report base.PurgeReport, _ error) {
	err := k.runConfirmed(ctx, func(current *engine.Engine) (err error) {
		if report, err = current.Purge(ctx, request); err != nil || request.DryRun || !k.Node.getReplicas().MarkPurge(k.Self.Name) {
			return err
		}
		return current.Apply(ctx, (*protocol.Machine).CommitMarker)
	})
	return report, err
}
