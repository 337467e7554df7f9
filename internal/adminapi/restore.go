package adminapi

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const restoreRoute = "POST /api/v1/node/restore"

// RestoreRequest downloads a lost instance from the archive of the node that receives it, or installs that download.
type RestoreRequest struct {
	base.RestoreOptions

	Instance string `json:"instance"`
	Install  bool   `json:"install,omitzero"`
	// Timeout bounds the node's wait. A download continues after it.
	Timeout time.Duration `json:"timeout_ns"`
}

// RestoreInstance implements NodeController.
func (c *Client) RestoreInstance(ctx context.Context, request RestoreRequest) (base.RestoreStatus, error) {
	return sendRequest[base.RestoreStatus](ctx, c.extendTimeout(request.Timeout), restoreRoute, request)
}
