package deployment

import (
	"context"
	"fmt"

	"github.com/gulmarfreight/callkernel"
)

// Initializer is a callkernel.Node or a callkernel.Kernel.
type Initializer interface {
	InitService(ctx context.Context, options callkernel.InitOptions) (lock []byte, err error)
}

// InitService does what "callkernel init" does through node. It waits for the other nodes of the service, and gives the lock to
// instances, which writes the lock file if it was loaded from a file.
func InitService(ctx context.Context, node Initializer, instances *callkernel.Directory) error {
	lock, err := node.InitService(ctx, callkernel.InitOptions{})
	if err != nil {
		return fmt.Errorf("init: %w", err)
	}
	return instances.SetLock(lock)
}
