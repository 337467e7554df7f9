package adminapi

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	initRoute      = "POST /api/v1/node/init"
	confirmRoute   = "POST /api/v1/node/confirm"
	successorRoute = "POST /api/v1/node/successor"
)

// ErrUnknownRoute is in the error of a request that the node's release does not serve.
var ErrUnknownRoute = errors.New("it may run an earlier release")

// InitRequest creates the service of the node that receives it. Replace and Lock are those of callkernel.InitOptions.
type InitRequest struct {
	Service string `json:"service"`
	Replace string `json:"replace,omitzero"`
	Lock    string `json:"lock,omitzero"`
	// Timeout bounds the node's wait for the other nodes.
	Timeout time.Duration `json:"timeout_ns"`
}

// LogValue keeps the lock out of the log.
func (r InitRequest) LogValue() slog.Value {
	return slog.GroupValue(slog.String("service", r.Service), slog.String("replace", r.Replace))
}

// InitResult has the content of the service's lock file, which is empty in development mode.
type InitResult struct {
	Lock string `json:"lock"`
}

// ConfirmRequest declares that the single copy of Instance was not rolled back.
type ConfirmRequest struct {
	Instance string `json:"instance"`
	// Timeout bounds the node's wait for the instance to become active.
	Timeout time.Duration `json:"timeout_ns"`
}

// SuccessorRequest creates an empty database for Instance, whose peers have retired Incarnations.
type SuccessorRequest struct {
	Instance     string       `json:"instance"`
	Incarnations []string     `json:"incarnations,omitzero"`
	Pauses       []base.Pause `json:"pauses,omitzero"`
	// Timeout bounds the node's wait for the other nodes and for the successor.
	Timeout time.Duration `json:"timeout_ns"`
}

// CreateSuccessor implements NodeController.
func (c *Client) CreateSuccessor(ctx context.Context, request SuccessorRequest) (InitResult, error) {
	return sendRequest[InitResult](ctx, c.extendTimeout(request.Timeout), successorRoute, request)
}

// InitService implements NodeController.
func (c *Client) InitService(ctx context.Context, request InitRequest) (InitResult, error) {
	return sendRequest[InitResult](ctx, c.extendTimeout(request.Timeout), initRoute, request)
}

// ConfirmInstance implements NodeController.
func (c *Client) ConfirmInstance(ctx context.Context, request ConfirmRequest) (struct{}, error) {
	return sendRequest[struct{}](ctx, c.extendTimeout(request.Timeout), confirmRoute, request)
}

func (c *Client) extendTimeout(extension time.Duration) *Client {
	extended := *c
	extended.options.Timeout += extension
	return &extended
}
