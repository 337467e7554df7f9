package admin

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// initializer is a Node or a Kernel.
type initializer interface {
	InitService(ctx context.Context, options callkernel.InitOptions) ([]byte, error)
	ConfirmInstance(ctx context.Context, instance string) error
	CreateSuccessor(ctx context.Context, instance string, options callkernel.SuccessorOptions) ([]byte, error)
}

func (p *process) getInitializer() initializer {
	if p.node != nil {
		return p.node
	}
	return p.kernel
}

// InitService implements adminapi.NodeController.
func (p *process) InitService(ctx context.Context, request adminapi.InitRequest) (adminapi.InitResult, error) {
	if request.Service != p.service {
		return adminapi.InitResult{}, base.Errorf(base.CodeInvalidArgument, "node %s belongs to service %q, not to %q", p.name, p.service, request.Service)
	}
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	options := callkernel.InitOptions{Replace: request.Replace}
	if request.Lock != "" {
		options.Lock = []byte(request.Lock)
	}
	lock, err := p.getInitializer().InitService(ctx, options)
	return adminapi.InitResult{Lock: string(lock)}, convertTimeout(ctx, err)
}

// ConfirmInstance implements adminapi.NodeController.
func (p *process) ConfirmInstance(ctx context.Context, request adminapi.ConfirmRequest) (struct{}, error) {
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	return struct{}{}, convertTimeout(ctx, p.getInitializer().ConfirmInstance(ctx, request.Instance))
}

// CreateSuccessor implements adminapi.NodeController.
func (p *process) CreateSuccessor(ctx context.Context, request adminapi.SuccessorRequest) (adminapi.InitResult, error) {
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	options := callkernel.SuccessorOptions{Incarnations: request.Incarnations, Pauses: request.Pauses}
	lock, err := p.getInitializer().CreateSuccessor(ctx, request.Instance, options)
	return adminapi.InitResult{Lock: string(lock)}, convertTimeout(ctx, err)
}

// convertTimeout gives a code to the error of a wait that ctx has ended.
func convertTimeout(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil && base.GetCode(err) == "" {
		return base.Errorf(base.CodeNotReady, "%w", err)
	}
	return err
}
