package node

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/engine"
)

// The kernel of a pinned node outlasts its engines, and a repair replaces the database file between two of them. So whoever reads that
// file on a connection of its own belongs to one engine.

// GetEngine returns the latest engine of the kernel, or nil before the first.
func (k *Kernel) GetEngine() *engine.Engine { return k.current.Load() }

// WaitUntilReplaced returns once the kernel has another engine than previous, or has stopped.
func (k *Kernel) WaitUntilReplaced(previous *engine.Engine) {
	if k.isPinned() {
		_, _ = k.waitForEngine(context.Background(), previous) // An error says that the node has closed.
	} else {
		<-k.Done()
	}
}
