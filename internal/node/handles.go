package node

import (
	"context"
	"fmt"
)

// ListHandles returns the results of Options.Setup for the started instances, sorted by name.
func (n *Node) ListHandles() []any {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.listHandles()
}

func (n *Node) listHandles() (handles []any) {
	for _, running := range n.listRunningInstances() {
		if running.isReady() {
			handles = append(handles, running.handle)
		}
	}
	return handles
}

// GetHandle waits until the node runs an instance, and returns a random element of ListHandles.
func (n *Node) GetHandle(ctx context.Context) (handle any, err error) {
	err = n.waitUntil(ctx, &n.routeWaiters, func() bool {
		if handles := n.listHandles(); len(handles) > 0 {
			handle = handles[n.random.IntN(len(handles))]
		}
		return handle != nil
	})
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("%w: node %s runs no instance%s", err, n.options.Self.Name, n.describeProblem())
	}
	return handle, err
}
