package kerneltest

import (
	"context"

	"github.com/gulmarfreight/callkernel"
)

// RequestInit calls InitService, and discards the lock.
func RequestInit(ctx context.Context, node *callkernel.Node) error {
	_, err := node.InitService(ctx, callkernel.InitOptions{})
	return err
}
