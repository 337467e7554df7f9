package admin

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// RestoreInstance implements adminapi.NodeController.
func (p *process) RestoreInstance(ctx context.Context, request adminapi.RestoreRequest) (status base.RestoreStatus, err error) {
	if p.node == nil {
		return status, base.Errorf(base.CodeInvalidArgument, "node %s uses Open; write its file with 'callkernel restore --to DIRECTORY', "+
			"put that at its Config.Path, and run 'callkernel recover --database FILE' on its machine", p.name)
	}
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	if request.Install {
		return status, convertTimeout(ctx, p.node.InstallRestore(ctx, request.Instance))
	}
	return p.node.DownloadRestore(ctx, request.Instance, request.RestoreOptions)
}
