package node

import (
	"context"
	"fmt"
)

// ListHandles returns the results of Options.Setup for the started instances, sorted by name.
func (n *Node) ListHandles() (handles []any) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, running := range n.listRunningInstances() {
		if running.isReady() {
			handles = append(handles, running.handle)
		}
	}
	return handles
}

// GetHandle waits until the node runs an instance, and returns an element of ListHandles at random.
func (n *Node) GetHandle(ctx context.Context) (handle any, err error) {
	err = n.waitUntil(ctx, &n.routeWaiters, func() bool {
		running := n.listRunningInstances()
		for offset, first := 0, n.random.IntN(max(len(running), 1)); offset < len(running) && handle == nil; offset++ {
			if candidate := running[(first+offset)%len(running)]; candidate.isReady() {
				handle = candidate.handle
			}
		}
		return handle != nil
	})
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("%w: node %s runs no instance%s", err, n.options.Self.Name, n.describeProblem())
	}
	return handle, err
}
